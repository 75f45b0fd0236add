package ledger

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// These rules govern a purse with no anchor, until it is retired.
//
// A recall is home's request to send a purse back. It travels in the control stream and
// loads in the other, so either may overtake. The purse must end as if neither had.
//
// Either end may lose history, so both remember that a recall was honoured. Home does not
// repeat one that has been answered, and the purse heeds none as old as the last that it honoured.

// recall refuses from now on the loads that were made before the request, or they would
// be left behind. While the way home is halted the money stays, where it can still be
// spent, until the generation that lifts the halt asks again.
func (l *Ledger) recall(from *peer, at uint64, request certificate.SendHome) {
	visitor := l.visitor(from, request.Home, charter.Anchor{})
	if visitor == nil || !visitor.Visitor() || visitor.Retired {
		return
	}
	number := min(request.Number, at)
	l.forgetHeldRecall(visitor)
	if from.hasHadItsTurn(visitor, request, number) {
		return
	}
	heardBefore := visitor.lastAsked
	visitor.lastAsked = max(heardBefore, request.Asked)
	visitor.lastRecall = min(visitor.lastRecall, number) // So that a repeat is heeded, if this has to wait.
	visitor.recalledBefore = max(visitor.recalledBefore, min(request.Before, certificate.Ceiling(at)))
	if visitor.Frozen {
		visitor.frozenRecall = max(visitor.frozenRecall, number+1)
	} else if !l.honourRecall(visitor, number, request.Before) {
		visitor.lastAsked = min(visitor.lastAsked, heardBefore) // An earlier one may have met the same halt.
	}
	l.saveAccount(visitor)
}

// hasHadItsTurn reports whether a request is an old one, repeated. Its number alone cannot
// say, since a home that was rolled back uses numbers again, and nor can its date.
func (p *Peer) hasHadItsTurn(visitor *Account, request certificate.SendHome, number uint64) bool {
	heard := request.Asked <= visitor.lastAsked || number < visitor.correctedRecall
	honoured := number < visitor.lastRecall && !p.doubts(visitor)
	if heard && (honoured || request.MayBeOld) {
		return true
	}
	// A home that has lost history may have forgotten the next trip's load. A cure puts lastRecall in doubt,
	// but that load still shows that the request is old. One of the request's own generation shows
	// nothing unless the request was heard: it was forged, or was made earlier and then forgotten.
	if number >= min(p.vouching.forgotBelow, p.vouching.robbedBelow) {
		return false
	}
	return heard && request.Before < visitor.loadedInTurn || certificate.Ceiling(request.Before)+1 < visitor.loadedInTurn
}

// honourRecall sends home all but what the loads from some index on have brought.
// It reports false if the way is halted. The caller saves the account.
func (l *Ledger) honourRecall(visitor *Account, number, before uint64) bool {
	home, refusal := l.reach(visitor.Home.Region)
	if refusal != Accepted {
		visitor.awaitRepeat()
		return false
	}
	visitor.lastRecall = number + 1
	if amount := l.beyondLaterLoads(visitor, before); amount > 0 {
		l.answerRecall(home, visitor, amount)
	} else {
		l.tell(home, certificate.NothingLeft{Home: visitor.Home.Account, Number: number, Behind: l.view.lastGoingHome(visitor)})
	}
	return true
}

// awaitRepeat counts the latest request as unheard, since a halt has kept it from its turn. Earlier ones stay heard.
func (a *Account) awaitRepeat() { a.lastAsked = max(a.lastAsked-1, 0) }

// goingHomeKey lists a pending homecoming under its purse, the last first.
func (e *Export) goingHomeKey() []byte { return key(uint64(e.Record.Payer), ^e.Index) }

// lastGoingHome returns one more than the index of a purse's last pending homecoming, or zero.
func (v View) lastGoingHome(visitor *Account) (behind uint64) {
	if last, found := first(under[pending](v, goingHomeTable, key(uint64(visitor.ID)))); found {
		return last.index + 1
	}
	return 0
}

func (l *Ledger) answerRecall(home *peer, visitor *Account, amount charter.Amount) {
	answer := homecoming(visitor, amount, order.ID{})
	answer.Record.Ref = visitor.lastRecall
	l.lock(home, asLevel1Says, answer)
}

// correctHomecoming learns from a forgotten one that its recall was honoured, and counts what came home.
func (l *Ledger) correctHomecoming(with *peer, party charter.AccountID, c order.ExportCorrection) {
	switch {
	case certificate.Purpose(c.Purpose) != certificate.Homecoming:
	case c.Remedy == order.CreditPayee:
		l.correctAnswer(with, party, c.Ref)
		l.addCameHome(with, party, c.Amount)
	case !c.Remedy.Outward():
		l.addCameHome(with, party, -c.Amount)
	case c.Remedy == order.ChargePayer && party != charter.Treasury:
		visitor := l.accounts.edit(party)
		l.forgetHeldRecall(visitor)
		honoured := min(c.Ref, with.floor())
		visitor.lastRecall = max(visitor.lastRecall, honoured)
		visitor.correctedRecall = max(visitor.correctedRecall, honoured)
		l.saveAccount(visitor)
	}
}

