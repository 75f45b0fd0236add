package outbox

import (
	"testing"

	"kestrelsound.coop/islandline/order"
)

func TestAnOrderAboutOneMandateDoesNotDropTheSavedEndOfAnother(t *testing.T) {
	of := func(body order.Body) *order.Signed {
		return &order.Signed{Order: order.Order{Region: 1, Account: 7, Body: body}}
	}
	end := of(order.EndMandate{Payee: 3, Name: "rent"})
	for later, want := range map[order.Body]bool{
		order.GiveMandate{Payee: 3, Name: "rent", Cap: 1, Every: order.Month}: true,
		order.GiveMandate{Payee: 3, Name: "dues", Cap: 1, Every: order.Month}: false,
		order.EndMandate{Payee: 4, Name: "rent"}:                              false,
	} {
		if got := takesPlaceOf(of(later), end); got != want {
			t.Errorf("%+v takes its place: %t", later, got)
		}
	}
}
