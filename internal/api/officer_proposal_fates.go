package api

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/sheet/payroll"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// paymentsWithFates lists a draft's payments. If it was approved, it follows each that is in a run or went to another region.
func (s *officerAPI) paymentsWithFates(view *store.View, draft *order.Signed) []client.ProposedPayment {
	payments := s.paymentsOf(view, draft.Body)
	receipt, _, decided := view.Answered(draft)
	if !decided || receipt.Refusal != ledger.Accepted {
		for at, row := range order.PaymentsOf(draft.Body, draft.Region) {
			payments[at].Closed = isClosed(view, row.To)
		}
		return payments
	}
	capped := payroll.NewCapped(view.View)
	follow := func(at int, paid ledger.RunPayment) {
		state, _ := payroll.Fate(view.View, charter.Treasury, paid)
		payments[at].State, payments[at].Held = string(state), capped.Holds(state, paid)
	}
	switch body := draft.Body.(type) {
	case order.PayRun:
		run := view.Run(charter.Treasury, body.Run)
		for at, row := range body.Rows {
			for paid := range view.RunPayments(charter.Treasury, run, row.To, row.Before) {
				follow(at, paid)
				break
			}
		}
	case order.Pay, order.Refund:
		if to, err := s.node.Charter().ParseAddress(payments[0].To); err == nil && to.Region != draft.Region {
			follow(0, ledger.RunPayment{RunRow: order.RunRow{To: to, Amount: payments[0].Amount}, Number: receipt.Number})
		}
	}
	return payments
}

func isClosed(view *store.View, payee charter.Address) bool {
	if payee.Region != view.Region() {
		return false
	}
	account, _ := view.Account(payee.Account)
	return account.Closed
}
