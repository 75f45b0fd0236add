package api_test

import (
	"strings"
	"testing"

	"kestrelsound.coop/islandline/internal/knownbug"
	"kestrelsound.coop/islandline/order"
)

// A till has the buyer's signed order, and no pass of the buyer's.
func TestWhoeverSendsAnUnmarkedOrderWithNoPassIsNotToldThePayersBalance(t *testing.T) {
	if knownbug.StillFails(t, "sender-learns-the-payers-balance", "told a caller with no pass the payer's balance") {
		return
	}
	r := start(t)
	paid := r.Sign(alice, order.Pay{To: r.at(bob), Amount: 123}, r.Member(alice))
	uncovered := r.Sign(alice, order.Pay{To: r.at(bob), Amount: 5000}, r.Member(alice))
	for _, attempt := range []struct {
		name   string
		signed *order.Signed
	}{{"a payment", paid}, {"its replay", paid}, {"a refused payment", uncovered}} {
		got := r.request("POST /v1/orders", "", attempt.signed.Bytes(), "Content-Type: application/octet-stream")
		if body := string(got.body); strings.Contains(body, `"balance":877`) || strings.Contains(body, "8.77") {
			t.Errorf("%s told a caller with no pass the payer's balance: %s", attempt.name, body)
		}
	}
}
