package check

import (
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// dateSlack is how far a region's time may stray from the drill's when no clock was
// touched. Nodes know each other's clocks only by messages, which a fault can hold up.
const dateSlack = time.Minute

// checkDate holds a date to the drill's own clock, by which the thing happened between
// two times. Otherwise a ledger whose clock stood still would keep every deadline.
func (m *model) checkDate(region charter.RegionID, date charter.Time, from, until record.Time, what any) {
	within := func(slack time.Duration) bool {
		return date >= dateOf(from.Add(-slack)-m.Skew) && date <= dateOf(until.Add(slack)+m.Skew)
	}
	if !within(dateSlack) && !within(dateSlack+m.clockError(region, until)) {
		m.fail(Deadlines, "%v happened from %d to %d by the drill's clock", what, dateOf(from), dateOf(until))
	}
}

// clockError returns the most by which a region's clocks had been set wrong by some
// time. It lasts beyond the fault, since a node may miss being put right.
func (m *model) clockError(region charter.RegionID, by record.Time) (most time.Duration) {
	for _, fault := range m.Faults {
		if fault.Region == region && fault.From <= by {
			most = max(most, fault.ClockError)
		}
	}
	return most
}

func dateOf(t record.Time) charter.Time { return charter.Time(t / record.Time(time.Millisecond)) }
