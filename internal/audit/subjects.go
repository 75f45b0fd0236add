package audit

import "kestrelsound.coop/islandline/order"

// checkReplaces reports a cap, a recovery or a thaw that does not name the last order about its subject.
func (d *deep) checkReplaces(r *ruling, number uint64, replaces order.ID) {
	last := d.last[order.Subject{Kind: r.Body.Kind(), Number: number}]
	d.forbid(r, replaces != last, "the order that it replaces was not the last")
}

func (d *deep) noteLast(r *ruling, number uint64) {
	d.last[order.Subject{Kind: r.Body.Kind(), Number: number}] = r.Digest()
}
