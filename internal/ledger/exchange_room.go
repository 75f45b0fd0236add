package ledger

import "kestrelsound.coop/islandline/charter"

// RoomAt estimates how much more a peer would take from this region under the charter's cap. Each of the two counts
// the same net flow from the same amendment, but for what was at sea then. Nothing is known if either counts from another moment.
func (v View) RoomAt(p Peer, inForce *charter.Charter) (room charter.Amount, known bool) {
	said := v.SaidBy(p.Region)
	if said != nil && said.Cap != inForce.InflowCap { // It has a cap of its own on this region, or has yet to hear of the charter's.
		return 0, false
	}
	var counted uint32 // the generation in which the count began
	for start := range v.CapStarts(p.Region) {
		counted = start.Generation
	}
	if inForce.InflowCap == 0 || v.OwnCap(p) != 0 || counted != p.Generation {
		return 0, false
	}
	if v.HasHeld(p.Region) {
		return 0, true
	}
	return max(bounded(inForce.InflowCap+p.Inflow)-p.PendingValue, 0), true
}

// HasHeld reports whether a destination's cap holds any of this region's exports, as far as is known.
func (v View) HasHeld(destination charter.RegionID) bool {
	held := v.Held(destination)
	var end uint64
	for run := range held.All() {
		end = run.End
	}
	if end == 0 {
		return false
	}
	for export := range v.PendingTo(destination) {
		if export.Index >= end || held.Contains(export.Index) {
			return export.Index < end
		}
	}
	return false
}
