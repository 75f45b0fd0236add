package measure

import (
	"slices"
	"time"

	"kestrelsound.coop/islandline/internal/drill/record"
	"kestrelsound.coop/islandline/order"
)

// Screens describes what members and stallholders saw in a span, beside receipts.
type Screens struct {
	Phones int
	// TillP99 runs from a member's tap to the till's "Paid". A sale that its till never
	// showed is Unshown, and infinitely slow.
	TillP99 time.Duration
	Unshown int
	// FirstTap and LastShown bound the sales.
	FirstTap, LastShown record.Time
	HomeP99             time.Duration
	// RoundTrips is the mean, from scan to receipt.
	RoundTrips float64
}

// Phones measures the visits that a span selects.
func Phones(r *record.Record, span Span) (s Screens) {
	shown := salesShown(r.Feeds)
	var tills, homes []time.Duration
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
		switch at := shown[sale{v.Payee, v.Order}]; {
		case !v.Sale:
		case at == 0:
			s.Unshown++
			tills = append(tills, Never)
		default:
			s.LastShown = max(s.LastShown, at)
			tills = append(tills, at.Sub(v.Tapped))
		}
		switch {
		case v.SawHome:
			homes = append(homes, v.Home)
		case v.WentHome:
			homes = append(homes, Never)
		}
	}
	slices.Sort(tills)
	slices.Sort(homes)
	s.TillP99 = quantile(tills, 0.99)
	s.HomeP99 = quantile(homes, 0.99)
	s.RoundTrips = float64(roundTrips) / float64(max(s.Phones, 1))
	return s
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
