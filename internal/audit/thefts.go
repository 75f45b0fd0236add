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
}

// add takes those of a page from some home account on.
func (t *thefts) add(page *certificate.Confirmation, from uint64) {
	t.provisional = t.provisional || page.Provisional
	for _, theft := range page.Thefts {
		if uint64(theft.Home) >= from {
			t.list = append(t.list, theft)
		}
	}
}

// amend completes a region's differences, so that each purse loses nothing by what a thief spent, and gains nothing.
func (t *thefts) amend(found []difference, home charter.RegionID) []difference {
	spared := spareSpending(found)
	began := t.began()
	for _, theft := range t.list {
		owed := theft.Spent - theft.Booked
		if theft.KeysKnown {
			owed -= spared[theft.Purse]
		}
		d := difference{remedy: order.RepayPurse, cause: forged, proved: !theft.Doubtful && theft.Funded <= began}
		if t.provisional { // He may have begun at a purse that is not listed yet.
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
