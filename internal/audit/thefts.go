package audit

import (
	"cmp"
	"math"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// thefts are what one region's books show of a thief's spending at another's purses.
type thefts struct {
	list        []certificate.Theft
	provisional bool
	unread      []charter.AccountID // long purses that are left for the next confirmation
}

// add takes those of a page from some home account on.
func (t *thefts) add(page *certificate.Confirmation, from uint64, stretches map[charter.AccountID][]*certificate.Confirmation) {
	t.provisional = t.provisional || page.Provisional
	for _, theft := range page.Thefts {
		switch {
		case uint64(theft.Home) < from:
		case theft.Unread:
			t.addLong(theft, stretches[theft.Home])
		default:
			t.list = append(t.list, theft)
		}
	}
}

// addLong adds up a long purse's stretches, if all are there and nothing was amended or learnt of its keys between them.
func (t *thefts) addLong(theft certificate.Theft, stretches []*certificate.Confirmation) {
	next := uint64(1)
	for _, stretch := range stretches {
		part := stretch.Thefts[0]
		if stretch.Line != next || part.Amends != theft.Amends || part.KeysKnown != theft.KeysKnown {
			break
		}
		if stretch.Provisional { // One of its payments may yet come back.
			t.provisional = true
			return
		}
		theft.Spent = min(theft.Spent+part.Spent, charter.MaxAmount)
		theft.Booked = min(theft.Booked+part.Booked, charter.MaxAmount)
		theft.Began = cmp.Or(theft.Began, part.Began)
		next = stretch.NextLine
	}
	if next == 0 {
		t.list = append(t.list, theft)
	} else {
		t.unread = append(t.unread, theft.Purse)
	}
}

// amend completes a region's differences, so that each purse loses nothing by what a thief spent, and gains nothing.
func (t *thefts) amend(found []difference, home charter.RegionID) []difference {
	refunded := refundedForgeries(found)
	t.limitSparing(found, refunded)
	spared := spareSpending(found)
	began := t.began()
	allListed := !t.provisional && len(t.unread) == 0
	for _, theft := range t.list {
		if theft.Unread && refunded[theft.Purse] { // Only once that is corrected do its stretches leave out his refunds of it.
			t.unread = append(t.unread, theft.Purse)
			continue
		}
		owed := theft.Spent - theft.Booked
		if theft.KeysKnown || theft.Unread {
			owed -= spared[theft.Purse]
		}
		if !theft.KeysKnown { // The spending may all be the owner's.
			owed = min(owed, 0)
		}
		d := difference{remedy: order.RepayPurse, cause: forged, proved: !theft.Doubtful && theft.Funded <= began}
		if !allListed { // He may have begun at a purse that is not listed yet.
			d.proved = false
		}
		if owed < 0 {
			d.remedy = order.ChargePurse
			d.proved = true
		}
		d.Index = theft.Amends
		d.Payee = theft.Purse
		d.PayeeHome = charter.Address{Region: home, Account: theft.Home}
		d.Amount = min(max(owed, -owed), charter.MaxAmount)
		if owed != 0 {
			found = append(found, d)
		}
	}
	return found
}

// limitSparing spares a long purse no more of its forgeries than its stretches show as spent. The rest is taken
// back by name, since a charge to the purse itself would not allow for a refund made while the trustees sign.
func (t *thefts) limitSparing(found []difference, refunded map[charter.AccountID]bool) {
	spent := map[charter.AccountID]charter.Amount{}
	for _, theft := range t.list {
		if theft.Unread && !refunded[theft.Purse] {
			spent[theft.Purse] = max(theft.Spent-theft.Booked, 0)
		}
	}
	for i, d := range found {
		if most, summed := spent[d.Purse]; summed {
			found[i].SpentSince = min(d.SpentSince, most)
		}
	}
}

// refundedForgeries returns the purses that have given back some of a forged payment.
func refundedForgeries(found []difference) map[charter.AccountID]bool {
	purses := map[charter.AccountID]bool{}
	for _, d := range found {
		if d.remedy == order.UndoCredit && d.Refunded > 0 {
			purses[d.Purse] = true
		}
	}
	return purses
}

// began returns when he first spent of any of these purses. No more than they then held is repaid unasked.
func (t *thefts) began() charter.Time {
	first := charter.Time(math.MaxInt64)
	for _, theft := range t.list {
		if theft.Began != 0 {
			first = min(first, theft.Began)
		}
	}
	return first
}

// doubtRobbedPurses leaves to the trustees each forgotten payment by a purse whose home has since been cured of
// stolen keys. The thief may have made it, of forged money, and the books that could have shown that are lost.
func doubtRobbedPurses(known *charter.Charter, source, destination charter.RegionID, outward []difference) {
	robbedBelow := map[charter.RegionID]uint64{} // by home, as indexes of these exports
	for c := range known.History() {
		before := c.At(max(c.Number, 1) - 1)
		if before.Region(source) == nil || before.Region(destination) == nil {
			continue
		}
		for _, was := range before.Regions {
			if is := c.Region(was.ID); is.Generation != was.Generation && is.Epoch != was.Epoch {
				robbedBelow[was.ID] = certificate.Floor(before.Region(source).Generation + before.Region(destination).Generation + 1)
			}
		}
	}
	for i, d := range outward {
		if d.remedy == order.ChargePayer && d.Purpose != certificate.Homecoming && d.Index < robbedBelow[d.Home.Region] {
			outward[i].proved = false
		}
	}
}

// spareSpending counts what a thief may have spent of each purse as forged money first. A payment can have
// spent only what came before it. It returns how much of his spending, refunds included, that accounts for.
func spareSpending(found []difference) (spared map[charter.AccountID]charter.Amount) {
	var forgeries []*difference
	for i := range found {
		if found[i].remedy.UndoesForgery() && found[i].Purse != 0 {
			forgeries = append(forgeries, &found[i])
		}
	}
	slices.SortStableFunc(forgeries, func(a, b *difference) int { return cmp.Compare(a.SpentSince, b.SpentSince) })
	counted := map[charter.AccountID]charter.Amount{}
	spared = map[charter.AccountID]charter.Amount{}
	for _, d := range forgeries {
		if d.remedy == order.UndoRefund && d.ByThief > 0 {
			d.spent = d.Amount
			continue
		}
		d.spent = max(min(d.Amount-d.Refunded, d.SpentSince-counted[d.Purse]), 0)
		counted[d.Purse] += d.spent
		spared[d.Purse] = min(spared[d.Purse]+d.spent+d.ByThief, charter.MaxAmount)
	}
	return spared
}
