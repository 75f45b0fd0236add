package order

import "kestrelsound.coop/islandline/charter"

// CapOn returns the tightest cap that a reconciliation states for a source, or zero.
func (c Reconcile) CapOn(source charter.RegionID) (limit charter.Amount) {
	for _, stated := range c.Caps {
		if stated.Source == source {
			limit = TighterCap(limit, stated.Cap)
		}
	}
	return limit
}

// TighterCap is min, where zero stands for no cap.
func TighterCap(a, b charter.Amount) charter.Amount {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}
