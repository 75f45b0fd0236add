package measure

import (
	"maps"
	"slices"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/order"
)

// Screens describes what members and stallholders saw in a span, beside receipts.
type Screens struct {
	Phones int
	// TillP99 runs from a member's tap to the till's "Paid". A sale that its till never
	// showed is Unshown, and infinitely slow.
	TillP99, TillWorstWindowP99 time.Duration
	Unshown                     int
	// TapP50 and TapP99 run from the tap to the receipt, of the members who got as far as that.
	TapP50, TapP99 time.Duration
	// FirstTap and LastShown bound the sales.
	FirstTap, LastShown record.Time
	HomeP99             time.Duration
	// RoundTrips is the mean, from scan to receipt.
	RoundTrips float64
}

// Phones measures the visits that a span selects.
func Phones(r *record.Record, span Span) (s Screens) {
	shown := salesShown(r.Feeds)
	var homes []time.Duration
	tills := map[int][]time.Duration{} // by the second of their scans
	var roundTrips int
	for _, v := range r.Visits {
		if !span.holds(v.Due, v.Payer.Region) {
			continue
		}
		s.Phones++
		roundTrips += v.RoundTrips
		if v.Tapped != 0 && (s.FirstTap == 0 || v.Tapped < s.FirstTap) {
			s.FirstTap = v.Tapped
		}
		second := int(v.Due.Sub(0) / time.Second)
		switch at := shown[sale{v.Payee, v.Order}]; {
		case !v.Sale:
		case at == 0:
			s.Unshown++
			tills[second] = append(tills[second], Never)
		default:
			s.LastShown = max(s.LastShown, at)
			tills[second] = append(tills[second], at.Sub(v.Tapped))
		}
		switch {
		case v.SawHome:
			homes = append(homes, v.Home)
		case v.WentHome:
			homes = append(homes, Never)
		}
	}
	slices.Sort(homes)
	s.TillP99, s.TillWorstWindowP99 = wholeAndWorstP99(tills)
	taps := tapsToReceipts(r.Orders, span)
	s.TapP50, s.TapP99 = quantile(taps, 0.5), quantile(taps, 0.99)
	s.HomeP99 = quantile(homes, 0.99)
	s.RoundTrips = float64(roundTrips) / float64(max(s.Phones, 1))
	return s
}

func wholeAndWorstP99(bySecond map[int][]time.Duration) (whole, worstWindow time.Duration) {
	numbers := slices.Sorted(maps.Keys(bySecond))
	if len(numbers) == 0 {
		return 0, 0
	}
	var seconds [][]time.Duration
	for number := numbers[0]; number <= numbers[len(numbers)-1]; number++ {
		slices.Sort(bySecond[number])
		seconds = append(seconds, bySecond[number])
	}
	all := slices.Concat(seconds...)
	slices.Sort(all)
	return quantile(all, 0.99), worstWindowP99(seconds)
}

// tapsToReceipts returns them ascending. A phone whose scan failed has sent nothing, in no time.
func tapsToReceipts(orders []record.Order, span Span) (waits []time.Duration) {
	for i := range orders {
		switch o := &orders[i]; {
		case o.Thought == 0 || o.Done == o.Sent || !span.holds(o.Due, o.Payer.Region):
		case Of(o) == Never:
			waits = append(waits, Never)
		default:
			waits = append(waits, o.Done.Sub(o.Sent))
		}
	}
	slices.Sort(waits)
	return waits
}

type sale struct {
	till  record.Account
	order order.ID
}

// salesShown returns when each sale reached its till.
func salesShown(feeds []record.Feed) map[sale]record.Time {
	shown := map[sale]record.Time{}
	for _, feed := range feeds {
		for i, line := range feed.Lines {
			if feed.Till && line.Kind == record.PaymentLine && line.Amount > 0 {
				shown[sale{feed.Account, line.Order}] = feed.Arrived[i]
			}
		}
	}
	return shown
}

// FeedsDropped counts the feeds that were lost between two times, at nodes that no fault
// had struck.
func FeedsDropped(r *record.Record, from, until record.Time) (count int) {
	for _, drop := range r.Drops {
		excuses := func(f record.Fault) bool {
			return f.Region == drop.Region && slices.Contains(f.Struck, drop.Node) && f.From <= drop.Until && drop.From <= f.Until
		}
		if drop.Until >= from && drop.From < until && !slices.ContainsFunc(r.Faults, excuses) {
			count++
		}
	}
	return count
}
