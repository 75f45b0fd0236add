package ledger

import (
	"errors"
	"fmt"
	"math"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// Why an order was rejected. Unlike a refusal, none of these uses up its id.
var (
	ErrWrongNetwork   = order.ErrWrongNetwork
	ErrWrongRegion    = order.ErrWrongRegion
	ErrUnknownAccount = errors.New("there is no such account")
	ErrNotEntitled    = errors.New("the signers may not give that order")
	ErrIDReused       = errors.New("that id belongs to another order")
	// ErrInDoubt is no refusal, since that would be kept: a thief may hold the keys of
	// thousands of such purses for ever, each with a budget for writing.
	ErrInDoubt = fmt.Errorf("%w: the purse is frozen until its home region vouches for its keys", ErrNotEntitled)
	// ErrSuspended is ErrNotEntitled for an order that a suspended officer has signed.
	ErrSuspended = fmt.Errorf("%w: the key is suspended until the trustees decide", ErrNotEntitled)
	// ErrNoRule is a fault of this program: it can read a kind of order, and not carry it out.
	ErrNoRule         = errors.New("this version has no rule for that kind of order")
	ErrInvitationUsed = errors.New("the invitation has been used")
	// ErrEraNeeded is no refusal, since the order may be new: only its signer knows.
	ErrEraNeeded = errors.New("the order's deadline passed once, before the region's time was put back")
)

// A Receipt is the one answer that an order ever gets.
type Receipt struct {
	Time    charter.Time
	Refusal Refusal        // Accepted if the order took effect
	Balance charter.Amount // of the order's account, just after
	// Number is the index of the export that the order made, the first
	// account that it opened, how many rows it collected, or that of the suspension that it began.
	Number uint64
}

// NoExport is the Number of an order that sent an empty purse home.
const NoExport = math.MaxUint64

// Apply answers an order, or replays the answer that it already has. The caller
// has verified members' and officers' signatures; Apply verifies the trustees'.
func (l *Ledger) Apply(now charter.Time, signed *order.Signed) (r Receipt, replayed bool, err error) {
	if !l.HasEntropy() {
		return Receipt{}, false, ErrNoEntropy
	}
	if err := l.Entitled(signed); err != nil {
		return Receipt{}, false, err
	}
	if fromTrustees(signed.Body) {
		if err := signed.Verify(); err != nil {
			return Receipt{}, false, err
		}
	}
	receipt, known, same := l.view.answeredForAccount(signed)
	if same {
		return receipt, true, nil
	}
	if !known && signed.Account != charter.Treasury && (l.books.Used(signed.Account, signed.ID) || l.usedByAnotherPurse(&signed.Order)) {
		return Receipt{}, false, AnsweredLongAgo{Otherwise: l.mayDecide(signed, true)}
	}
	if err := l.mayDecide(signed, known); err != nil {
		return Receipt{}, false, err
	}
	if err := l.summary.Fence.passes(&signed.Order, l.elapsed, l.onlyRestricts(now, &signed.Order)); err != nil {
		return Receipt{}, false, err
	}
	if l.wasForgotten(&signed.Order) {
		return Receipt{}, false, ErrIDForgotten
	}
	if err := l.checkStatesCaps(signed.Body); err != nil {
		return Receipt{}, false, err
	}
	if err := l.CheckEra(now, &signed.Order); err != nil {
		return Receipt{}, false, err
	}
	var refunded *markedPosting
	if refund, ok := signed.Body.(order.Refund); ok {
		if refunded, err = l.postingAtHand(signed.Account, refund.Posting); err != nil {
			return Receipt{}, false, err
		}
	}
	if err := l.checkReconciled(&signed.Order, refunded); err != nil {
		return Receipt{}, false, err
	}

	paidEarlier, err := l.paidEarlier(&signed.Order)
	if err != nil {
		return Receipt{}, false, err
	}

	l.now, receipt = now, Receipt{Time: now, Refusal: AlreadyPaid}
	if !paidEarlier {
		receipt.Number, receipt.Refusal = l.carryOut(signed, refunded)
	}
	if receipt.Refusal == noRule {
		return Receipt{}, false, ErrNoRule
	}
	if l.awaitsReinstatement(&signed.Order, receipt.Refusal) {
		return Receipt{}, false, ErrInviterSuspended
	}
	if l.waitsForFunds(&signed.Order, receipt.Refusal) {
		return Receipt{}, false, ErrUnaffordable
	}
	if receipt.Refusal == Accepted {
		l.spend(signed.Account, costOf(signed.Body))
		l.spendAlone(signed)
	}
	if receipt.Refusal == InsufficientFunds && (costOf(signed.Body) > 0 || l.Level() < charter.GateEmptyPursesGoHome) {
		l.askTopUps(signed.Account) // An empty purse has no spend to ask after.
	}
	if signed.Body.Kind() != order.KindEnrol { // A newcomer may not read the treasury.
		receipt.Balance = l.balances[l.Slot(signed.Account)]
	}
	if signed.Account == charter.Treasury {
		if receipt.Refusal == Accepted {
			l.recordAct(signed)
		}
		l.summary.Official++
		l.recordOfficial(signed, receipt)
	}
	l.noteDecided(&signed.Order, receipt.Refusal)
	l.notePurseID(&signed.Order)
	l.wrote(signed.Size())
	l.books.PutReceipt(signed, receipt)
	l.addToHistory(signed, receipt)
	l.collectDebts()
	if freeze, ok := signed.Body.(order.Freeze); ok && receipt.Refusal == Accepted {
		l.spreadFreeze(freeze)
		l.sweepAfterThaw(freeze.Account)
	}
	return receipt, false, nil
}

// Lapsed returns the rejection of an order that [Ledger.Entitled] lets through only because it may be a retry.
func (l *Ledger) Lapsed(signed *order.Signed) error {
	switch {
	case !l.entitledNow(signed):
		if signed.Account == charter.Treasury && signersAmong(signed, l.offices.suspended) > 0 {
			return ErrSuspended
		}
		return ErrNotEntitled
	case l.inDoubt(l.accounts.get(signed.Account)) && !l.mayRevokeInDoubt(&signed.Order):
		return ErrInDoubt
	}
	return nil
}

// CheckEra rejects an order whose deadline has come round again, unless its era shows whether it was signed
// before or since. Until it has been given an entry the ledger knows of no earlier era, and rejects nothing.
func (l *Ledger) CheckEra(now charter.Time, o *order.Order) error {
	cameRound := now <= o.NotAfter && o.NotAfter < l.takenBack
	if o.NotAfter != 0 && cameRound && (o.Era == 0 || o.Era > l.era) {
		return fmt.Errorf("%w; if it is still wanted, sign it again and name era %d", ErrEraNeeded, l.era)
	}
	return nil
}

// mayDecide says why an order that is no replay must be rejected, if it must.
func (l *Ledger) mayDecide(signed *order.Signed, idUsed bool) error {
	if err := l.Lapsed(signed); err != nil {
		return err
	}
	switch {
	case signed.Generation > l.home().Generation && l.summary.Fence.Up:
		return ErrFenced // The backup may have forgotten that generation.
	case signed.Generation > l.home().Generation:
		return ErrFutureGeneration
	case idUsed && l.mayShareID(signed):
	case idUsed && signed.Body.Kind() == order.KindEnrol:
		return ErrInvitationUsed
	case idUsed:
		return ErrIDReused
	}
	return nil
}

// carryOut does all that an order asks, or nothing. A refund comes with the line that it names, if there is one.
func (l *Ledger) carryOut(signed *order.Signed, refunded *markedPosting) (number uint64, refusal Refusal) {
	if expired(&signed.Order, l.now) || signed.EraEnded(l.era, l.draftEra) {
		return 0, Expired
	}
	if l.view.Outdated(&signed.Order) {
		return 0, Superseded
	}
	if l.LacksApproval(l.now, signed) {
		return 0, NeedsApproval
	}
	o := &signed.Order
	if l.needsRun(o) {
		return 0, NeedsRun
	}
	if l.LacksLimit(l.now, signed) {
		return 0, NeedsLimit
	}
	switch body := o.Body.(type) {
	case order.Pay:
		return l.pay(o, body)
	case order.Cancel:
		return 0, l.cancel(signed, body)
	case order.PayMany:
		return 0, l.payMany(o, body)
	case order.PayRun:
		return 0, l.payRun(o, body)
	case order.Refund:
		return l.refundPayment(o, body, refunded)
	case order.AddKey:
		return 0, l.addKey(signed, body)
	case order.RevokeKey:
		return 0, l.revokeKey(signed, body)
	case order.ConfineKey:
		return 0, l.confineKey(o, body)
	case order.LoadPurse:
		return l.loadPurse(o, body)
	case order.SendHome:
		return l.sendHome(o, body)
	case order.Standing:
		return 0, l.beginStanding(signed, body)
	case order.SetLimit:
		return 0, l.setLimit(signed, body)
	case order.Propose:
		return 0, l.propose(signed)
	case order.GiveMandate:
		return 0, l.giveMandate(signed, body)
	case order.EndMandate:
		return 0, l.endMandate(o.Account, body)
	case order.Collect:
		return l.collect(o, body)
	case order.EndStanding:
		return 0, l.endStanding(o.Account, body.Region)
	}
	return l.carryOutOfficial(signed)
}

func expired(o *order.Order, now charter.Time) bool { return o.NotAfter != 0 && now > o.NotAfter }

func (l *Ledger) carryOutOfficial(signed *order.Signed) (number uint64, refusal Refusal) {
	o := &signed.Order
	switch body := o.Body.(type) {
	case order.Open:
		return l.openAs(signed, body)
	case order.Invite:
		return 0, l.invite(body, signed.Keys())
	case order.Withdraw:
		return 0, l.withdraw(body)
	case order.Enrol:
		return l.enrol(o, body)
	case order.Recover:
		return 0, l.recoverAccount(signed, body)
	case order.Freeze:
		return 0, l.freeze(o, body)
	case order.Close:
		return 0, l.close(o, body)
	case order.SetBudget:
		return 0, l.setBudget(body)
	case order.GrantLimit:
		return 0, l.grantLimit(o, body)
	case order.FileCards:
		return 0, l.fileCards(body)
	case order.Note:
		return 0, l.keepNote(signed, body)
	case order.Letters:
		return 0, l.giveLetters(signed, body)
	case order.ClaimAccount:
		return 0, l.claim(signed, body)
	case order.Suspend:
		return l.suspend(signed, body)
	case order.Reinstate:
		return 0, l.reinstate(body)
	case order.Issue:
		return 0, l.issue(o, body)
	case order.SetCap:
		return 0, l.setCap(signed, body)
	case order.Reconcile:
		return 0, l.reconcile(o, body)
	}
	return 0, noRule
}

// noRule is never recorded.
const noRule Refusal = math.MaxUint8

// issue is the only source of supply.
func (l *Ledger) issue(o *order.Order, issue order.Issue) Refusal {
	if _, used := l.view.count(issueTable, key(issue.Number)); used || issue.Number == 0 {
		return AlreadyIssued
	}
	if !l.canHold(issue.Amount) || issue.Amount > charter.MaxAmount-l.summary.Issued {
		return Overflow
	}
	l.putCount(issueTable, key(issue.Number), uint64(issue.Amount))
	l.summary.LastIssue = max(l.summary.LastIssue, issue.Number)
	l.summary.Issued += issue.Amount
	l.summary.Holdings += issue.Amount
	l.summary.Unstated = true
	l.post(Posting{Account: charter.Treasury, Kind: Issued, Amount: issue.Amount, Order: o.ID})
	return Accepted
}
