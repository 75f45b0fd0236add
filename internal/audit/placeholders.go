package audit

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func (d *deep) notePlaceholder(a *account, firstKey charter.Key) {
	if member, is := order.ParsePlaceholder(firstKey); is && a.purse == nil && a.row.ID != charter.Treasury {
		d.placeholders[member] = a
	}
}

// opensTwice reports whether an order of level 2 would give a member a second open account under her placeholder.
func (d *deep) opensTwice(body order.Body) bool {
	var members []order.Member
	switch body := body.(type) {
	case order.Open:
		members = body.Members
	case order.Enrol:
		members = []order.Member{{Key: body.Key}}
	}
	listed := map[order.MemberHash]bool{}
	for _, opening := range members {
		member, is := order.ParsePlaceholder(opening.Key)
		if !is {
			continue
		}
		if last := d.placeholders[member]; listed[member] || last != nil && !last.closed {
			return d.followsActivation()
		}
		listed[member] = true
	}
	return false
}
