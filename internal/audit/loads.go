package audit

import (
	"maps"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A restored region may have forgotten a load that its purse then spent. The load goes back to
// its payer as stranded, and the corrections leave the purse in debt. Nothing that home signed
// shows the debt, so only the trustees can have home pay it, and only out of such a load.

// A markedExport is one history's export at an index.
type markedExport struct{ index, mark uint64 }

// spentLoads finds how much of home's loads that came back is owed by their purses.
func spentLoads(known *charter.Charter, home, holder confirmed) (found []difference, missing []Missing) {
	owed := map[charter.AccountID]charter.Amount{}
	for _, purse := range pursesIn(holder.imports) {
		if purse.Owes > 0 && purse.Home != charter.Treasury {
			owed[purse.Home] = purse.Owes
		}
	}
	if len(owed) == 0 {
		return nil, nil
	}
	var returned []certificate.Entry
	charged := map[markedExport]charter.Amount{}
	both := pair(known, home, holder)
	for sent, credited := range both.all {
		load := sent
		if load == nil {
			load = credited
		}
		if _, owes := owed[load.Payer]; !owes || !isLoad(load.Purpose) {
			continue
		}
		charged[markedExport{load.Index, load.Mark}] = load.Amount
		switch {
		case credited != nil:
		case sent.State == certificate.Paid: // The purse has yet to be credited with this.
			owed[load.Payer] = max(owed[load.Payer]-load.Amount, 0)
		case sent.State == certificate.Returned && load.Index < holder.past.forgotBelow:
			returned = append(returned, *load)
		}
	}
	for _, load := range slices.Backward(returned) {
		part := nextPart(load, charged)
		part.Amount = min(part.Amount, owed[load.Payer])
		if part.Amount > 0 {
			owed[load.Payer] -= part.Amount
			found = append(found, difference{Entry: part, remedy: order.ChargeLoad, cause: forgotten})
		}
	}
	return found, both.missing()
}

// nextPart returns what has not been charged of a load. Each part has a mark of its own, so that
// it is booked once at each end, and no answer about the whole load mistakes the part for it.
func nextPart(load certificate.Entry, charged map[markedExport]charter.Amount) certificate.Entry {
	for {
		load.Mark++
		amount, taken := charged[markedExport{load.Index, load.Mark}]
		if !taken {
			return load
		}
		load.Amount = max(load.Amount-amount, 0)
	}
}

// awaitFinalDebts holds back the spent loads of each peer that has more to correct. A
// purse may be in debt only because what a third region paid it has yet to be credited.
func (p *Plan) awaitFinalDebts(known *charter.Charter, held *Confirmations) {
	holders := map[charter.RegionID]bool{}
	for _, c := range p.SpentLoads {
		holders[c.Peer] = true
	}
	for _, holder := range slices.Sorted(maps.Keys(holders)) {
		theirs := compareBooks(known, holder, held)
		if len(theirs.Missing)+len(theirs.Corrections) == 0 {
			continue
		}
		p.SpentLoads = slices.DeleteFunc(p.SpentLoads, func(c order.ExportCorrection) bool { return c.Peer == holder })
		p.Missing = append(p.Missing, theirs.Missing...)
		if len(theirs.Corrections) > 0 && !slices.Contains(p.Others, holder) {
			p.Others = append(p.Others, holder)
		}
	}
}
