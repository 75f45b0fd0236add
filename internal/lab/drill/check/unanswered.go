package check

import (
	"cmp"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// longestRead is a little less than the five seconds for which the load tries a
// read at one node after another. The loads that mean to overwhelm a region give
// up sooner, so the reads that it sheds under those are counted and not judged.
// Pages never give up so soon, so under those loads their reads are marked.
const longestRead = 4 * time.Second

// checkReadsWereAnswered demands an answer to each read, unless a fault had struck
// the region's nodes. So that a slow machine breaks no promise, a read is held
// against a region only if a payment that was sent much later overtook it.
func (m *model) checkReadsWereAnswered() {
	m.count(Reads, len(m.Reads))
	decided := map[charter.RegionID][]record.Call{}
	for _, read := range m.Reads {
		region := read.Account.Region
		if read.Answered || read.Sheddable || !m.lastsUnexcused(longestRead, region, read.Sent, read.Done, strikesNodes) {
			continue
		}
		if decided[region] == nil {
			decided[region] = m.freshDecisions(region)
		}
		if anyWithin(decided[region], read.Sent.Add(longestRead/2), read.Done) {
			m.fail(Reads, "no node answered a read of %v %v, while payments were being decided", read.Account, read.Call)
		}
	}
}

// freshDecisions returns the calls that a region decided, in order of sending.
func (m *model) freshDecisions(region charter.RegionID) []record.Call {
	calls := []record.Call{}
	for i := range m.Orders {
		if o := &m.Orders[i]; o.Payer.Region == region && sound(o) && o.Answer.Decided() && !o.Replayed {
			calls = append(calls, o.Call)
		}
	}
	slices.SortFunc(calls, func(a, b record.Call) int { return cmp.Compare(a.Sent, b.Sent) })
	return calls
}

func anyWithin(calls []record.Call, from, until record.Time) bool {
	i, _ := slices.BinarySearchFunc(calls, from, func(call record.Call, t record.Time) int { return cmp.Compare(call.Sent, t) })
	for ; i < len(calls) && calls[i].Sent < until; i++ {
		if calls[i].Done < until {
			return true
		}
	}
	return false
}
