package node

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A till has seen an order from each of its customers, and sends too few forgeries in any one name to besiege it.
func TestForgeriesSpreadOverManyPayersDoNotKeepTheNodesRoom(t *testing.T) {
	const names, each = 64, maxOrdersInFlight / 64
	forgery, err := order.Order{Region: 1, Account: 1, Body: order.Pay{To: charter.Address{Region: 1, Account: 2}, Amount: 1}}.With(order.Signer{})
	if err != nil {
		t.Fatal(err)
	}
	a := newAdmission()
	var inFlight []ticket
	// Each round fills the room, and then the oldest forgery in each name is found out.
	for range each {
		for i := range names * each {
			forged := ticket{payer: payer{account: charter.AccountID(1 + i%names)}}
			if !a.mustVet(forged) && a.enter(forgery, forged, false) {
				inFlight = append(inFlight, forged)
			}
		}
		for _, forged := range inFlight[:names] {
			a.leave(forgery, forged, &Answer{Err: order.ErrSignature})
		}
		inFlight = inFlight[names:]
	}
	if len(inFlight) > maxOrdersInFlight/2 {
		t.Errorf("forgeries still hold %d of %d places", len(inFlight), maxOrdersInFlight)
	}
}
