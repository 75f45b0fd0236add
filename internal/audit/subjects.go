package audit

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A subject is the account or the region that some kind of dated order is about.
type subject struct {
	kind   order.Kind
	number uint64
}

// checkDate reports an order that was drafted before the last of its kind. If that one's
// date is in the future, the region's time has since come back, and the two cannot be ranked.
func (d *deep) checkDate(r *ruling, number uint64, drafted charter.Time) {
	latest := d.dates[subject{r.Body.Kind(), number}]
	d.forbid(r, drafted < latest && latest <= r.receipt.Time, "a later order had taken its place")
}

func (d *deep) noteDate(r *ruling, number uint64, drafted charter.Time) {
	d.dates[subject{r.Body.Kind(), number}] = min(drafted, r.receipt.Time)
}
