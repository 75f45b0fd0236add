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
		j.adjusted(a)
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
	adjusted := slices.ContainsFunc(reconcile.Adjustments, func(a order.Adjustment) bool { return adjusts(a, l) })
	switch l.Kind {
	case client.KindCorrected:
		return len(reconcile.Exports)+len(reconcile.Corrections) > 0 || adjusted
	case client.KindExported:
		return adjusted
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

// adjusts reports whether a line is one that an adjustment may post. It moves at most its amount, between its two parties or with the treasury.
func adjusts(a order.Adjustment, l *line) bool {
	own := charter.Address{Region: l.account.Address.Region, Account: a.Account}
	if l.Kind == client.KindExported {
		return a.Kind == order.Settle && l.account.Address == own && l.other == a.Other && -l.Amount <= a.Amount
	}
	isParty := func(at charter.Address) bool { return at == own || at == a.Other || at.Account == charter.Treasury }
	return isParty(l.account.Address) && isParty(l.other) && max(l.Amount, -l.Amount) <= max(a.Amount, -a.Amount)
}

// adjusted holds the sum of a member's lines under each order of adjustments to what the trustees signed.
// She gains and loses no more than that, and is charged less only if it leaves her nothing.
func (j *judge) adjusted(a *account) {
	if a.Address.Account == charter.Treasury {
		return // Its lines mirror the members', and [judge.supply] adds them up.
	}
	byOrder := map[*order.Signed][]*line{}
	for _, l := range a.lines {
		if signed := j.reconciliations[l.Order]; signed != nil && len(signed.Body.(order.Reconcile).Adjustments) > 0 {
			byOrder[signed] = append(byOrder[signed], l)
		}
	}
	for signed, lines := range byOrder {
		var charged, given charter.Amount
		for _, l := range lines {
			charged, given = charged+max(-l.Amount, 0), given+max(l.Amount, 0)
		}
		owes, mayGet := signedFor(a.Address, signed.Body.(order.Reconcile).Adjustments)
		emptied := slices.ContainsFunc(lines, func(l *line) bool { return l.Balance == 0 || l.Balance == l.Amount })
		j.demand(promise.Adjustments, given <= mayGet && (charged == owes || charged < owes && emptied),
			"adjustments %v charge %s %d and give it at most %d, but it was charged %d and given %d", signed.ID, j.name(a.Address), owes, mayGet, charged, given)
	}
}

// signedFor sums what some adjustments of her region charge a member, and what they may pay or lend her.
func signedFor(member charter.Address, adjustments []order.Adjustment) (owes, mayGet charter.Amount) {
	for _, a := range adjustments {
		amount := max(a.Amount, -a.Amount)
		switch {
		case a.Kind == order.Claim || a.Kind == order.Waive:
		case a.Amount > 0 && a.Account == member.Account, a.Amount < 0 && a.Kind == order.Settle && a.Other == member:
			owes, mayGet = owes+amount, mayGet+a.Advance
		case a.Account == member.Account, a.Kind == order.Settle && a.Other == member:
			mayGet += amount
		}
	}
	return owes, mayGet
}

// isAdjustment reports whether the trustees sent an export.
func (j *judge) isAdjustment(e *export) bool {
	return e != nil && len(e.debits) == 1 && j.reconciliations[e.debits[0].Order] != nil
}

// collections demands that a member pays no more of her purse's debts than has come back to her from that region.
func (j *judge) collections(a *account, exports map[client.ExportID]*export) {
	left := map[charter.RegionID]charter.Amount{}
	for _, l := range a.lines {
		switch {
		case l.Kind == client.KindMovedIn:
			left[l.other.Region] += l.Amount
		case l.Kind == client.KindReturned && l.other.Account == charter.Treasury: // a load
			left[l.Export.Destination] += l.Amount
		case l.Kind == client.KindCorrected && l.Amount > 0: // It may be a homecoming.
			if id, named := l.correctedExport(); named && !j.isAnothersPayment(id, a) {
				left[id.Source] += l.Amount
			}
		case l.Kind == client.KindExported && j.isAdjustment(exports[*l.Export]):
			if slices.ContainsFunc(exports[*l.Export].credits, func(credit *line) bool { return credit.Kind == client.KindMovedIn }) {
				left[l.other.Region] += l.Amount
				j.demand(promise.Corrections, left[l.other.Region] >= 0, "line %d takes %d more from %s than her purse sent back", l.Seq, -left[l.other.Region], j.name(a.Address))
			}
		}
	}
}

// isAnothersPayment reports whether any books show that an export came from neither a member nor a purse of hers.
func (j *judge) isAnothersPayment(id client.ExportID, member *account) bool {
	for _, b := range j.books {
		if b == nil || b.Region != id.Source {
			continue
		}
		for _, payer := range b.accounts {
			if slices.ContainsFunc(payer.lines, func(l *line) bool { return l.Kind == client.KindExported && *l.Export == id }) {
				return payer.Address != member.Address && payer.home != member.Address
			}
		}
	}
	return false
}
