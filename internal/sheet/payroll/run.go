package payroll

import (
	"errors"
	"fmt"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
)

// ErrNoRuns means that the region is below the floor, where its ledger could not keep a payroll from being paid twice.
var ErrNoRuns = errors.New("this needs level 3, which the region's operator has not yet activated")

// ReadRun is a node's answer to [Books.Run]. mayRead says which of the payer's other purses the asker may read.
func ReadRun(view ledger.View, network *charter.Charter, account ledger.Account, mayRead func(charter.AccountID) bool, name, from string) (page client.RunPage, err error) {
	var payee charter.Address
	var sum charter.Amount
	if _, err := fmt.Sscanf(from, "%d-%d-%d", &payee.Region, &payee.Account, &sum); err != nil && from != "" {
		return page, errors.New("from must be the next of an earlier page")
	}
	payer := account.FirstPurse()
	run := view.Run(payer, name)
	page = client.RunPage{Began: view.RunOrder(payer, run).Time, Follows: view.RunOrders(payer), Payments: []client.RunPayment{}}
	page.Since = view.Levels().Activation3.Time
	for place := page.Follows; from == "" && place > 0 && page.Follows-place < client.MaxPage; place-- {
		if made := view.RunOrder(payer, place); mayRead(made.Account) {
			page.Orders = append(page.Orders, client.RunOrder{ID: made.ID, Run: made.Name, Time: made.Time})
		}
	}
	capped := NewCapped(view)
	for paid := range view.RunPayments(payer, run, payee, sum) {
		if len(page.Payments) == client.MaxPage {
			page.Next = fmt.Sprintf("%d-%d-%d", paid.To.Region, paid.To.Account, paid.Before)
			break
		}
		made := view.RunOrder(payer, paid.Order)
		if page.Hidden = !mayRead(made.Account); page.Hidden {
			break
		}
		state, refunded := Fate(view, made.Account, paid)
		page.Payments = append(page.Payments, client.RunPayment{
			To: network.FormatAddress(paid.To), Amount: paid.Amount, Memo: paid.Memo, Time: made.Time, State: string(state), Refunded: refunded,
			Held: capped.Holds(state, paid),
		})
	}
	return page, nil
}

// Fate says what has become of a payment, and how much of it was given back.
func Fate(view ledger.View, payer charter.AccountID, paid ledger.RunPayment) (state State, refunded charter.Amount) {
	if state, refunded = fateOf(view, view.Region(), payer, paid); refunded >= paid.Amount {
		state = Refunded
	}
	return state, refunded
}

func fateOf(view ledger.View, here charter.RegionID, payer charter.AccountID, paid ledger.RunPayment) (_ State, refunded charter.Amount) {
	there := paid.To.Region
	if there == here {
		return Paid, view.Refunded(paid.To.Account, here, paid.Number, 0)
	}
	switch export, _ := view.Export(there, paid.Number); {
	case export.State.Open():
		return OnItsWay, 0
	case export.State == ledger.Delivered:
		return Paid, view.RefundedBy(there, paid.Number, view.ExportMark(there, paid.Number), payer)
	case export.Reason == certificate.Cancelled:
		return Refunded, 0
	}
	return Returned, 0
}
