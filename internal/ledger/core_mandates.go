package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A mandate lets one local payee collect up to a cap from a member, once in each period. It is known by its payer,
// payee and name. It is live from an [order.GiveMandate] until an [order.EndMandate], or until the key that gave
// it is revoked. So a recovery ends them all, and whatever keeps a thief's key out after a restore keeps his mandates out.
// That key is the first of the order's signers that may spend and is not confined. No other may give any of these orders.
//
// In each list, the first line that fits gives the answer. Expired and Superseded come before all, as for any order.
//
// GiveMandate may name the version of order.Setting{KindGiveMandate, payer}, which all her mandates share:
//
//	the payer is the treasury, or a purse           NotForTreasury, NotForVisitors
//	she is frozen, or closed                        AccountFrozen, AccountClosed
//	the payee does not exist or is she; is closed   UnknownPayee; PayeeClosed
//	the payee is a purse                            NotForVisitors
//	it is a new one, and she has no room            TooManyMandates
//
// She keeps MaxMandates, live or ended. An ended one makes room, and is forgotten if every period that it has collected
// is over. Otherwise it only leaves her list, and its row stays in case it is given again. Below level 5 it then makes no room.
// To give a mandate again changes its cap, interval and key, and keeps what it has collected.
//
// EndMandate names no version, works in a frozen or closed account, and passes a fence. With no such live mandate it
// is NoMandate. Either way, it changes the version, as a GiveMandate that is accepted does.
//
// Collect is the payee's order, and may be a treasurer's:
//
//	the payee is a purse, frozen, or closed         NotForVisitors, AccountFrozen, PayeeClosed
//	its period is not the one that holds now        WrongPeriod
//
// Then each row in turn:
//
//	that mandate has collected that period          AlreadyCollected, even if it has since ended (unless it has made room)
//	there is no such live mandate                   NoMandate
//	the mandate has another interval                WrongPeriod
//	the amount is over the cap                      OverMandate
//	the payer is closed, or frozen                  AccountClosed, AccountFrozen
//	she is short, or it is over her daily limit     InsufficientFunds, OverDailyLimit
//
// A row that is taken posts Collected to her and Received to the payee, under the payee's order id, and counts against her limit.
// One that is not leaves the period open, and is never tried again by the ledger. If any was taken the order is Accepted, and
// its receipt's Number counts them. Otherwise it has its first row's refusal. A refund does not open the period again.
//
// No period is ever collected twice, whatever the clock does. A mandate remembers KeptCollections of them. A period that ends no later
// than one which it has forgotten, or one of a mandate that made room before it was first given, is AlreadyCollected too.
// Only a clock that has gone back can bring that about.

func (l *Ledger) giveMandate(signed *order.Signed, give order.GiveMandate) Refusal {
	payer := l.accounts.get(signed.Account)
	if refusal := l.mayGiveMandate(payer, give.Payee); refusal != Accepted {
		return refusal
	}
	m, known := l.view.Mandate(payer.ID, give.Payee, give.Name)
	forgotten, room := l.listMandate(payer.ID, mandateName{give.Payee, give.Name})
	if !room {
		return TooManyMandates
	}
	if !known {
		m = Mandate{Payer: payer.ID, Payee: give.Payee, Name: give.Name, forgotten: forgotten}
	}
	signers := signed.Keys()
	m.giver = signers[slices.IndexFunc(signers, payer.manages)]
	m.Cap, m.Every, m.Given, m.Ended = give.Cap, give.Every, l.now, false
	l.putMandate(&m)
	return Accepted
}

func (l *Ledger) mayGiveMandate(payer *Account, payee charter.AccountID) Refusal {
	switch {
	case payer.ID == charter.Treasury:
		return NotForTreasury // One treasurer could get round the second's approval.
	case payer.Visitor():
		return NotForVisitors
	case payer.Frozen:
		return AccountFrozen
	case payer.Closed:
		return AccountClosed
	case payee == payer.ID:
		return UnknownPayee
	}
	if refusal := l.mayBePaid(payee); refusal != Accepted {
		return refusal
	}
	if l.accounts.get(payee).Visitor() {
		return NotForVisitors
	}
	return Accepted
}

// listMandate sees that one is in the payer's list, if there is room or it can make some. It returns the list's forgotten.
func (l *Ledger) listMandate(payer charter.AccountID, name mandateName) (forgotten charter.Time, room bool) {
	given := l.view.mandateList(payer)
	if slices.Contains(given.names, name) {
		return given.forgotten, true
	}
	if len(given.names) == MaxMandates {
		kept := l.view.Mandates(payer)
		spare := slices.IndexFunc(kept, func(m Mandate) bool { return m.Ended && m.collectedUntil() <= l.now })
		if spare >= 0 {
			given.forgotten = max(given.forgotten, kept[spare].collectedUntil())
			l.books.Delete(mandateTable, kept[spare].key())
		} else if l.Level() >= charter.GateEndedMandatesMakeRoom {
			spare = slices.IndexFunc(kept, func(m Mandate) bool { return m.Ended })
		}
		if spare < 0 {
			return 0, false
		}
		given.names = slices.Delete(given.names, spare, spare+1)
	}
	given.names = append(given.names, name)
	l.put(mandateListTable, key(uint64(payer)), &given)
	return given.forgotten, true
}

func (l *Ledger) endMandate(payer charter.AccountID, end order.EndMandate) Refusal {
	m, live := l.view.liveMandate(payer, end)
	if !live {
		return NoMandate
	}
	m.Ended = true
	l.putMandate(&m)
	return Accepted
}

func (v View) liveMandate(payer charter.AccountID, end order.EndMandate) (m Mandate, live bool) {
	m, found := v.Mandate(payer, end.Payee, end.Name)
	return m, found && !m.Ended
}
