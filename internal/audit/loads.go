package audit

import (
	"maps"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// A restored region may have forgotten a load that its purse then spent. The load goes back to
// its payer as stranded, and the corrections leave the purse in debt. Nothing that home signed
// shows the debt, so only the trustees can have home pay it, and only out of such a load.
// So it is too if the purse itself went home before a correction could take what it had spent.
// A region that has lost no history leaves such a debt when it makes a refund void.

// A markedExport is one history's export at an index.
type markedExport struct{ index, mark uint64 }

// strandedLoads are those of one home that a restored holder of purses has not credited.
type strandedLoads struct {
	spent  []difference // what their purses owe, of those that came back
	payers map[charter.AccountID]bool
	// atRisk are those, and the accounts whose purses have sent something home.
	atRisk map[charter.AccountID]bool
	// awaited is set if a purse owes more than that, and some money of its own is still on its way back.
	awaited bool
}

// spentLoads finds how much of home's loads that came back is owed by their purses.
func spentLoads(known *charter.Charter, home, holder confirmed) (found strandedLoads, missing []Missing) {
	owed := map[charter.AccountID]charter.Amount{}
	for _, purse := range pursesIn(holder.imports) {
		if purse.Owes > 0 && purse.Home != charter.Treasury {
			owed[purse.Home] = purse.Owes
		}
	}
	if holder.past.forgotBelow == 0 && home.past.forgotBelow == 0 {
		return found, nil
	}
	if holder.past.forgotBelow == 0 && len(owed) > 0 {
		var voids map[charter.AccountID]charter.Amount
		if voids, missing = voidsUnmet(known, home, holder); len(missing) > 0 {
			return found, missing
		}
		for account := range owed {
			owed[account] = min(owed[account], voids[account])
		}
	}
	found.payers = map[charter.AccountID]bool{}
	var returned, returning []certificate.Entry
	charged := map[markedExport]charter.Amount{}
	both := pair(known, home, holder)
	for sent, credited := range both.all {
		load := sent
		if load == nil {
			load = credited
		}
		if !isLoad(load.Purpose) {
			continue
		}
		stranded := credited == nil && sent.State != certificate.Paid && load.Index < holder.past.forgotBelow
		if stranded {
			found.payers[load.Payer] = true
		}
		if _, owes := owed[load.Payer]; !owes {
			continue
		}
		charged[markedExport{load.Index, load.Mark}] = load.Amount
		switch {
		case credited != nil:
		case sent.State == certificate.Paid: // The purse has yet to be credited with this.
			owed[load.Payer] = max(owed[load.Payer]-load.Amount, 0)
		case stranded && sent.State == certificate.Returned:
			returned = append(returned, *load)
		case stranded:
			returning = append(returning, *load)
		}
	}
	found.atRisk = maps.Clone(found.payers)
	slices.Reverse(returned)
	for _, came := range homewardIn(home.exports) {
		found.atRisk[came.Home] = true
		returned = append(returned, asOneLoad(came))
	}
	for _, coming := range homewardIn(holder.imports) {
		found.atRisk[coming.Home] = true
		returning = append(returning, asOneLoad(coming))
	}
	for _, load := range returned {
		part := nextPart(load, charged)
		part.Amount = min(part.Amount, owed[load.Payer])
		if part.Amount > 0 {
			owed[load.Payer] -= part.Amount
			found.spent = append(found.spent, difference{Entry: part, remedy: order.ChargeLoad, cause: forgotten})
		}
	}
	found.awaited = slices.ContainsFunc(returning, func(load certificate.Entry) bool { return owed[load.Payer] > 0 })
	return found, both.missing()
}

// voidsUnmet sums the void refunds of each of home's purses, less what it has been credited out of its
// homecomings. If its region has lost no history, that is the most that can be charged for it, or credited to it.
func voidsUnmet(known *charter.Charter, home, holder confirmed) (map[charter.AccountID]charter.Amount, []Missing) {
	unmet := map[charter.AccountID]charter.Amount{}
	both := pair(known, home, holder)
	for _, credited := range both.all {
		switch {
		case credited == nil:
		case isOfHomecomings(*credited):
			unmet[credited.Payer] -= credited.Amount
		case credited.Purpose == certificate.Refund && credited.Refunded != 0 && credited.PayeeHome.Region == holder.imports[0].Peer:
			unmet[credited.PayeeHome.Account] += credited.Amount
		}
	}
	maps.DeleteFunc(unmet, func(_ charter.AccountID, sum charter.Amount) bool { return sum <= 0 })
	return unmet, both.missing()
}

// admitChargesForVoids lets a region that has lost no history credit what home has charged for a purse's void refunds.
func admitChargesForVoids(known *charter.Charter, found []difference, home, holder confirmed) (missing []Missing) {
	var unmet map[charter.AccountID]charter.Amount
	for i, d := range found {
		if d.remedy != order.CreditPayee || d.cause != neither || !isOfHomecomings(d.Entry) {
			continue
		}
		if unmet == nil {
			unmet, missing = voidsUnmet(known, home, holder)
		}
		if d.Amount <= unmet[d.Payer] {
			unmet[d.Payer] -= d.Amount
			found[i].cause = forgotten
		}
	}
	return missing
}

func isOfHomecomings(e certificate.Entry) bool {
	return e.Purpose == certificate.Purse && e.Index == homewardIndex(e.Payer)
}

// homewardIn takes each account from the first of some joined pages to cover it.
func homewardIn(pages []filedPage) (sums []certificate.Homeward) {
	var end uint64
	for _, page := range pages {
		for _, sum := range page.Homeward {
			if uint64(sum.Home) >= end {
				sums = append(sums, sum)
			}
		}
		end = page.Covers.End
	}
	return sums
}

// asOneLoad treats all that a purse has sent home as a load that came back. Its index counts
// down from the end of the first generation, where no stream of true exports has been.
func asOneLoad(sum certificate.Homeward) certificate.Entry {
	return certificate.Entry{Index: homewardIndex(sum.Home), Payer: sum.Home, Amount: sum.Amount, Purpose: certificate.Purse}
}

func homewardIndex(home charter.AccountID) uint64 { return certificate.Floor(1) - uint64(home) }

// ChargesHomecomings reports whether one of a plan's SpentLoads is out of what a purse sent home, and of no one load.
func ChargesHomecomings(c order.ExportCorrection) bool { return c.Index == homewardIndex(c.Payer) }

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
		if len(theirs.Missing)+len(theirs.Corrections)+len(theirs.Unchecked) == 0 {
			continue
		}
		for _, c := range p.SpentLoads {
			if c.Peer == holder && len(theirs.Unchecked) > 0 {
				p.Withheld = append(p.Withheld, c)
			}
		}
		for _, lost := range theirs.Unchecked {
			if !slices.ContainsFunc(p.Unchecked, func(said Unchecked) bool { return said.From == lost.From && said.Of == lost.Of }) {
				p.Unchecked = append(p.Unchecked, lost)
			}
		}
		p.SpentLoads = slices.DeleteFunc(p.SpentLoads, func(c order.ExportCorrection) bool { return c.Peer == holder })
		p.Missing = append(p.Missing, theirs.Missing...)
		if len(theirs.Corrections) > 0 && !slices.Contains(p.Others, holder) {
			p.Others = append(p.Others, holder)
		}
	}
}

