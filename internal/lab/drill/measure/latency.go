// Package measure turns a drill's record into latency figures, and watches what
// processes use of the machine.
package measure

import (
	"cmp"
	"math"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// Never is the latency of a payment with no answer or a wrong one. It stands
// for infinity, which JSON cannot write, and is 1e9 in milliseconds.
const Never = 1e9 * time.Millisecond

const windowSeconds = 10

// A Span selects the timed payments and reads that were due from one time until another,
// in one region or in all. The zero value selects them all.
type Span struct {
	From, Until record.Time
	Region      charter.RegionID
}

func (s Span) holds(due record.Time, region charter.RegionID) bool {
	return due >= s.From && (s.Until == 0 || due < s.Until) && (s.Region == 0 || region == s.Region)
}

// Latency describes the payments of a span.
type Latency struct {
	// First is when the first was due, and Last when the last answer came.
	First, Last record.Time
	// End is when the last call ended, answered or not.
	End record.Time
	// Thought is how long members with phones thought before they paid.
	Thought time.Duration
	// Acknowledged payments were applied, and Refused ones rightly refused. A
	// deliberate retry counts in neither, but like any call it may go Unanswered.
	Acknowledged, Refused, Unanswered int
	P50, P99, P999                    time.Duration
	// WorstWindowP99 is that of the worst ten seconds, starting at any whole
	// second, in the worst region.
	WorstWindowP99 time.Duration
	// LongestGap is the longest that a region owed a decision and made none.
	LongestGap time.Duration
	// LagP99 is how late the drill itself sent. It is part of every latency.
	LagP99 time.Duration
	// Of all that were Due, the drill came Late to some, and left some Unsent.
	Due, Late, Unsent int
	Seconds           []Second
	// Regions describes each region alone.
	Regions map[charter.RegionID]Latency
}

// A Second describes the payments that were due within it.
type Second struct {
	Payments      int
	P50, P99, Max time.Duration
}

// PerSecond returns the rate at which fresh payments were decided.
func (l Latency) PerSecond() float64 {
	if l.Last <= l.First {
		return 0
	}
	return float64(l.Acknowledged+l.Refused) / (l.Last.Sub(l.First) - l.Thought).Seconds()
}

// Starved reports whether the drill failed its own schedule for more than one
// payment in a hundred, and so offered less load than it was meant to.
func (l Latency) Starved() bool { return 100*(l.Late+l.Unsent) > l.Due }

// Of returns how long an order took, from when it was due to its answer, less any thinking.
func Of(o *record.Order) time.Duration {
	if o.Answer == record.Applied || o.Code == record.InsufficientFunds && o.Balance < o.Amount {
		return o.Done.Sub(o.Due) - o.Thought
	}
	return Never
}

// Payments measures the orders that a span selects.
func Payments(orders []record.Order, span Span) Latency {
	var all []*record.Order
	regions := map[charter.RegionID][]*record.Order{}
	for i := range orders {
		if o := &orders[i]; o.Timed && span.holds(o.Due, o.Payer.Region) {
			all, regions[o.Payer.Region] = append(all, o), append(regions[o.Payer.Region], o)
		}
	}
	l := describe(all)
	l.Regions = map[charter.RegionID]Latency{}
	for region, orders := range regions {
		own := l
		if own.Regions = nil; len(regions) > 1 {
			own = describe(orders)
		}
		own.WorstWindowP99, own.LongestGap = worstWindowP99(bySecond(orders, l.First)), longestGap(orders)
		l.WorstWindowP99, l.LongestGap = max(l.WorstWindowP99, own.WorstWindowP99), max(l.LongestGap, own.LongestGap)
		l.Regions[region] = own
	}
	return l
}

func describe(orders []*record.Order) (l Latency) {
	for _, o := range orders {
		l.count(o)
	}
	latencies := sorted(orders, Of)
	l.P50, l.P99, l.P999 = quantile(latencies, 0.5), quantile(latencies, 0.99), quantile(latencies, 0.999)
	l.LagP99 = quantile(sorted(orders, lag), 0.99)
	for _, second := range bySecond(orders, l.First) {
		l.Seconds = append(l.Seconds, Second{len(second), quantile(second, 0.5), quantile(second, 0.99), quantile(second, 1)})
	}
	return l
}

// lag returns how much of an order's latency was the drill's own lateness.
func lag(o *record.Order) time.Duration {
	if o.Thought > 0 {
		return o.Lag
	}
	return o.Sent.Sub(o.Due)
}

// owedFrom returns when a region began to owe an order its decision.
func owedFrom(o *record.Order) record.Time {
	if o.Thought > 0 {
		return o.Sent
	}
	return o.Due
}

func (l *Latency) count(o *record.Order) {
	if l.First == 0 || o.Due < l.First {
		l.First = o.Due
	}
	l.End = max(l.End, o.Done)
	l.Thought = max(l.Thought, o.Thought)
	switch l.Due++; o.Pace {
	case record.Late:
		l.Late++
	case record.Unsent:
		l.Unsent++
	}
	switch {
	case Of(o) == Never:
		l.Unanswered++
		return
	case o.Retry:
	case o.Answer == record.Applied:
		l.Acknowledged++
	default:
		l.Refused++
	}
	l.Last = max(l.Last, o.Done)
}

func sorted(orders []*record.Order, of func(*record.Order) time.Duration) []time.Duration {
	durations := make([]time.Duration, len(orders))
	for i, o := range orders {
		durations[i] = of(o)
	}
	slices.Sort(durations)
	return durations
}

// rank is the place, from 1, of a quantile among n values. It never interpolates.
func rank(n int, q float64) int { return int(math.Ceil(float64(n)*q - 1e-9)) }

func quantile(ascending []time.Duration, q float64) time.Duration {
	if len(ascending) == 0 {
		return 0
	}
	return ascending[rank(len(ascending), q)-1]
}

// bySecond returns each second's latencies, ascending.
func bySecond(orders []*record.Order, first record.Time) (seconds [][]time.Duration) {
	for _, o := range orders {
		second := int(o.Due.Sub(first) / time.Second)
		for len(seconds) <= second {
			seconds = append(seconds, nil)
		}
		seconds[second] = append(seconds[second], Of(o))
	}
	for _, latencies := range seconds {
		slices.Sort(latencies)
	}
	return seconds
}

func worstWindowP99(seconds [][]time.Duration) (worst time.Duration) {
	for start := range max(len(seconds)-windowSeconds, 0) + 1 {
		window, n := seconds[start:min(start+windowSeconds, len(seconds))], 0
		for _, second := range window {
			n += len(second)
		}
		if n == 0 {
			continue
		}
		// Only the slowest of each second can be among the window's slowest.
		fromTop := n - rank(n, 0.99) + 1
		var slowest []time.Duration
		for _, second := range window {
			slowest = append(slowest, second[max(len(second)-fromTop, 0):]...)
		}
		slices.Sort(slowest)
		worst = max(worst, slowest[len(slowest)-fromTop])
	}
	return worst
}

// longestGap passes over replays, which a node may give while nothing commits.
func longestGap(orders []*record.Order) (longest time.Duration) {
	orders = slices.DeleteFunc(slices.Clone(orders), func(o *record.Order) bool { return o.Replayed })
	slices.SortFunc(orders, func(a, b *record.Order) int { return cmp.Compare(b.Done, a.Done) })
	owedSince, gapEnd := record.Time(math.MaxInt64), record.Time(0)
	for _, o := range orders {
		if o.Answer.Decided() {
			longest = max(longest, gapEnd.Sub(min(max(o.Done, owedSince), gapEnd)))
			gapEnd = o.Done
		}
		owedSince, gapEnd = min(owedSince, owedFrom(o)), max(gapEnd, o.Done)
	}
	return max(longest, gapEnd.Sub(min(owedSince, gapEnd)))
}
