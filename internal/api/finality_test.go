package api_test

import (
	"encoding/json"
	"net/http"
	"testing"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// "Refused" means that those bytes will never be applied, whoever sends them. A till that is
// pointed at another network, a rehearsal say, is told so, and the payer pays in cash.
func TestAPaymentWithoutANetworkIsNotRefusedAndThenPaid(t *testing.T) {
	meant := start(t)
	body := must(json.Marshal(meant.paymentJSON(meant.Sign(alice, order.Pay{To: meant.at(bob), Amount: 7}, meant.Member(alice)))))(t)
	var first response
	t.Run("another network", func(t *testing.T) {
		first = startRegions(struct{ testing.TB }{t}, 2, 1)[0].request("POST /v1/payments", "", body)
	})
	second := meant.request("POST /v1/payments", "", body)
	if first.problem.Code != client.CodeWrongNetwork || second.StatusCode != http.StatusOK {
		t.Errorf("the payment was called %s (%s), and where it was meant the same bytes got: %s", first.problem.Answer, first.problem.Code, second.body)
	}
}

// While a region is upgraded one node at a time, the next node may know the field and pay.
// The binary form says too_new, which is not final.
func TestAFieldOfANewerVersionIsNotRefusedForGood(t *testing.T) {
	r := start(t)
	payment := r.paymentJSON(r.Sign(alice, order.Pay{To: r.at(bob), Amount: 7}, r.Member(alice)))
	payment["field_of_the_next_version"] = 1
	if got := r.request("POST /v1/payments", "", must(json.Marshal(payment))(t)); got.problem.Code != client.CodeTooNew {
		t.Errorf("the answer is %s: %s", got.problem.Answer, got.problem.Detail)
	}
}
