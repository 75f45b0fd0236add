package ledger

import (
	"strings"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A region that has forgotten some of its past, or whose keys a thief has used, disagrees
// with its peers about some exports. The trustees correct each by name, and the books keep the
// correction as if it were the export or the import itself: confirmations list it,
// and stranded exports are answered by it. So each is made once, and a later
// restore, here or at the peer, starts from books that tell the truth.

// A Correction is the last that was made of an export, which confirmations then give as it does.
type Correction struct {
	Export certificate.Entry
	Remedy order.Remedy
	// Plain is set if it was made at level 2, and so moved its whole amount. Only then are the rest known.
	Plain, Waived bool
	// Party is the account that it was for, or the forgotten number.
	Party charter.AccountID
	// Made and Generation say when, so that a later cure can put it in doubt.
	Made       charter.Time
	Generation uint32
}

func (c *Correction) code(coder *coder) {
	e := &c.Export
	number(coder, &e.Index, &e.Mark, &e.Ref, &e.RefMark, &e.Sale)
	number(coder, &e.Payer, &e.Payee, &e.Home.Account, &e.PayeeHome.Account)
	number(coder, &e.Home.Region, &e.PayeeHome.Region)
	number(coder, &e.Amount)
	number(coder, &e.Purpose)
	number(coder, &c.Remedy)
	if coder.in != nil {
		c.Plain = coder.in.Len() > 0
	}
	if !c.Plain {
		return
	}
	coder.fixed(e.Anchor[:])
	coder.fixed(e.PayeeAnchor[:])
	number(coder, &e.Trip)
	coder.paymentName(&e.Case.Payment, &e.Case.DuplicateOf)
	number(coder, &c.Party)
	coder.flag(&c.Waived)
	number(coder, &c.Made)
	number(coder, &c.Generation)
	if coder.more(e.IDHash != 0 || e.Made != 0) {
		number(coder, &e.IDHash)
		number(coder, &e.Made)
	}
}

func correctionKey(peer charter.RegionID, outward bool, indexAndMark ...uint64) []byte {
	var direction uint64
	if outward {
		direction = 1
	}
	return appendKey(key(uint64(peer), direction), indexAndMark...)
}

// keyOfCorrection gives all the amends of a purse one key, which no row has, so that an order can name only one.
func keyOfCorrection(c order.ExportCorrection) []byte {
	if c.Remedy.AmendsPurse() {
		return key(0, uint64(c.Payee))
	}
	return correctionKey(c.Peer, c.Remedy.Outward(), c.Index, c.Mark)
}

// mayCorrectExports says why some corrections cannot be made, if so. Otherwise it
// returns the most that they can add to the region's holdings. Loss is what the same order books.
func (l *Ledger) mayCorrectExports(corrections []order.ExportCorrection, loss charter.Amount) (credits charter.Amount, refusal Refusal) {
	credits = l.reclaimable(corrections)
	charges := credits
	var recovered charter.Amount
	named := map[string]bool{}
	for _, c := range corrections {
		with := l.peer(c.Peer)
		var made Correction
		l.view.get(correctionTable, keyOfCorrection(c), &made)
		if c.Remedy == order.CreditPayee || c.Remedy == order.RepayPurse {
			credits += c.Amount
		}
		if c.Remedy == order.ChargePurse || c.Remedy == order.VoidRefund || c.Remedy == order.CreditPayee && made.Remedy == order.ChargePayee {
			recovered += c.Amount
		} else if c.Remedy != order.CreditPayee || made.Remedy == order.VoidRefund {
			charges += c.Amount
		}
		switch {
		case with == nil:
			return 0, UnknownRegion
		case c.Generation != with.Generation || c.Index >= with.floor():
			return 0, CorrectionOutdated
		case c.Remedy > order.UndoRefund || c.Spent != 0:
			return 0, CorrectionOutdated // It was drafted for level 1.
		case made.Remedy == c.Remedy || named[string(keyOfCorrection(c))]:
			return 0, AlreadyCorrected
		case !l.canHold(credits) || charges > charter.MaxAmount+min(l.summary.Loss+loss, 0):
			return 0, Overflow
		case recovered > max(charter.MaxAmount-max(l.summary.Loss+loss, 0), 0):
			return 0, Overflow
		case !c.Remedy.AmendsPurse():
		case !l.Exists(c.Payee) || l.accounts.get(c.Payee).Home.Region != c.Peer:
			return 0, NoSuchAccount
		case c.Index != l.view.amends(c.Payee).Count:
			return 0, AlreadyCorrected // Each follows the last, so that no draft is booked twice, or on top of another.
		}
		named[string(keyOfCorrection(c))] = true
	}
	return credits, Accepted
}

// correctExport moves the whole amount, whatever has been refunded or corrected before. It cannot fail.
func (l *Ledger) correctExport(id order.ID, c order.ExportCorrection) {
	var last Correction
	l.view.get(correctionTable, keyOfCorrection(c), &last)
	made := CorrectionOf(c)
	made.Plain, made.Waived, made.Made, made.Generation = true, c.Waived, l.now, c.Generation
	made.Party = l.passStranger(l.view.Successor(PartyTo(c, l.purseFor)), c)
	l.put(correctionTable, keyOfCorrection(c), &made)
	l.countBooking()
	l.countForgotten(l.peer(c.Peer), c)
	l.markForgottenID(made.Party, c)

	bearer := made.Party
	if c.Waived {
		bearer = charter.Treasury
	}
	l.bear(bearer, id, c)
	l.spendForgotten(bearer, c)
	l.correctIndexes(made.Party, c, last.Remedy)
	l.rememberPurse(l.peer(c.Peer), made.Party, c)
	l.correctPurse(l.peer(c.Peer), bearer, c)
}

// bear gives or takes a correction's amount. What the account cannot pay is its debt.
func (l *Ledger) bear(account charter.AccountID, id order.ID, c order.ExportCorrection) {
	remedy := c.Remedy
	switch {
	case !remedy.UndoesForgery():
	case account == charter.Treasury || !l.Exists(account):
		remedy = order.ChargePayee // It is the treasury that had the money.
	default:
		l.addForgedDebt(account, max(c.Amount-l.balances[l.Slot(account)], 0))
	}
	l.correctAccount(account, remedy, c.Amount, id, c.Memo(l.summary.Region))
}

// correctIndexes brings up to date the rows by which later orders and imports are judged. It moves no money.
func (l *Ledger) correctIndexes(party charter.AccountID, c order.ExportCorrection, last order.Remedy) {
	charged := c.Amount
	if c.Remedy == order.CreditPayee {
		charged = -charged
	}
	l.correctGrants(c)
	l.countRefund(c.Peer, c.Ref, c.RefMark, c.Payee, RefundCredited(c))
	switch purpose := certificate.Purpose(c.Purpose); {
	case purpose == certificate.Adjustment:
		l.addPaid(CaseKey{party, c.Peer, c.Case.Payment}, charged)
	case purpose == certificate.Refund && c.Remedy.Outward():
		l.addRefunded(importKey(party, c.Peer, c.Ref, c.RefMark), charged)
	case purpose == certificate.Payment && c.Remedy.TakesBack():
		l.addRefunded(importKey(party, c.Peer, c.Index, c.Mark), charged) // Its line remains, with nothing left to refund.
	case purpose == certificate.Payment && c.Remedy == order.CreditPayee:
		l.indexCredit(party, c, last)
	}
}

// indexCredit lets a payment that a correction has just credited be refunded, and pay its sale.
func (l *Ledger) indexCredit(payee charter.AccountID, c order.ExportCorrection, last order.Remedy) {
	payment := importKey(payee, c.Peer, c.Index, c.Mark)
	if last.TakesBack() {
		l.addRefunded(payment, -min(c.Amount, l.view.refunded(payment)))
	}
	if !l.Exists(payee) {
		return
	}
	l.putKey(correctedLineTable, localKey(payee, l.books.Posted(payee)), keyOfCorrection(c))
	if c.Sale != 0 && payee == c.Payee {
		l.addRival(saleOfExport(c.Peer, &certificate.Export{Payer: c.Payer, Payee: payee, Amount: c.Amount, Home: c.PayerHome, Sale: c.Sale}), payment)
	}
}

// asImported gives the line of a payment that a correction credited as if it had come by cargo, and any other as it is.
func (v View) asImported(line *markedPosting) *markedPosting {
	if line == nil || line.Kind != Corrected {
		return line
	}
	row := v.Get(correctedLineTable, localKey(line.Account, line.Seq))
	var made Correction
	if row == nil || !v.get(correctionTable, row, &made) {
		return line
	}
	payer := charter.Address{Region: correctedUnder(keyParts(correctedLineTable, row, 4)).Peer, Account: made.Export.Payer}
	imported := Posting{Account: line.Account, Seq: line.Seq, Kind: Imported, Amount: made.Export.Amount, Counterparty: payer, Index: made.Export.Index}
	return &markedPosting{imported, made.Export.Mark}
}

// RefundedTo returns the account to which a refund of a line goes.
func (v View) RefundedTo(line Posting) charter.Address {
	return v.asImported(&markedPosting{Posting: line}).Counterparty
}

// CorrectionFor returns a correction of an export, but for its generation.
func CorrectionFor(e certificate.Entry, remedy order.Remedy, peer charter.RegionID) order.ExportCorrection {
	return order.ExportCorrection{
		Remedy: remedy, Peer: peer, Index: e.Index, Mark: e.Mark, Payer: e.Payer, Payee: e.Payee, Amount: e.Amount, Purpose: uint8(e.Purpose),
		Ref: e.Ref, RefMark: e.RefMark, Sale: e.Sale, PayerHome: e.Home, PayeeHome: e.PayeeHome,
		Anchor: e.Anchor, PayeeAnchor: e.PayeeAnchor, Trip: e.Trip, Case: e.Case, IDHash: e.IDHash, Made: e.Made,
	}
}

// RefundCredited returns what a correction adds to the refunds that have come from its peer.
func RefundCredited(c order.ExportCorrection) charter.Amount {
	switch {
	case c.Remedy.Outward() || certificate.Purpose(c.Purpose) != certificate.Refund:
		return 0
	case c.Remedy == order.CreditPayee:
		return c.Amount
	case c.Remedy == order.VoidRefund:
		return -c.Due()
	}
	return -c.Amount
}

// correctAccount moves the money of one correction. The treasury stands in for an account that
// is gone, and pays what an account cannot; its line then names that account. What even the
// treasury cannot pay is booked as held twice until it can. It does not stand in for a forgery.
func (l *Ledger) correctAccount(party charter.AccountID, remedy order.Remedy, amount charter.Amount, id order.ID, memo string) {
	owed := amount
	if remedy != order.CreditPayee {
		owed = -owed
	}
	if l.Exists(party) {
		owed -= l.correctBalance(Posting{Account: party, Amount: owed, Counterparty: l.address(charter.Treasury), Order: id, Memo: memo})
	} else {
		l.holdFor(party, owed)
	}
	if !remedy.UndoesForgery() {
		if owed < 0 && party != charter.Treasury && l.Exists(party) {
			l.addDebt(party, -owed)
		}
		owed -= l.correctBalance(Posting{Account: charter.Treasury, Amount: owed, Counterparty: l.address(party), Order: id, Memo: memo})
		if owed < 0 {
			l.addDebt(charter.Treasury, -owed)
		}
	}
	l.summary.Loss += owed
}

// PartyTo returns the account here that a correction is for. A purse is found by
// its home account, since the number that it had here may be among the things forgotten.
func PartyTo(c order.ExportCorrection, purseOf func(charter.Address, charter.Anchor) charter.AccountID) charter.AccountID {
	purpose := certificate.Purpose(c.Purpose)
	switch {
	case c.Remedy.Outward() && purpose == certificate.Homecoming:
		return purseOf(charter.Address{Region: c.Peer, Account: c.Payee}, c.Anchor)
	case c.Remedy.Outward() && c.PayerHome.Region != 0:
		return purseOf(c.PayerHome, c.Anchor)
	case c.Remedy.Outward():
		return c.Payer
	case loadsPurse(&certificate.Export{Purpose: purpose}):
		return purseOf(charter.Address{Region: c.Peer, Account: c.Payer}, c.Anchor)
	case c.Remedy == order.CreditPayee && c.PayeeHome.Region != 0:
		return purseOf(c.PayeeHome, c.PayeeAnchor)
	}
	return c.Payee
}

// correctBalance posts as much of a change as the balance allows, and returns that.
// A member who can pay nothing of the charge for an export still gets its line, since a till goes by those.
func (l *Ledger) correctBalance(p Posting) charter.Amount {
	p.Kind = Corrected
	tells := p.Amount < 0 && p.Account != charter.Treasury && strings.HasPrefix(p.Memo, "export ")
	p.Amount = max(p.Amount, -l.balances[l.Slot(p.Account)])
	if p.Amount != 0 || tells {
		l.summary.Holdings += p.Amount
		l.summary.Carried += p.Amount
		l.post(p)
	}
	return p.Amount
}

// asCorrected returns the answer to give about the last export under a head, if
// the trustees have overruled what the archive says of it.
func (v View) asCorrected(source charter.RegionID, head certificate.Head, archived certificate.Verdict) certificate.Verdict {
	var made Correction
	v.get(correctionTable, correctionKey(source, false, head.Size-1, certificate.Mark(head.Root)), &made)
	switch made.Remedy {
	case order.CreditPayee, order.VoidRefund:
		return certificate.Imported
	case order.ChargePayee, order.UndoCredit:
		return certificate.Stranded
	}
	return archived
}

// notePurseCredited has the answer about one export say whose purse a correction credited with it, if one did.
func (v View) notePurseCredited(answer *certificate.Outcome, source charter.RegionID) {
	var made Correction
	v.get(correctionTable, correctionKey(source, false, answer.Judged.Size-1, certificate.Mark(answer.Judged.Root)), &made)
	if made.Remedy == order.CreditPayee && made.Export.PayeeHome.Region != 0 && !loadsPurse(&certificate.Export{Purpose: made.Export.Purpose}) {
		answer.Purses = []certificate.PurseNumber{{Account: made.Export.Payee, Home: made.Export.PayeeHome, Anchor: made.Export.PayeeAnchor}}
	}
}
