package load

import (
	"math/rand/v2"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// A Spec describes one region's payments, and what comes with them.
type Spec struct {
	Region charter.RegionID
	Seed   uint64
	// Rate is fresh payments a second, at random moments. For is how long that
	// lasts, and zero means until it is stopped.
	Rate float64
	For  time.Duration
	// Batch is the number of orders in a request, if that is more than one.
	Batch int
	// Tills, if any, is how many plain connections send single payments, in place
	// of the Go client. A payment waits for the first that is free.
	Tills int
	// Callers, if any, is how many calls may be in the Go client at once. The rest
	// wait their turn, at no cost, and those that the drill is too busy to start on
	// time are dropped. It is for a drill that must stay free to carry the wires.
	Callers int
	// Phones, if set, make the payments in place of the Go client.
	Phones *Phones
	// Patience is how long a call waits for its answer. Zero means a minute.
	Patience time.Duration
	// Untimed payments stay out of the latency figures.
	Untimed bool
	// Again means that an earlier run had this Seed, so every payment is a retry.
	Again bool

	// Payers are uniform and payees follow Zipf's law, unless Payer or Payee
	// says otherwise. They are told the payment's number.
	Payer, Payee func(n int) record.Account
	// Amounts are uniform from 1 to MaxAmount.
	MaxAmount charter.Amount

	// The rest are chances, for each payment. That it comes with a read, or with
	// an earlier payment sent again; that it is for more than anyone has; that a
	// popular account pays it; and that it crosses to one of Destinations.
	Reads, Retries, Overdrafts, PopularPayers, Crossing float64
	Destinations                                        []charter.RegionID
	// That it tries one node at random before the client may choose, as do reads.
	Pinned float64
	// That it has a memo; that it comes with a forged payment; and that it comes
	// with one of the tricks in mischief.go.
	Memos, Forgeries, Mischief float64
}

const zipfExponent = 1.1

// A move is one call that the schedule holds. It has no pointers.
type move struct {
	at        time.Duration
	content   record.Content
	signature charter.Signature
	act       act
	via       record.Node
	pace      record.Pace
	habits    habits
}

type act uint8

const (
	pay act = iota
	retry
	forge
	lookUp
	readPayer
	readPayee
	readPage
	trick
)

// A dealer makes moves. Payment n depends on the seed and n alone, so that
// stretches of the schedule can be made side by side, and any can be made again.
type dealer struct {
	*Crowd
	Spec
	source *rand.PCG
	random *rand.Rand
	zipf   map[charter.RegionID]*rand.Zipf
}

func (c *Crowd) newDealer(spec Spec) *dealer {
	d := &dealer{Crowd: c, Spec: spec, source: new(rand.PCG), zipf: map[charter.RegionID]*rand.Zipf{}}
	d.random = rand.New(d.source)
	for _, region := range append([]charter.RegionID{spec.Region}, spec.Destinations...) {
		d.zipf[region] = rand.NewZipf(d.random, zipfExponent, 1, uint64(c.Members(region)-1))
	}
	return d
}

func (d *dealer) chance(p float64) bool { return d.random.Float64() < p }

// reseed spreads n over the generator's state: PCG's streams from neighbouring
// seeds would be alike.
func (d *dealer) reseed(n int, purpose uint64) {
	const golden = 0x9e3779b97f4a7c15
	d.source.Seed(d.Seed+purpose, uint64(n)*golden)
	d.source.Seed(d.source.Uint64(), d.source.Uint64())
}

func (d *dealer) popular(region charter.RegionID) record.Account {
	return d.Popular(region, int(d.zipf[region].Uint64()))
}

func (d *dealer) payment(n int) record.Content {
	d.reseed(n, 0)
	c := record.Content{ID: NewID(d.random), Amount: 1 + charter.Amount(d.random.Int64N(int64(d.MaxAmount)))}
	switch {
	case d.Payer != nil:
		c.Payer = d.Payer(n)
	case d.chance(d.PopularPayers):
		c.Payer = d.popular(d.Region)
	default:
		c.Payer = d.Member(d.Region, 1+d.random.IntN(d.Members(d.Region)))
	}
	switch {
	case d.Payee != nil:
		c.Payee = d.Payee(n)
	case d.chance(d.Crossing):
		c.Payee = d.popular(d.Destinations[d.random.IntN(len(d.Destinations))])
	default:
		c.Payee = d.popular(d.Region)
	}
	if d.Phones != nil {
		d.perhapsSell(&c)
	}
	if c.Payee == c.Payer {
		c.Payee = d.neighbour(c.Payer)
	}
	if d.chance(d.Overdrafts) {
		c.Amount = charter.MaxAmount - c.Amount
	}
	if d.chance(d.Memos) {
		c.Memo = record.Memo(1 + d.random.Uint32N(1e6))
	}
	d.nameSale(&c)
	return c
}

// stretch returns payments first to end-1 and their companions, signed and in
// order of time. Sorted uniform moments are those of a Poisson process.
func (d *dealer) stretch(first, end int) []move {
	moves := make([]move, 0, (end-first)*5/4)
	add := func(act act, n int) {
		m := move{act: act, at: time.Duration((float64(first) + float64(end-first)*d.random.Float64()) / d.Rate * 1e9)}
		if d.chance(d.Pinned) {
			m.via = record.Node(1 + d.random.IntN(charter.RegionSize))
		}
		state := *d.source
		m.content = d.payment(n)
		*d.source = state
		if act == forge {
			m.content.Flaw = record.Forged
		}
		if act == pay && d.onPhones() {
			m.habits = d.habits()
		} else if act <= forge {
			m.signature = d.sign(m.content)
		}
		moves = append(moves, m)
	}
	d.reseed(first, 1)
	for n := first; n < end; n++ {
		add(pay, n)
		if !d.onPhones() && d.chance(d.Retries) {
			add(retry, d.earlier(n))
		}
		if d.chance(d.Reads) {
			add(readMix[d.random.IntN(len(readMix))], d.earlier(n))
		}
		if d.chance(d.Forgeries) {
			add(forge, d.earlier(n))
		}
		if d.chance(d.Mischief) {
			add(trick, -1-n)
		}
	}
	slices.SortFunc(moves, func(a, b move) int { return int(a.at - b.at) })
	return moves
}

var readMix = []act{readPayer, readPayer, readPayer, readPayer, readPayee, readPayee, readPayee, readPage, readPage, lookUp}

// earlier picks a payment at most n: as often one that may be in flight, as one
// from any time since the start.
func (d *dealer) earlier(n int) int {
	if d.chance(0.5) {
		return n - d.random.IntN(min(n, stretchPayments)+1)
	}
	return d.random.IntN(n + 1)
}