// recallAgain sends home what a recall had sent, and a new generation stranded. Home's
// repeated request cannot: it comes first, while the purse is still empty. If the way
// is halted, the recall is no longer honoured, and so the next repeat will be.
func (l *Ledger) recallAgain(visitor *Account, stranded charter.Amount) {
	l.forgetHeldRecall(visitor)
	home, refusal := l.reach(visitor.Home.Region)
	amount := min(stranded, l.balances[l.Slot(visitor.ID)]) // Some may have gone to repay the treasury.
	switch {
	case refusal != Accepted:
		visitor.lastRecall = 0
	case visitor.Frozen:
		visitor.frozenReturn = min(visitor.frozenReturn+amount, charter.MaxAmount)
	case amount > 0:
		l.answerRecall(home, visitor, amount)
	}
	l.saveAccount(visitor)
}

func (a *Account) awaitsThaw() bool { return a.frozenRecall != 0 || a.frozenReturn != 0 }

// forgetHeldRecall drops what has waited for a thaw since before this region last lost history, which
// may have sent that very money. Home asks again unless it has had an answer.
func (l *Ledger) forgetHeldRecall(visitor *Account) {
	if visitor.heldSince == l.summary.Fence.Generation {
		return
	}
	if visitor.frozenReturn != 0 {
		visitor.lastRecall = 0
	}
	visitor.frozenRecall = 0
	visitor.frozenReturn = 0
	visitor.heldSince = l.summary.Fence.Generation
	l.saveAccount(visitor)
}

// recallAfterThaw honours the recall that a freeze held up, if any. Its export is no
// part of the thaw, and so follows that order's receipt.
func (l *Ledger) recallAfterThaw(account charter.AccountID) {
	visitor := l.accounts.edit(account)
	if visitor.Frozen || !visitor.awaitsThaw() {
		return
	}
	l.forgetHeldRecall(visitor)
	switch {
	case visitor.frozenRecall != 0:
		l.honourRecall(visitor, visitor.frozenRecall-1, visitor.recalledBefore)
	case visitor.frozenReturn != 0:
		l.recallAgain(visitor, visitor.frozenReturn)
	}
	visitor.frozenRecall = 0
	visitor.frozenReturn = 0
	l.saveAccount(visitor)
}

// earlyLoads is a row of a purse's Fenwick tree, which adds up the loads that may have
// overtaken a recall. They come in any order, and each recall leaves those from another index
// on, yet neither a load nor a recall touches more rows than an index has bits.
//
// A load's position is its index plus one. The row at position p covers lowestBit(p) positions
// from there on. Its sum stops at MaxAmount, which is enough to leave any balance whole.
type earlyLoads struct{ sum charter.Amount }

func (e *earlyLoads) code(c *coder) { number(c, &e.sum) }

func lowestBit(n uint64) uint64 { return n & -n }

// noteEarlyLoad remembers a load if a control record from before it has yet to take effect.
// Couriers carry control first, so that is rare. Of the other loads it keeps only the last index.
func (l *Ledger) noteEarlyLoad(from *peer, visitor *Account, index uint64, load *certificate.Export) {
	heard := from.received[certificate.Controls].Covers(certificate.Interval{End: wordOf(index, load).rank})
	if !visitor.Visitor() {
		return
	}
	if heard && visitor.frozenRecall == 0 {
		visitor.loadedInTurn = max(visitor.loadedInTurn, index+1)
		l.saveAccount(visitor)
		return
	}
	for position := index + 1; position != 0; position -= lowestBit(position) {
		at := key(uint64(visitor.ID), position)
		var loads earlyLoads
		l.view.get(earlyLoadTable, at, &loads)
		loads.sum = min(loads.sum+load.Amount, charter.MaxAmount)
		l.put(earlyLoadTable, at, &loads)
	}
}

// beyondLaterLoads returns what a purse holds, less the loads from some index on.
func (l *Ledger) beyondLaterLoads(visitor *Account, index uint64) charter.Amount {
	left := l.balances[l.Slot(visitor.ID)]
	for next := index + 1; next != 0 && left > 0; {
		position, loads, found := l.view.earlyLoadsFrom(visitor.ID, next)
		if !found {
			break
		}
		left -= loads.sum
		next = position + lowestBit(position) // Past the last position, this wraps to zero.
	}
	return max(left, 0)
}

// earlyLoadsFrom returns a purse's first row from some position on. A row sorts ahead
// of the others that it covers.
func (v View) earlyLoadsFrom(purse charter.AccountID, from uint64) (position uint64, loads earlyLoads, found bool) {
	for at, value := range v.Scan(earlyLoadTable, key(uint64(purse), from), after(key(uint64(purse)))) {
		decode(earlyLoadTable, value, &loads)
		return keyParts(earlyLoadTable, at, 2)[1], loads, true
	}
	return 0, loads, false
}
