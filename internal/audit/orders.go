package audit

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// A ruling is what an order that was carried out must have done.
type ruling struct {
	*order.Order
	receipt ledger.Receipt
	by      *account
	alone   charter.Amount // what it takes from the treasury on one officer's word, if the charter limits that
	// countsWhenDrawn is set if it is one officer's allowance, whose top-ups count against that limit.
	countsWhenDrawn bool

	lines  []ledger.Posting
	number uint64 // for its receipt
}

func (r *ruling) post(p ledger.Posting) {
	p.Time = r.receipt.Time
	p.Order = r.ID
	r.lines = append(r.lines, p)
}

// forbid reports an order that was carried out though it broke a rule, if it did.
func (d *deep) forbid(r *ruling, broke bool, why string) {
	if broke {
		d.find(ForbiddenOrder, "order %s of account %d (%s) was carried out, though %s", r.ID, r.Account, r.Body.Kind(), why)
	}
}

// checkOrder holds an order to its receipt, and to the lines just before that.
func (d *deep) checkOrder(signed *order.Signed, receipt ledger.Receipt) {
	d.past3 = d.past3 || d.isAtActivation3()
	d.past4 = d.past4 || d.levels.Activation4.Taken && d.history == d.levels.History4
	d.past5 = d.past5 || d.levels.Activation5.Taken && d.history == d.levels.History5
	d.ids.add(d.nameOf(signed, receipt))
	d.disown(d.strangers(signed, receipt), d.adoptionBy(signed, receipt))
	d.explaining = d.explaining || d.past4 // The lines before this order's may be older.
	d.noteHistory(signed, receipt)
	if signed.Account == charter.Treasury {
		d.followOffices()
		d.official++
	}
	r := ruling{Order: &signed.Order, receipt: receipt, by: d.account(signed.Account)}
	if signed.CheckFor(d.inForce.Network, d.report.Region) != nil || !d.mayHaveSigned(signed) {
		d.find(ForgedOrder, "order %s of account %d is not signed by anyone who could give it here", signed.ID, signed.Account)
	}
	if r.by == nil {
		return
	}
	r.alone = d.takenAlone(signed)
	r.countsWhenDrawn = d.past4 && signed.Body.Kind() == order.KindStanding && d.isOneOfficers(signed)
	if receipt.Refusal == ledger.Accepted {
		d.spendAlone(&r)
		d.noteGiver(&r, signed.Keys())
		d.rule(&r, signed.Keys())
	} else {
		d.checkRefusal(&r)
	}
	d.checkReported(&r, signed)
	d.noteSettings(&r)
	d.reportExcess()
	d.claimLines(&r)
	r.by.placeCure(signed, len(r.lines))
	balance := r.by.balance
	if signed.Body.Kind() == order.KindEnrol {
		balance = 0 // A newcomer is not shown the treasury's.
	}
	if receipt.Balance != balance || receipt.Number != r.number {
		d.find(Unbalanced, "the receipt of order %s of account %d gives a balance of %d and the number %d, and its history %d and %d",
			signed.ID, signed.Account, receipt.Balance, receipt.Number, balance, r.number)
	}
	d.passStatements()
}

// strangers counts the unclaimed lines that came before an order's own.
func (d *deep) strangers(signed *order.Signed, receipt ledger.Receipt) int {
	lines := len(d.unclaimed)
	if receipt.Refusal != ledger.Accepted {
		return lines
	}
	switch body := signed.Body.(type) {
	case order.Collect:
		return max(lines-2*int(receipt.Number), 0)
	case order.PayRun:
		return max(lines-d.linesOf(body), 0)
	case order.Pay, order.Refund, order.LoadPurse, order.SendHome:
		// An export is its order's only line. Those before it may be grants or recalls, which have
		// no id, and so cannot be told by their id from an order whose id is zero.
		_, recalls := signed.Body.(order.SendHome)
		if a := d.account(signed.Account); recalls && (a == nil || a.purse == nil || receipt.Number == ledger.NoExport) {
			return lines
		}
		if lines > 0 && d.unclaimed[lines-1].Kind == ledger.Exported {
			return lines - 1
		}
	}
	for lines > 0 && d.mayHaveCaused(signed, &d.unclaimed[lines-1]) {
		lines--
	}
	return lines
}

func (d *deep) mayHaveCaused(signed *order.Signed, p *ledger.Posting) bool {
	if p.Kind == ledger.Corrected && signed.Body.Kind() != order.KindReconcile {
		return false // A repayment may have no id either.
	}
	if signed.Body.Kind() == order.KindReconcile && d.isAdjustment(p) {
		return p.Order == signed.ID
	}
	return p.Order == signed.ID && (p.Kind == ledger.Issued || p.Counterparty.Region == d.report.Region)
}

