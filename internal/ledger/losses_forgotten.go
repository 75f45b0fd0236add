package ledger

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A restore forgets the numbers given out since its backup, and other regions' payments
// name their payees only by number. The treasury takes in what corrections bring for such
// a number. But a purse's own exports, and the outcomes of payments to it, give both its
// number and its home. Once one of them is corrected, all that was paid to that number is the
// purse's, whichever region paid it, and in whatever order the regions confirm.

// ReclaimedMemo is on the lines that give a purse what was paid to its forgotten number.
const ReclaimedMemo = "paid to this purse under a number that a restore forgot"

// A ForgottenNumber is what corrections have shown of a number that names no account.
type ForgottenNumber struct {
	// Purse is the account that the number's purse has now, or the treasury if none is known.
	Purse charter.AccountID
	// Held is what corrections have credited to the number, less what they have charged.
	Held charter.Amount
}

func (f *ForgottenNumber) code(c *coder) {
	number(c, &f.Purse)
	number(c, &f.Held)
}

func (v View) forgotten(account charter.AccountID) (f ForgottenNumber) {
	v.get(forgottenTable, key(uint64(account)), &f)
	return f
}

// SpentByForgotten returns what the treasury has borne for each number that was charged more than it was credited.
func (v View) SpentByForgotten() map[charter.AccountID]charter.Amount {
	spent := map[charter.AccountID]charter.Amount{}
	for key, number := range keyedRows[ForgottenNumber](v, forgottenTable, 1) {
		if number.Held < 0 {
			spent[narrow[charter.AccountID](key[0])] = -number.Held
		}
	}
	return spent
}

// Successor returns the purse that a forgotten number has proved to be, and any other number as it is.
//
// It is kept out of line so that payeeOf, which every import calls twice, is inlined.
//
//go:noinline
func (v View) Successor(account charter.AccountID) charter.AccountID {
	if purse := v.forgotten(account).Purse; purse != charter.Treasury {
		return purse
	}
	return account
}

func (l *Ledger) holdFor(account charter.AccountID, change charter.Amount) {
	f := l.view.forgotten(account)
	f.Held = max(-charter.MaxAmount, min(f.Held+change, charter.MaxAmount))
	l.put(forgottenTable, key(uint64(account)), &f)
}

// passStranger returns the treasury in place of an account that only has the number which a correction
// names. A region that goes back with no fence gives its numbers out again, but it has by then been
// off for longer than the history that it forgot ever was.
func (l *Ledger) passStranger(party charter.AccountID, c order.ExportCorrection) charter.AccountID {
	if !MayNameStranger(c, party) || !l.Exists(party) || l.accounts.get(party).Downtime < c.OpenedBefore {
		return party
	}
	if c.Remedy == order.CreditPayee {
		l.holdFor(party, c.Due())
	} else {
		l.holdFor(party, -c.Due())
	}
	return charter.Treasury
}

// MayNameStranger reports whether a correction finds its party by number alone, and says by when that was opened.
func MayNameStranger(c order.ExportCorrection, party charter.AccountID) bool {
	byHome := func(charter.Address, charter.Anchor) charter.AccountID { return charter.Treasury }
	return c.OpenedBefore != 0 && party != charter.Treasury && PartyTo(c, byHome) == party
}

// numberShown returns the account number, if any, that a correction may show to have been a purse's.
func numberShown(c order.ExportCorrection) (charter.AccountID, bool) {
	if c.Remedy == order.CreditPayee {
		return c.Payee, c.PayeeHome.Region != 0
	}
	return c.Payer, c.Remedy == order.ChargePayer
}

// reclaim learns from a correction that a forgotten number was a purse, and gives
// that purse what the treasury has taken in for the number.
func (l *Ledger) reclaim(id order.ID, c order.ExportCorrection) {
	number, shown := numberShown(c)
	if !shown || l.Exists(number) || l.view.Successor(number) != number {
		return
	}
	purse := PartyTo(c, l.purseFor)
	if purse == number || purse == charter.Treasury {
		return
	}
	if held := l.view.forgotten(number).Held; held > 0 {
		l.correctAccount(number, order.ChargePayee, held, id, ReclaimedMemo)
		l.correctAccount(purse, order.CreditPayee, held, id, ReclaimedMemo)
	}
	l.put(forgottenTable, key(uint64(number)), &ForgottenNumber{Purse: purse})
}

// reclaimable returns no less than reclaim can move, for these corrections.
func (l *Ledger) reclaimable(corrections []order.ExportCorrection) (total charter.Amount) {
	counted := map[charter.AccountID]bool{}
	for _, c := range corrections {
		if number, shown := numberShown(c); shown && !l.Exists(number) && !counted[number] {
			counted[number] = true
			total = min(total+max(l.view.forgotten(number).Held, 0), charter.MaxAmount+1)
		}
	}
	return total
}
