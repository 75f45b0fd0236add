package audit

import (
	"cmp"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A region that has lost history may credit a payment which it had refused, and its payee may refund some.
// If that refund overtakes the refusal, the payer has both. The payee is spared it when the payment is taken
// back, so the two regions agree about the refund, and only the fate of its payment shows that it is void.

// A refundAbroad is a refund as the payers' region has it, or is about to be given it.
type refundAbroad struct {
	certificate.Entry
	sent, credited bool
	void           bool // a correction has made it so
}

// A fate is where a payment ends, once all is corrected and settled.
type fate uint8

const (
	unlisted fate = iota
	withItsPayee
	onItsWayBack // or its refusal may be a thief's
	withItsPayer
)

// voidKeptRefunds takes from payers the refunds of payments that they keep whole, and gives one again if a later
// restore has brought its payment back. Found are the differences among the exports of the payees' region to the payers'.
func voidKeptRefunds(known *charter.Charter, found []difference, payers, payees confirmed) ([]difference, []Missing) {
	refunds, refundsMissing := refundsAbroad(known, payers, payees)
	fates, paymentsMissing := fatesOf(known, refunds, payers, payees)
	places := map[markedExport]int{}
	for i, d := range found {
		places[markedExport{d.Index, d.Mark}] = i
	}
	for _, refund := range refunds {
		at, differs := places[markedExport{refund.Index, refund.Mark}]
		fate := fates[markedExport{refund.Ref, refund.RefMark}]
		switch {
		case differs && (found[at].remedy == order.ChargePayee || found[at].remedy == order.UndoCredit):
		case fate == withItsPayee:
			if refund.void {
				found = append(found, difference{Entry: refund.Entry, remedy: order.CreditPayee, proved: true})
			}
		case refund.void || !refund.sent:
		case fate == unlisted && refund.Ref >= payers.past.forgotBelow: // Its payment was forged.
		case refund.credited:
			found = append(found, difference{Entry: refund.Entry, remedy: order.VoidRefund, proved: fate == withItsPayer})
		case differs: // It was about to be credited.
			found[at].remedy = order.VoidRefund
			found[at].spent = refund.Amount
			found[at].openedBefore = 0
		}
	}
	return found, append(refundsMissing, paymentsMissing...)
}

// refundsAbroad lists the refunds of payments that the payees' region may have decided twice.
func refundsAbroad(known *charter.Charter, payers, payees confirmed) (refunds []refundAbroad, missing []Missing) {
	if payees.past.forgotBelow == 0 {
		return nil, nil
	}
	both := pair(known, payees, payers)
	for sent, credited := range both.all {
		if e := cmp.Or(credited, sent); e.Purpose == certificate.Refund && e.Ref < payees.past.forgotBelow {
			refunds = append(refunds, refundAbroad{
				Entry: *e, sent: sent != nil && sent.State != certificate.Returned,
				credited: credited != nil, void: credited != nil && credited.Refunded != 0,
			})
		}
	}
	return refunds, both.missing()
}

// fatesOf finds the payments that some refunds give back.
func fatesOf(known *charter.Charter, refunds []refundAbroad, payers, payees confirmed) (map[markedExport]fate, []Missing) {
	if len(refunds) == 0 {
		return nil, nil
	}
	fates := map[markedExport]fate{}
	for _, refund := range refunds {
		fates[markedExport{refund.Ref, refund.RefMark}] = unlisted
	}
	both := pair(known, payers, payees)
	for sent, credited := range both.all {
		payment := cmp.Or(sent, credited)
		of := markedExport{payment.Index, payment.Mark}
		switch _, wanted := fates[of]; {
		case !wanted:
		case !goesBack(sent, credited, payers.past, payees.past):
			fates[of] = withItsPayee
		case sent.State == certificate.Returned && payees.past.cause(*sent) == forgotten:
			fates[of] = withItsPayer
		default:
			fates[of] = onItsWayBack
		}
	}
	return fates, both.missing()
}
