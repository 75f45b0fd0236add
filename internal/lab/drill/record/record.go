// Package record holds what a drill's clients sent and got back, and what the
// drill did to the network meanwhile. It is the checker's only input.
//
// The entries that a drill makes by the million hold no pointers, so that the
// garbage collector never scans them while latency is being measured.
package record

import (
	"cmp"
	"time"

	"kestrelsound.coop/islandline/charter"
)

// A Record is everything that is known about one run, or one share of it.
type Record struct {
	Scenario string
	Seed     uint64
	Scale    float64
	// Skew bounds how far apart the clocks of merged shares were.
	Skew Time

	Openings []Opening
	Issues   []Issue
	Backlogs []Backlog
	Drain    Drain

	Orders   []Order
	Reads    []Read
	Accounts []AccountRead
	Pages    []Page
	Feeds    []Feed
	Exports  []ExportRead
	Knocks   []Knock
	Errands  []Errand
	Outcomes []Outcome

	Visits   []Visit
	Payees   []PayeeRead
	Charters []CharterRead
	Drops    []Drop

	Faults       []Fault
	Splits       []Split
	Expectations []Expectation
	// Incidents are what the drill saw go wrong: a node that crashed unprovoked,
	// or a wait that ran out.
	Incidents []string
	// Surprises are the first few errors that no Code describes, in full.
	Surprises []string
}

// Merge adds another share of the same run.
func (r *Record) Merge(other *Record) {
	if r.Scenario == "" {
		r.Scenario, r.Seed, r.Scale = other.Scenario, other.Seed, other.Scale
	}
	r.Skew = max(r.Skew, other.Skew)
	r.Openings = append(r.Openings, other.Openings...)
	r.Issues = append(r.Issues, other.Issues...)
	r.Backlogs = append(r.Backlogs, other.Backlogs...)
	r.Drain = cmp.Or(r.Drain, other.Drain)
	r.Orders = append(r.Orders, other.Orders...)
	r.Reads = append(r.Reads, other.Reads...)
	r.Accounts = append(r.Accounts, other.Accounts...)
	r.Pages = append(r.Pages, other.Pages...)
	r.Feeds = append(r.Feeds, other.Feeds...)
	r.Exports = append(r.Exports, other.Exports...)
	r.Knocks = append(r.Knocks, other.Knocks...)
	r.Errands = append(r.Errands, other.Errands...)
	r.Outcomes = append(r.Outcomes, other.Outcomes...)
	r.Visits = append(r.Visits, other.Visits...)
	r.Payees = append(r.Payees, other.Payees...)
	r.Charters = append(r.Charters, other.Charters...)
	r.Drops = append(r.Drops, other.Drops...)
	r.Faults = append(r.Faults, other.Faults...)
	r.Splits = append(r.Splits, other.Splits...)
	r.Expectations = append(r.Expectations, other.Expectations...)
	r.Incidents = append(r.Incidents, other.Incidents...)
	r.Surprises = append(r.Surprises, other.Surprises...)
}

// An Account is an address anywhere in the network.
type Account = charter.Address

// An Opening says that accounts 1 to Count of a region began with one balance.
type Opening struct {
	Region  charter.RegionID
	Count   int
	Roll    *Roll
	Balance charter.Amount
	// Lines is how long each history was by then.
	Lines uint64
	// Pasts is empty, or says by place what followed before the record begins.
	Pasts []Past
}

// A Past sums an account's part in payments that were too many to record.
type Past struct {
	Lines  uint64
	Change charter.Amount
}

// A Drain lasts from when a flood's first byte was offered, until every credit was readable
// and every outcome certified.
type Drain struct{ From, Until Time }

// An Issue is supply that the trustees created.
type Issue struct {
	Region charter.RegionID
	Amount charter.Amount
}

// A Fault is something done to a region's nodes between two times.
type Fault struct {
	Kind        string
	Region      charter.RegionID
	From, Until Time
	// Outage means that the region may have had no working majority.
	Outage bool
	// LinksOnly means that the region's own nodes and wires were left alone.
	LinksOnly bool
	// ClockError is the most by which any clock was set wrong.
	ClockError time.Duration
	// Struck nodes are those that it was done to, where that excuses their dropped feeds.
	Struck []Node
	// Amnesic nodes came back with an old, empty or damaged disk.
	Amnesic []Node
	// Confined nodes could reach only each other, and none of them held
	// everything that the region had acknowledged.
	Confined []Node
}

// A Split says that nothing at all passed between a region and any other.
type Split struct {
	Region      charter.RegionID
	From, Until Time
	// Awaited, if set, is when the drill made one more payment. It kept the split up
	// until that was decided, or until only a region that is stuck could be silent.
	Awaited Time
}
