package load

import (
	"context"
	"math"
	"runtime"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/sale"
)

// Phones makes each of a spec's payments from a phone of its own, and half of them to
// tills. Its Retries are then made by the phones that pay, and it should have no Reads.
type Phones struct {
	// Favourite, unless it is AnyNode, gets half of the phones.
	Favourite record.Node
	// TillsElsewhere means that another share of the load keeps the tills open.
	TillsElsewhere bool
	// Overwhelming means that the region is meant to be given more than it can do, and
	// so may shed reads.
	Overwhelming bool
	// Stall is how long the region will leave its phones unanswered.
	Stall time.Duration
}

const (
	// Thinking is how long a member looks at "Check and pay".
	Thinking = 4 * time.Second
	// One member in four then stays on the home screen for HomeStay.
	homeChance = 0.25
	HomeStay   = 3 * time.Second
	// saleChance is the share of payments that go to tills. They alone have memos.
	saleChance = 0.5
	// impatience is the longest that a member who sends an order twice waits between.
	impatience = 250 * time.Millisecond

	// Workers are told of their phones in batches, from one to two times notice ahead.
	notice = 50 * time.Millisecond

	// A worker has one core, of which workerRate phones a second take about a third.
	workerRate = 300
	// It may open 20,000 files. It is given workerSockets, which leaves room for a jam.
	workerSockets = 10_000
	// mostSockets is all that five nodes could hold with the same limit, and their queues to accept.
	mostSockets = charter.RegionSize * (20_000 + 4096)
)

// An errand is what one phone is to do.
type errand struct {
	Content record.Content
	Due     record.Time
	Habits  habits
	// Patience bounds a scan, a payment and a home screen, each.
	Patience time.Duration
}

// habits are how one member behaves.
type habits struct {
	// Front is the node that its browser tries first, from 0.
	Front    int
	GoesHome bool
	// Again, if above zero, is how long after the tap the order is sent a second time.
	Again time.Duration
}

// onPhones reports whether the run's own payments go by phone. Old ones that it only
// sends again do not, since a wallet never does that.
func (s Spec) onPhones() bool { return s.Phones != nil && !s.Again }

// sell makes a payment a sale at a till.
func (d *dealer) sell(c *record.Content, till record.Account) {
	c.Payee = till
	c.Memo = record.SaleMemo(d.random)
	if c.Payer == till {
		c.Payer = d.neighbour(till)
	}
}

// nameSale gives a sale the id of the wallet's first try, so that ledgers look it up and remember it.
func (d *dealer) nameSale(c *record.Content) {
	if reference, isSale := c.Memo.Reference(); isSale {
		c.ID = sale.Sale{To: c.Payee, Amount: c.Amount, Reference: reference}.ID(d.charter, c.Payer, 0)
	}
}

// perhapsSell makes half of all payments sales, or all if the spec names their payee.
func (d *dealer) perhapsSell(c *record.Content) {
	if d.Payee != nil {
		d.sell(c, c.Payee)
	} else if !c.Crosses() && d.chance(saleChance/(1-d.Crossing)) {
		first, count := d.tillRanks(d.Region)
		d.sell(c, d.Popular(d.Region, first+d.random.IntN(count)))
	}
}

func (d *dealer) habits() (e habits) {
	e.Front = d.random.IntN(charter.RegionSize)
	if favourite := int(d.Phones.Favourite) - 1; favourite >= 0 {
		e.Front = favourite
		if d.chance(0.5) {
			e.Front = (favourite + 1 + d.random.IntN(charter.RegionSize-1)) % charter.RegionSize
		}
	}
	e.GoesHome = d.chance(homeChance)
	if d.chance(d.Retries) {
		e.Again = 1 + time.Duration(d.random.Int64N(int64(impatience)))
	}
	return e
}

// openPhones starts the run's workers, and the region's tills unless they are open.
func (r *Run) openPhones() error {
	j := r.crowd.jobFor(r.spec)
	if !r.spec.Phones.TillsElsewhere {
		if err := r.crowd.openCounters(r.spec, j); err != nil {
			return err
		}
	}
	hired, err := r.crowd.hire(slices.Repeat([]job{j}, workersFor(r.spec, runtime.GOMAXPROCS(0))))
	if err == nil {
		r.workers = hired
	}
	return err
}

// workersFor returns enough to use the cores, and to hold every connection that nodes leave open.
func workersFor(spec Spec, cores int) int {
	lasting := linger
	if spec.For > 0 {
		lasting = min(lasting, spec.For)
	}
	dialling := spec.Rate * min(spec.Phones.Stall, lasting).Seconds() * charter.RegionSize // A phone tries every node.
	forSockets := (min(spec.Rate*lasting.Seconds(), mostSockets) + dialling) / workerSockets
	forTime := min(spec.Rate/workerRate, float64(cores))
	return int(math.Ceil(max(forSockets, forTime)))
}

// ring hands a payment that will soon be due to the next worker in turn.
func (r *Run) ring(m *move) {
	e := errand{Content: m.content, Due: r.Start.Add(m.at), Habits: m.habits, Patience: r.patience()}
	r.rung++
	if r.workers == nil || r.workers[r.rung%len(r.workers)].tell(cue{Phone: &e}) != nil {
		r.drop(m)
	}
}

// flushCues sends the phones that have been rung. A worker that has failed is found out
// when it is asked for its report.
func (r *Run) flushCues() {
	for _, w := range r.workers {
		_ = w.flush()
	}
}

// closePhones waits for the phones, and then for the tills to show what they paid.
func (r *Run) closePhones(ctx context.Context) {
	defer context.AfterFunc(ctx, r.crowd.workers.dismiss)()
	r.flushCues()
	var sales []record.Order
	for _, report := range r.crowd.askAll(r.workers, cue{Last: true}) {
		for _, o := range report.Orders {
			if o.Memo != 0 && o.Answer == record.Applied {
				sales = append(sales, o)
			}
		}
	}
	for _, w := range r.workers {
		r.crowd.phonesSpent.Add(int64(w.spent))
	}
	if !r.spec.Phones.TillsElsewhere {
		ctx, cancel := context.WithTimeout(ctx, r.patience())
		defer cancel()
		r.crowd.awaitSales(ctx, r.spec.Region, sales)
	}
}
