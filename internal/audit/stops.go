package audit

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// stopsBetween finds the revocations and freezes that a peer remembers, and a region's own books do not.
// The peer's word counts only for a member who has a purse there: by those books, or by a
// forgotten load or visitor change that the region's own signature bears out.
func stopsBetween(known *charter.Charter, peer charter.RegionID, ours, theirs confirmed, found []difference) (stops []order.Stop, missing []Missing) {
	own := map[charter.AccountID]certificate.PurseKeys{}
	for _, purse := range pursesIn(ours.exports) {
		own[purse.Home] = purse
	}
	words, missing := readLostWords(known, ours.past, theirs.imports)
	openedBefore := words.openedBefore
	for _, d := range found {
		if d.isForgottenLoad() {
			openedBefore[d.Payer] = max(openedBefore[d.Payer], d.openedBefore)
		}
	}
	for _, told := range words.addTo(pursesIn(theirs.imports)) {
		stop := order.Stop{Peer: peer, Account: told.Home, Keys: told.Keys, Hashes: told.Hashes, Frozen: told.Frozen, MustRecover: told.Incomplete}
		now, listed := own[told.Home]
		if now.Stopped {
			continue
		}
		if listed {
			stop.Keys = slices.DeleteFunc(slices.Clone(now.Keys), func(key charter.Key) bool { return !stop.Revokes(key) })
			stop.Hashes = nil
			stop.Frozen = told.Frozen && !now.Frozen
		} else {
			stop.OpenedBefore = openedBefore[told.Home]
		}
		if (listed || stop.OpenedBefore != 0) && (stop.Frozen || stop.MustRecover || len(stop.Keys)+len(stop.Hashes) > 0) {
			stops = append(stops, stop)
		}
	}
	return stops, missing
}

func (d difference) isForgottenLoad() bool {
	return d.remedy == order.ChargePayer && d.cause == forgotten && d.proved && isLoad(d.Purpose)
}

// pursesIn takes each account from the first of some joined pages to cover it.
func pursesIn(pages []filedPage) (purses []certificate.PurseKeys) {
	var end uint64
	for _, page := range pages {
		for _, purse := range page.Purses {
			if uint64(purse.Home) >= end {
				purses = append(purses, purse)
			}
		}
		end = page.Covers.End
	}
	return purses
}

// WithStops adds stops to the first of some reconciliations, so that no stolen key outlasts
// a credit, and to as many new ones before it as they need.
func WithStops(orders []order.Reconcile, stops []order.Stop, reason string) (all []order.Reconcile) {
	for part := range slices.Chunk(stops, order.MaxStops) {
		all = append(all, order.Reconcile{Stops: part, Reason: reason})
	}
	if len(all) == 0 || len(orders) == 0 {
		return append(all, orders...)
	}
	all[len(all)-1].Exports = orders[0].Exports
	return append(all, orders[1:]...)
}

// stop works out the lines of one stop.
func (d *deep) stop(r *ruling, stop order.Stop) {
	d.stops[ledger.StoppedAccount{Account: stop.Account, Peer: stop.Peer}] = r.Generation
	a := d.account(stop.Account)
	if a == nil || a.purse != nil || stop.Account == charter.Treasury || stop.PassesBy(a.row.Downtime) {
		return
	}
	a.passBriefings()
	taken := slices.DeleteFunc(slices.Clone(a.keys), func(key charter.Key) bool { return !stop.Revokes(key) })
	leavesNone := len(taken) == len(a.keys)
	for _, key := range taken {
		if !leavesNone {
			a.revoke(key)
			d.note(r, stop.Account, ledger.KeyRevoked, key.String())
		}
	}
	mustRecover := leavesNone || stop.MustRecover
	a.mustRecover = a.mustRecover || mustRecover
	if !stop.Frozen && !mustRecover {
		return
	}
	d.last[order.Subject{Kind: order.KindFreeze, Number: uint64(stop.Account)}] = r.Digest()
	if !a.frozen {
		d.note(r, stop.Account, ledger.Frozen, ledger.StopMemo)
	}
	a.frozen = true
}
