package ledger

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// Whoever a thief paid from a purse may refund it, before the purse is repaid or after. That much is
// counted as made good, so that it is not repaid, or is charged by the next corrections if it has been.

// madeGood is what counts against his spending, other than repayments.
func (s *spending) madeGood() charter.Amount { return addUpToMax(s.overspared, s.cameBack) }

// addRefundsOf counts what has been refunded of an export of the thief's.
func (s *spending) addRefundsOf(e *Export) {
	if s.history == nil || e.State.Open() {
		return
	}
	// Few have been refunded, and a mark takes many reads.
	if _, some := first(under[count](s.view, refundedTable, key(uint64(e.Destination), e.Index))); !some {
		return
	}
	refunded := s.view.RefundedBy(e.Destination, e.Index, s.view.ExportMark(e.Destination, e.Index), e.Record.Payer)
	s.cameBack = addUpToMax(s.cameBack, min(refunded, e.Record.Amount))
}

// addLocalRefund counts a line, if it gave back some of a payment that the thief made in this region.
func (s *spending) addLocalRefund(line *Posting) {
	if s.history == nil || line.Kind != RefundReceived || line.Counterparty.Region != s.view.summary().Region {
		return
	}
	payee := line.Counterparty.Account
	_, signed, found := s.view.Receipt(payee, line.Order)
	if !found || payee == line.Account {
		return
	}
	refund, _ := signed.Body.(order.Refund)
	received, _ := s.view.Posting(payee, refund.Posting)
	if s.signedByThief(line.Account, received.Order) && !s.view.cameBackWhole(s.home, payee, received.Amount, received.Order) {
		s.cameBack = addUpToMax(s.cameBack, line.Amount)
	}
}