func (d *deep) claimLines(r *ruling) {
	explainRows(r.lines)
	if len(d.unclaimed) != len(r.lines) {
		d.find(UnorderedEntry, "order %s of account %d calls for %d lines, and the history has %d", r.ID, r.Account, len(r.lines), len(d.unclaimed))
	}
	for i := range d.unclaimed {
		p := &d.unclaimed[i]
		if len(d.unclaimed) == len(r.lines) && !sameLine(p, r.lines[i]) {
			d.find(UnorderedEntry, "%s is not what order %s of account %d calls for", describe(p), r.ID, r.Account)
		}
		d.book(p)
	}
	d.unclaimed = d.unclaimed[:0]
}

// rule works out what an order must do, and takes on its effects other than lines.
func (d *deep) rule(r *ruling, signers []charter.Key) {
	d.forbid(r, d.hasExpired(r), "its time had passed")
	d.forbid(r, r.Generation < d.restoredInto, "it was signed before the region was restored")
	d.forbid(r, d.past3 && d.needsRun(r), "it is a payroll with no run, or proposes several orders")
	d.forbid(r, d.wasForgotten(r.Order), "a correction had shown that its id was used")
	known := d.newest() // Only the treasury's orders have a place among the amendments.
	if r.Account == charter.Treasury {
		known = d.inForce
	}
	if home := known.Region(d.report.Region); home != nil {
		d.forbid(r, r.Generation > home.Generation, "it names a generation that has not begun")
	}
	d.checkConfined(r, signers)
	d.checkNotLate(r)
	if cost, spends := costOf(r.Body); spends {
		d.forbid(r, !r.by.spend(cost, d.today(r.receipt.Time)), "it was over the account's daily limit")
	}
	switch body := r.Body.(type) {
	case order.Pay:
		d.pay(r, body)
	case order.PayMany:
		d.payMany(r, body)
	case order.PayRun:
		d.payRun(r, body)
	case order.Refund:
		d.refund(r, body)
	case order.Cancel:
		e, found := d.view.Export(body.Destination, body.Index)
		d.forbid(r, !found || d.firstPurse(e.Record.Payer) != d.firstPurse(r.Account) || e.Record.Purpose == certificate.Adjustment, "the account made no such export")
		once(&d.tradeWith(body.Destination).cancelled, e.Index)
	case order.LoadPurse:
		d.loadPurse(r, body)
	case order.SendHome:
		d.sendHome(r, body)
	case order.Standing:
		d.beginAllowance(r, body)
	case order.GiveMandate:
		d.giveMandate(r, body, signers)
	case order.EndMandate:
		d.endMandate(r, body)
	case order.Collect:
		d.collect(r, body)
	case order.EndStanding:
		d.forbid(r, d.allowances[allowanceKey{r.Account, body.Region}] == nil, "there was no such allowance")
		delete(d.allowances, allowanceKey{r.Account, body.Region})
	default:
		d.administer(r, signers)
	}
}

// followOffices moves on to the charter under which the treasury's next order
// was answered.
func (d *deep) followOffices() {
	for _, later := range d.charters[slices.Index(d.charters, d.inForce)+1:] {
		if d.view.InForceAfter(later.Number) > d.official {
			break
		}
		d.followDismissals(later)
		d.inForce = later
		d.suspensions.follow(later.Region(d.report.Region))
	}
}

func (d *deep) revokeReaders() {
	if treasury := d.account(charter.Treasury); treasury != nil {
		for _, key := range slices.Clone(treasury.readers) {
			treasury.revoke(key)
		}
	}
}

// mayHaveSigned asks whether the signers had the right at this point of the history.
func (d *deep) mayHaveSigned(signed *order.Signed) bool {
	signers := signed.Keys()
	kind := signed.Body.Kind()
	by := d.account(signed.Account)
	home := d.serving()
	switch {
	case by == nil:
		return false
	case signed.Account != charter.Treasury:
		return kind < order.KindOpen && slices.ContainsFunc(signers, by.spends)
	case home == nil:
		return false
	case kind == order.KindEnrol:
		return d.invitationOf(signed.ID, signers) != nil
	case kind >= order.KindIssue:
		return d.inForce.Trustees.Approve(signers)
	case order.NeedsSeveralRegistrars(signed.Body):
		return charter.CountAmong(home.Registrars, signers) >= order.RecoveryQuorum
	case order.FromEitherOffice(signed.Body):
		return slices.ContainsFunc(signers, home.Approves)
	case kind >= order.KindOpen:
		return charter.CountAmong(home.Registrars, signers) > 0
	default:
		return charter.CountAmong(home.Treasurers, signers) > 0
	}
}
