package judge

import (
	"maps"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// reconciled demands that no balance is corrected under an id that the trustees did not
// sign, and that each line under one of theirs is one that their order calls for.
func (j *judge) reconciled(b *books) {
	byHand := map[order.ID]map[order.Correction]int{}
	for _, a := range b.accounts {
		for _, l := range a.lines {
			signed := j.reconciliations[l.Order]
			if signed == nil {
				if l.Kind == client.KindCorrected && l.Order != (order.ID{}) { // A debt is repaid under no id.
					j.broke(of(promise.History, promise.Trustees), "%s was corrected by no order of the trustees: %+v", j.name(a.Address), l.Line)
				}
				continue
			}
			reconcile := signed.Body.(order.Reconcile)
			called := signed.Region == b.Region && callsFor(reconcile, l)
			j.demand(promise.History, called, "a line of %s bears the id of a reconciliation that does not call for it: %+v", j.name(a.Address), l.Line)
			if l.Kind == client.KindCorrected && l.Memo == reconcile.Reason {
				if byHand[l.Order] == nil {
					byHand[l.Order] = map[order.Correction]int{}
				}
				byHand[l.Order][order.Correction{Account: a.Address.Account, Amount: l.Amount}]++
			}
		}
	}
	for id, booked := range byHand {
		wanted := map[order.Correction]int{}
		for _, correction := range j.reconciliations[id].Body.(order.Reconcile).Corrections {
			wanted[correction]++
		}
		j.demand(promise.Corrections, maps.Equal(booked, wanted), "reconciliation %v calls for %v, and booked %v", id, wanted, booked)
	}
}

// callsFor leaves the sums of corrected exports to [judge.corrections].
func callsFor(reconcile order.Reconcile, l *line) bool {
	switch l.Kind {
	case client.KindCorrected:
		return len(reconcile.Exports)+len(reconcile.Corrections) > 0
	case "key_revoked", "frozen":
		return slices.ContainsFunc(reconcile.Stops, func(stop order.Stop) bool {
			return stop.Account == l.account.Address.Account && (l.Kind == "frozen" || mayRevoke(stop, l.Memo))
		})
	}
	return false
}

func mayRevoke(stop order.Stop, key string) bool {
	var revoked charter.Key
	return revoked.UnmarshalText([]byte(key)) == nil && stop.Revokes(revoked)
}

// spentOfLoad returns what the trustees charged for a load that came back, or zero.
func (j *judge) spentOfLoad(e *export) (spent charter.Amount) {
	if len(e.returns) == 0 {
		return 0
	}
	for _, signed := range j.reconciliations {
		for _, c := range signed.Body.(order.Reconcile).Exports {
			if c.Remedy == order.ChargeLoad && e.id == (client.ExportID{Source: signed.Region, Destination: c.Peer, Index: c.Index}) {
				spent = max(spent, c.Amount)
			}
		}
	}
	return spent
}

// chargedAtHome is for an export that no member made. It returns what the trustees charged under that id to a member
// whose purse had gone home. That is zero if her purse never sent so much, or if another member's account was corrected.
func (j *judge) chargedAtHome(e *export) charter.Amount {
	for _, signed := range j.reconciliations {
		for _, c := range signed.Body.(order.Reconcile).Exports {
			if c.Remedy != order.ChargeLoad || e.id != (client.ExportID{Source: signed.Region, Destination: c.Peer, Index: c.Index}) {
				continue
			}
			member := charter.Address{Region: signed.Region, Account: c.Payer}
			var sentHome charter.Amount
			for _, l := range e.corrected {
				switch a := l.account; {
				case a.Address == member:
					sentHome = a.movedInFrom(c.Peer)
				case a.Address.Account != charter.Treasury && (!a.isPurse || a.home != member):
					return 0
				}
			}
			if c.Amount <= sentHome {
				return c.Amount
			}
		}
	}
	return 0
}

func (a *account) movedInFrom(region charter.RegionID) (sum charter.Amount) {
	for _, l := range a.lines {
		if l.Kind == client.KindMovedIn && l.other.Region == region {
			sum += l.Amount
		}
	}
	return sum
}
