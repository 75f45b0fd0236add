package check

import (
	"slices"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// A region with a working majority has failed to take payments if it decides none
// for longestSilence, or none at all in a split of shortestSplit. That is no test
// of speed: an election takes under a second.
const (
	longestSilence = 20 * time.Second
	shortestSplit  = 5 * time.Second
)

// checkSplits demands that a region went on paying while it was cut off. The time
// in which a fault may have cost it its majority is not counted, and all the rest is.
func (m *model) checkSplits() {
	for _, split := range m.Splits {
		asked, answered := m.localPayments(split)
		m.count(P6, len(answered))
		if from, until, found := m.findSilence(split, asked, answered); found {
			m.fail(P6, "region %d was cut off, and decided no payment from %v to %v", split.Region, from, until)
		}
	}
}

func (m *model) findSilence(split record.Split, asked, answered []record.Time) (from, until record.Time, found bool) {
	limit := longestSilence
	if len(answered) == 0 {
		limit = shortestSplit
	}
	for _, sent := range asked {
		until := split.Until
		if next, _ := slices.BinarySearch(answered, sent); next < len(answered) {
			until = answered[next]
		}
		if m.lastsUnexcused(limit, split.Region, sent, until, isOutage) {
			return sent, until, true
		}
	}
	// A region that stops paying once it has noticed the split is found here, however
	// short the split was meant to be.
	next, _ := slices.BinarySearch(answered, split.Awaited)
	return split.Awaited, split.Until, split.Awaited != 0 && next == len(answered)
}

// localPayments returns when payments were due or sent during a split, and when
// answers came that were made during it. One sent earlier counts by its receipt.
func (m *model) localPayments(split record.Split) (asked, answered []record.Time) {
	for i := range m.Orders {
		o := &m.Orders[i]
		if o.Payer.Region != split.Region || !sound(o) || o.Kind != record.Pay || o.Crosses() || o.Via != record.AnyNode {
			continue
		}
		sentDuring := o.Sent >= split.From && o.Sent < split.Until
		if o.Due >= split.From && o.Due < split.Until {
			asked = append(asked, o.Due)
		} else if sentDuring {
			asked = append(asked, o.Sent)
		}
		// A receipt dated after it came is from a fast clock, and proves nothing.
		dated := record.Time(o.Time) * record.Time(time.Millisecond)
		decidedDuring := sentDuring && !o.Retry || dated >= split.From && dated <= o.Done
		if o.Answer.Decided() && decidedDuring && o.Done >= split.From && o.Done < split.Until {
			answered = append(answered, o.Done)
		}
	}
	slices.Sort(asked)
	slices.Sort(answered)
	return asked, answered
}
