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
// correction that the region's own signature bears out.
func stopsBetween(peer charter.RegionID, ours, theirs confirmed, found []difference) (stops []order.Stop) {
	own := map[charter.AccountID]certificate.PurseKeys{}
	for _, purse := range pursesIn(ours.exports) {
		own[purse.Home] = purse
	}
	forgottenPurses := map[charter.AccountID]bool{}
	for _, d := range found {
		if d.isForgottenLoad() {
			forgottenPurses[d.Payer] = true
		}
	}
	for _, told := range pursesIn(theirs.imports) {
		stop := order.Stop{Peer: peer, Account: told.Home, Keys: told.Keys, Frozen: told.Frozen, MustRecover: told.Incomplete}
		now, listed := own[told.Home]
		if listed {
			stop.Keys = slices.DeleteFunc(slices.Clone(told.Keys), func(key charter.Key) bool { return !slices.Contains(now.Keys, key) })
			stop.Frozen = told.Frozen && !now.Frozen
		}
		if (listed || forgottenPurses[told.Home]) && (stop.Frozen || stop.MustRecover || len(stop.Keys) > 0) {
			stops = append(stops, stop)
		}
	}
	return stops
}

// stopsByLoads spares only the keys that the region itself listed, in the last forgotten load of each
// account and generation. The books had any older key before that load, and no key is given twice, so it was revoked.
func stopsByLoads(known *charter.Charter, region, peer charter.RegionID, found []difference) (stops []order.Stop) {
	type load struct {
		payer      charter.AccountID
		generation uint32
	}
	seen := map[load]bool{}
	for _, d := range slices.Backward(found) {
		this := load{d.Payer, certificate.GenerationOf(d.Index)}
		if !d.isForgottenLoad() || len(d.keys) == 0 || d.Payer == charter.Treasury || seen[this] {
			continue
		}
		seen[this] = true
		stops = append(stops, order.Stop{
			Peer: peer, Account: d.Payer, Keys: d.keys,
			GivenBefore: ownGeneration(known, region, peer, this.generation) + 1, OpenedBefore: d.openedBefore,
		})
	}
	return stops
}

func (d difference) isForgottenLoad() bool {
	return d.remedy == order.ChargePayer && d.cause == forgotten && d.proved && isLoad(d.Purpose)
}

// ownGeneration returns a region's part of a generation of its streams with a peer.
func ownGeneration(known *charter.Charter, region, peer charter.RegionID, ofPair uint32) (own uint32) {
	for c := range known.History() {
		ours, theirs := c.Region(region), c.Region(peer)
		if ours != nil && theirs != nil && ours.Generation+theirs.Generation <= ofPair {
			own = max(own, ours.Generation)
		}
	}
	return own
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
	a := d.account(stop.Account)
	if a == nil || a.purse != nil || stop.Account == charter.Treasury || stop.PassesBy(a.row.Downtime) {
		return
	}
	if stop.GivenBefore == 0 {
		d.stops[ledger.StoppedAccount{Account: stop.Account, Peer: stop.Peer}] = r.Generation
	}
	a.passBriefings()
	taken := slices.DeleteFunc(slices.Clone(a.keys), func(key charter.Key) bool {
		return !stop.Revokes(key, d.givenIn[heldKey{stop.Account, key}])
	})
	leavesNone := len(taken) == len(a.keys)
	for _, key := range taken {
		if !leavesNone {
			d.revoke(a, key)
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