// loadsWith are the stranded loads of the purses that a peer holds, and of the peer's purses here.
type loadsWith struct {
	peer        charter.RegionID
	there, here strandedLoads
}

// noteUnsettled names each peer with which a stranded load may yet have to meet a purse's debt.
func (p *Plan) noteUnsettled(known *charter.Charter, region charter.RegionID, held *Confirmations) {
	for _, loads := range p.loads {
		unsettled := loads.there.awaited || loads.here.awaited || len(loads.here.spent) > 0 || p.chargesPurseOf(loads.peer, loads.here.atRisk)
		if !unsettled && len(loads.there.atRisk) > 0 {
			theirs := compareBooks(known, loads.peer, held)
			unsettled = len(theirs.Missing) > 0 && len(loads.there.payers) > 0 || theirs.chargesPurseOf(region, loads.there.atRisk)
		}
		if unsettled {
			p.Unsettled = append(p.Unsettled, loads.peer)
		}
	}
}

// chargesPurseOf reports whether the plan could leave the purse of one of a home's accounts in debt.
func (p *Plan) chargesPurseOf(home charter.RegionID, accounts map[charter.AccountID]bool) bool {
	for _, c := range slices.Concat(p.Corrections, p.Unproved) {
		if c.Remedy != order.ChargePayer && c.Remedy != order.ChargePayee && c.Remedy != order.VoidRefund {
			continue
		}
		var owner charter.Address
		if c.Remedy != order.ChargePayer {
			owner = c.PayeeHome
		}
		ledger.PartyTo(c, func(of charter.Address, _ charter.Anchor) charter.AccountID {
			owner = of
			return charter.Treasury
		})
		if owner.Region == home && accounts[owner.Account] {
			return true
		}
	}
	return false
}
