package audit

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// stop works out the lines of one stop.
func (d *deep) stop(r *ruling, stop order.Stop) {
	d.stops[ledger.StoppedAccount{Account: stop.Account, Peer: stop.Peer}] = r.Generation
	a := d.account(stop.Account)
	if a == nil || a.purse != nil || stop.Account == charter.Treasury || stop.PassesBy(a.row.Downtime) {
		return
	}
	a.passBriefings()
	taken := slices.DeleteFunc(slices.Clone(a.keys), func(key charter.Key) bool { return !stop.Revokes(key) })
	left := slices.DeleteFunc(slices.Clone(a.keys), stop.Revokes)
	leavesNone := len(left) == 0 || slices.ContainsFunc(taken, a.manages) && !slices.ContainsFunc(left, a.manages)
	if leavesNone && !d.past5 {
		taken = nil
	}
	for _, key := range taken {
		d.revokeAtHome(a, key, d.past4, d.past5)
		d.note(r, stop.Account, ledger.KeyRevoked, key.String())
	}
	mustRecover := leavesNone || stop.MustRecover
	a.mustRecover = a.mustRecover || mustRecover
	if stop.Frozen || mustRecover {
		d.last[order.Subject{Kind: order.KindFreeze, Number: uint64(stop.Account)}] = r.Digest()
		if !a.frozen {
			d.note(r, stop.Account, ledger.Frozen, ledger.StopMemo)
		}
		a.frozen = true
	}
	d.endGrantsBy(r, a, taken)
}
