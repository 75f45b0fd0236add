package recovery

import (
	"cmp"
	"context"
	"math"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// At level 1 a refund of a payment that did not stand was settled through the supply: the payee's region
// spared him that much, and the payer's made it void. Where both were done, nothing is left to do.
// Where only one was, the payee's region finishes the job.

// allowForLevel1 goes through the whole history, if it may have a correction of that level. A later one may have taken its row.
func (j *judge) allowForLevel1(ctx context.Context, books audit.Books) error {
	past := audit.NewLevel1Allowances(j.known.At(0), books)
	corrected := j.view.Corrected()
	if len(corrected) > 0 && !j.known.At(0).Switched() {
		j.partial = j.partial || !ledger.InReach(func() { past.Read(ctx) })
	}
	voided := map[ledger.CaseKey]charter.Amount{}
	for peer, with := range j.plan.compared {
		for _, refund := range with.voided {
			name, _ := j.paymentOf(peer, true, refund)
			at := ledger.CaseKey{Peer: peer, Payment: name}
			voided[at] = bounded(voided[at] + refund.Amount)
		}
	}
	for _, d := range j.inOrder() {
		if !d.OfPayee() {
			continue
		}
		d.spared = past.Spared(d.CaseKey)
		d.voided = min(voided[ledger.CaseKey{Peer: d.Peer, Payment: d.Payment}], d.refunded)
		d.refunded -= d.voided
		if passed := past.Settled(d.sale.home, d.sale.payee, d.sale.amount, d.sale.name); len(passed) > 0 {
			j.addPassedOn(d, passed)
			d.closed, d.taken = d.closed || d.stands, 0 // The purse's payment stands for the sale, so there is nothing to honour.
		}
	}
	sentHome := j.sentHomeByCorrections(corrected)
	for id, uncharged := range past.Uncharged() {
		j.addForgedMoney(id, uncharged, sentHome[id], past.KeyHistories(id))
	}
	return ctx.Err()
}

// addPassedOn has a purse owe what it was given of a payment, for as long as that does not stand. This is a deal of
// its own, under a number that no line has, so that it leaves the payee no more to refund of the purse's payment.
func (j *judge) addPassedOn(of *deal, passed []audit.PassedOn) {
	for _, p := range passed {
		if !p.IsOf(of.CaseKey) {
			continue
		}
		name := charter.PaymentName{Source: j.region, Number: forgedMoney - p.Line}
		d := j.of(ledger.CaseKey{Account: of.Account, Peer: j.region, Payment: name}, p.Purse)
		if !d.touched {
			d.touched, d.record = true, j.view.Case(d.CaseKey)
			d.sent, d.closed = d.record.Paid, d.record.Waived > 0
		}
		d.waits = cmp.Or(d.waits, j.waits(of))
		if !of.stands && !of.closed {
			d.sent = bounded(d.sent + p.Amount)
		}
	}
}

// sentHomeByCorrections sums, for each purse, the exports to its home for which it has a correction in place of a line.
func (j *judge) sentHomeByCorrections(corrected []ledger.Crossed) map[charter.AccountID]charter.Amount {
	sent := map[charter.AccountID]charter.Amount{}
	for _, c := range corrected {
		if c.Remedy != order.ChargePayer && c.Remedy != order.UndoRefund {
			continue
		}
		if payer, _ := j.view.Account(c.Party); payer.Home == (charter.Address{Region: c.Peer, Account: c.Export.Payee}) {
			sent[c.Party] = bounded(sent[c.Party] + c.Export.Amount)
		}
	}
	return sent
}

// forgedMoney numbers the deal of what a purse was not charged. No export has that index.
const forgedMoney = math.MaxUint64

// addForgedMoney has a purse owe the forged money that it sent home, or that came back to it. Level 1 forgave what she spent, and that stands.
// What was spent by a key that her home has never listed may have been the thief's.
func (j *judge) addForgedMoney(id charter.AccountID, uncharged, kept charter.Amount, histories []ledger.KeyHistory) {
	purse, _ := j.view.Account(id)
	isHers := func(key charter.Key) bool {
		return j.isListed(purse.Home, key) || slices.ContainsFunc(histories, func(h ledger.KeyHistory) bool { return slices.Contains(h.Keys, key) })
	}
	for line := range j.view.LinesInReach(id, &j.partial) {
		if line.Counterparty == purse.Home && (line.Kind == ledger.Exported || line.Kind == ledger.Returned) {
			kept = bounded(kept - line.Amount)
		} else if line.Kind == ledger.Returned {
			kept = bounded(kept + line.Amount)
		} else if signer, paid := j.signerOfPayment(purse, &line); paid && !isHers(signer) {
			uncharged = bounded(uncharged + line.Amount)
		}
	}
	home := purse.Home.Region
	d := j.of(ledger.CaseKey{Account: id, Peer: home, Payment: charter.PaymentName{Source: home, Number: forgedMoney}}, purse.Home.Account)
	d.record = j.view.Case(d.CaseKey)
	d.spared, d.closed = max(min(uncharged, kept), -d.record.Supplied, 0), d.record.Waived > 0
}

// judgeSupply takes what the payee holds beyond his due, before counting what he was spared.
func (j *judge) judgeSupply(d *deal, excess charter.Amount) {
	over := d.spared + d.record.Supplied - d.voided
	switch held := over + min(excess, 0); {
	case held > 0 && d.Payment.Number == forgedMoney:
		j.open(d, order.Supply, held, UnprovedAdjustment, "an earlier correction could not take this forged money, and the purse has sent as much home, or had it returned")
	case held > 0:
		j.open(d, order.Supply, held, Proved, "an earlier correction spared a refund, which has come back since")
	case over < 0:
		j.open(d, order.Supply, over, UnprovedAdjustment, "only the payer's region says that it made the refund void")
	}
}
