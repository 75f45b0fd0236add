package measure

import (
	"cmp"
	"slices"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// A Wait is one payment's, before and after it was sent. A phone scans before, and taps to send.
type Wait struct{ Before, After time.Duration }

// Waits returns those of the answered payments that a span selects, the quickest first.
func Waits(orders []record.Order, span Span) (waits []Wait) {
	for i := range orders {
		if o := &orders[i]; o.Timed && span.holds(o.Due, o.Payer.Region) && Of(o) != Never {
			after := o.Done.Sub(o.Sent)
			waits = append(waits, Wait{Before: Of(o) - after, After: after})
		}
	}
	slices.SortFunc(waits, func(a, b Wait) int { return cmp.Compare(a.Before+a.After, b.Before+b.After) })
	return waits
}
