package load

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/order"
)

const (
	// Of 300,000 accounts, those ranked 1,000 to 6,000 by popularity are tills.
	membersBeforeTills = 300
	membersPerTill     = 60
	workerTills        = 1000
	// tillsOpening is how many tills a worker opens at once.
	tillsOpening = 16
	// On a mobile network each spends most of that time waiting for its packets.
	mobileTillsOpening = 128
	// openingPatience is so long that only a region which is stuck runs out of it.
	openingPatience = 5 * time.Minute
)

// counters are the tills that a region has open, as the drill knows them.
type counters struct {
	mu       sync.Mutex
	accounts []record.Account
	workers  []*worker
	// shown holds the sales that they have reported.
	shown map[order.ID]bool
}

func (c *Crowd) tillRanks(region charter.RegionID) (first, count int) {
	return c.Members(region) / membersBeforeTills, max(1, c.Members(region)/membersPerTill)
}

// openCounters opens a region's tills, and one for the payee that the spec may name.
// They stay open until the read-back has ended.
func (c *Crowd) openCounters(spec Spec, j job) (err error) {
	open := &c.regions[spec.Region].counters
	open.mu.Lock()
	defer open.mu.Unlock()
	if open.accounts != nil {
		return nil
	}
	first, count := c.tillRanks(spec.Region)
	for rank := range count {
		open.accounts = append(open.accounts, c.Popular(spec.Region, first+rank))
	}
	if spec.Payee != nil && !slices.Contains(open.accounts, spec.Payee(0)) {
		open.accounts = append(open.accounts, spec.Payee(0))
	}
	var jobs []job
	for tills := range slices.Chunk(open.accounts, workerTills) {
		j.Tills = tills
		jobs = append(jobs, j)
	}
	open.shown = map[order.ID]bool{}
	hired, err := c.hire(jobs)
	if err == nil {
		open.workers = hired
	}
	return err
}

// awaitSales gathers the tills' reports until they have shown the sales, or ctx ends.
func (c *Crowd) awaitSales(ctx context.Context, region charter.RegionID, sales []record.Order) {
	open := &c.regions[region].counters
	open.mu.Lock()
	defer open.mu.Unlock()
	for {
		for _, report := range c.askAll(open.workers, cue{}) {
			open.note(report.Feeds)
		}
		sales = slices.DeleteFunc(sales, func(o record.Order) bool { return open.shown[o.ID] })
		if len(sales) == 0 || !sleep(ctx, 100*time.Millisecond) {
			return
		}
	}
}

func (open *counters) note(feeds []record.Feed) {
	for _, feed := range feeds {
		for _, line := range feed.Lines {
			if line.Kind == record.PaymentLine && line.Amount > 0 {
				open.shown[line.Order] = true
			}
		}
	}
}

// closeCounters gives the tills time to show the lines that these reads knew of.
func (c *Crowd) closeCounters(region charter.RegionID, reads []record.AccountRead, early bool) {
	open := &c.regions[region].counters
	open.mu.Lock()
	defer open.mu.Unlock()
	last := cue{Last: true, Early: early, Owed: map[record.Account]uint64{}}
	for _, till := range open.accounts {
		last.Owed[till] = 0
	}
	for _, read := range reads {
		if owed, isTill := last.Owed[read.Account]; isTill {
			last.Owed[read.Account] = max(owed, read.Seq)
		}
	}
	c.askAll(open.workers, last)
	open.workers = nil
}

// CloseTills is for a share of the load that ends before the read-back. Each of its tills
// must have shown every line that its account has by now.
func (c *Crowd) CloseTills(ctx context.Context, region charter.RegionID) error {
	tills := c.regions[region].counters.accounts
	reads := make([]record.AccountRead, len(tills))
	failures := make([]error, len(tills))
	inParallel(readersEach, len(tills), func(i int) { reads[i], failures[i] = c.ReadAccount(ctx, tills[i]) })
	c.closeCounters(region, reads, true)
	return errors.Join(failures...)
}

// A counter is one till, in its worker.
type counter struct {
	*witness
	close  context.CancelFunc
	closed chan struct{}
}

// openTills returns when every till of the job is live. They spread evenly over the nodes.
func (s *shift) openTills(ctx context.Context) error {
	opening, cancel := context.WithTimeout(ctx, openingPatience)
	defer cancel()
	s.counters = make([]*counter, len(s.Tills))
	atOnce := tillsOpening
	if s.job.Mobile {
		atOnce = mobileTillsOpening
	}
	inParallel(atOnce, len(s.Tills), func(i int) {
		ctx, closeTill := context.WithCancel(ctx)
		till := &counter{witness: &witness{shift: s, account: s.Tills[i]}, close: closeTill, closed: make(chan struct{})}
		s.counters[i] = till
		ready := make(chan struct{})
		go func() {
			defer close(till.closed)
			s.site.NewDevice(till.account, s.secret(till.account), i%len(s.Nodes), till.witness).Till(ctx, func() { close(ready) })
		}()
		select {
		case <-ready:
			till.timed.Store(true)
		case <-opening.Done():
		}
	})
	if opening.Err() != nil {
		return errors.New("a till never came to be live")
	}
	return nil
}

// report records the till's new lines, and if this is the last time, closes it.
func (c *counter) report(ctx context.Context, asked cue) {
	if !asked.Last {
		c.recordFeed(record.Feed{Till: true, Left: true})
		return
	}
	owed := asked.Owed[c.account]
	awaitLine(ctx, c.last, owed)
	c.close()
	<-c.closed
	c.recordFeed(record.Feed{Till: true, Left: asked.Early, Owed: owed})
}
