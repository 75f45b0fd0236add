package ingress

import (
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/replica/replicatest"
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
			if !a.mustPreverify(forged) && a.enter(forgery, forged, false) {
				inFlight = append(inFlight, forged)
			}
		}
		for _, forged := range inFlight[:names] {
			a.leave(forgery, forged, &replica.Answer{Err: order.ErrSignature})
		}
		inFlight = inFlight[names:]
	}
	if len(inFlight) > maxOrdersInFlight/2 {
		t.Errorf("forgeries still hold %d of %d places", len(inFlight), maxOrdersInFlight)
	}
}

func TestOneLongOrderThatAnyoneCouldSendBeginsASiege(t *testing.T) {
	share := order.Share{To: 2, Amount: 1, Memo: strings.Repeat("w", order.MaxMemoBytes)}
	payroll := replicatest.InTreasury(1, order.PayMany{Shares: slices.Repeat([]order.Share{share}, 1000)}, replicatest.Network.Regions[1].Treasurer)
	for signed, want := range map[*order.Signed]bool{payroll: true, treasuryPays(1, 1)[0]: false} {
		a := newAdmission()
		a.enter(signed, ticket{}, false)
		a.leave(signed, ticket{}, &replica.Answer{Replayed: true})
		if a.mustPreverify(ticket{}) != want {
			t.Errorf("after a copy of %d bytes, the payer is besieged: %t", signed.Size(), !want)
		}
	}
}
