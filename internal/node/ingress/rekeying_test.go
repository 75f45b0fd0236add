package ingress

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// Hundreds of these from one traveller held every payment up for more than a second.
func TestFewOrdersThatEachPurseMustBeToldOfAreInFlightAtOnce(t *testing.T) {
	ticketFor := func(body order.Body) (*order.Signed, ticket) {
		signed := &order.Signed{Order: order.Order{Account: 1, Body: body}}
		return signed, ticket{payer: payerOf(nil, signed)}
	}
	for _, body := range []order.Body{order.AddKey{Key: charter.Key{1}}, order.SetLimit{Daily: 5}} {
		a, admitted := newAdmission(), 0
		for signed, ticket := ticketFor(body); a.enter(signed, ticket, false); {
			admitted++
		}
		if admitted == 0 || admitted > 4 {
			t.Errorf("%d orders to %s were let in", admitted, body.Kind())
		}
		if signed, ticket := ticketFor(order.Pay{Amount: 1}); !a.enter(signed, ticket, false) {
			t.Errorf("orders to %s kept her payment out", body.Kind())
		}
	}
}
