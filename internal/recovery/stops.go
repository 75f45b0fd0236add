package recovery

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// stopsBetween finds the revocations and freezes that a peer remembers, and a region's own books do not.
// The peer's word counts only for a member who has a purse there: by those books, or by a
// forgotten load or visitor change that the region's own signature bears out. A stop is unproved
// if that signature is void or lacking, or if only void keys told of what it would do.
func stopsBetween(known *charter.Charter, peer charter.RegionID, ours, theirs confirmed, found []difference) (stops, unproved []order.Stop, missing []Missing) {
	own := map[charter.AccountID]certificate.PurseKeys{}
	for _, purse := range pursesIn(ours.exports) {
		own[purse.Home] = purse
	}
	words, missing := readLostWords(known, ours.past, theirs.imports)
	for _, d := range found {
		if d.isForgottenLoad() {
			words.notePurse(d.Payer, d.openedBefore, d.proved)
		}
	}
	// A peer keeps only the last word about a purse at hand, and a thief may have spoken last. Or its volume may be lost.
	proofMayBeGone := ours.past.ForgotBelow > 0 && (ours.past.RobbedBelow > 0 || theirs.isPartial())
	for _, told := range words.addTo(pursesIn(theirs.imports)) {
		now, listed := own[told.Home]
		lost, spokenOf := words.purses[told.Home]
		if now.Stopped || !listed && !spokenOf && !proofMayBeGone {
			continue
		}
		sure := stopOf(peer, told)
		// An account is stopped only once, so even a stop that is proved takes what is doubted too.
		all := stopOf(peer, withNames(told, told.Doubted))
		all.Frozen = all.Frozen || told.DoubtedFreeze
		if listed {
			sure = narrowed(sure, told, now)
			all = narrowed(all, told, now)
		} else {
			all.OpenedBefore = lost.openedBefore
		}
		switch {
		case stopsAnything(sure) && (listed || lost.proved):
			stops = append(stops, all)
		case stopsAnything(all):
			unproved = append(unproved, all)
		}
	}
	return stops, unproved, missing
}

func stopOf(peer charter.RegionID, told certificate.PurseKeys) order.Stop {
	return order.Stop{Peer: peer, Account: told.Home, Keys: told.Keys, Hashes: told.Hashes, Frozen: told.Frozen, MustRecover: told.Incomplete}
}

// narrowed leaves out of a stop what its account has had done already, and a freeze that its books hold and have thawed.
func narrowed(stop order.Stop, told, now certificate.PurseKeys) order.Stop {
	stop.Keys = slices.DeleteFunc(slices.Clone(now.Keys), func(key charter.Key) bool { return !stop.Revokes(key) })
	stop.Hashes = nil
	thawed := told.FreezeRank != 0 && told.FreezeRank <= now.FreezeRank
	stop.Frozen = stop.Frozen && !now.Frozen && !thawed
	return stop
}

func stopsAnything(stop order.Stop) bool {
	return stop.Frozen || stop.MustRecover || len(stop.Keys)+len(stop.Hashes) > 0
}

func (d difference) isForgottenLoad() bool {
	return d.remedy == order.ChargePayer && (d.cause == forgotten || d.cause == either) && isLoad(d.Purpose)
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
