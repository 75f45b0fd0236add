package api_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

func TestAPaymentIsAppliedOnceAndSeenThroughEveryNode(t *testing.T) {
	r := start(t)
	payment := r.Sign(alice, order.Pay{To: r.at(bob), Amount: 240, Memo: "<herring> & \"ale\" ø"}, r.Member(alice))
	for node := range charter.RegionSize {
		receipt := must(r.as(alice).Pin(node).Submit(r.ctx, payment))(t)
		if receipt.ID != payment.ID || receipt.Balance != 760 || node > 0 && !receipt.Replayed || receipt.Export != nil {
			t.Errorf("through node %d: %+v", node, receipt)
		}
		if got := must(r.as(bob).Pin((node+1)%charter.RegionSize).Account(r.ctx, bob))(t); got.Balance != 1240 || got.Seq != 2 {
			t.Errorf("the payee reads %+v", got)
		}
	}
	line := r.history(bob, client.HistoryQuery{After: 1})[0]
	want := client.Line{Seq: 2, Time: line.Time, Kind: client.KindReceived, Amount: 240, Balance: 1240,
		Counterparty: r.address(alice), Order: payment.ID, Memo: payment.Body.(order.Pay).Memo, Meaning: client.Meaning{Purpose: client.PurposePayment}}
	if line != want {
		t.Errorf("got %+v, want %+v", line, want)
	}
	refused(r.as(alice).Send(r.ctx, alice, payment.ID, order.Pay{To: r.at(bob), Amount: 1}))(t, client.CodeIDConflict)

	// A node that has missed a payment shows nothing until it can learn of it.
	r.crash(1)
	r.give(alice, order.Pay{To: r.at(bob), Amount: 10})
	for _, id := range []charter.NodeID{2, 3, 4, 5} {
		r.crash(id)
	}
	r.restart(1)
	if got, err := r.as(bob).Pin(0).Once().Account(r.ctx, bob); err == nil {
		t.Errorf("alone, it shows %+v", got)
	}
	for _, id := range []charter.NodeID{2, 3, 4, 5} {
		r.restart(id)
	}
	if got := must(r.as(bob).Pin(0).Account(r.ctx, bob))(t); got.Balance != 1250 {
		t.Errorf("with the others back, it shows %+v", got)
	}
}

func TestARefusalIsRememberedWithItsReceipt(t *testing.T) {
	r := start(t)
	overdraft := r.Sign(alice, order.Pay{To: r.at(bob), Amount: 1500}, r.Member(alice))
	refused(r.as(alice).Order(r.ctx, alice, overdraft.ID))(t, client.CodeNotFound)
	first, err := r.as(alice).Submit(r.ctx, overdraft)
	if err == nil || !strings.Contains(err.Error(), "the balance is 10.00 KSD and the payment is 15.00 KSD") {
		t.Error(err)
	}
	r.give(bob, order.Pay{To: r.at(alice), Amount: opening})
	refused(r.as(alice).Submit(r.ctx, overdraft))(t, client.CodeInsufficientFunds)
	first.Replayed = false
	if found := must(r.as(alice).Order(r.ctx, alice, overdraft.ID))(t); found != first || found.Refusal != client.CodeInsufficientFunds {
		t.Errorf("found %+v, first given %+v", found, first)
	}
}

func (r *region) paymentJSON(signed *order.Signed) map[string]any {
	pay := signed.Body.(order.Pay)
	return map[string]any{
		"from": r.address(signed.Account), "to": r.Network.Charter.FormatAddress(pay.To), "amount": pay.Amount,
		"id": signed.ID, "key": signed.Signers[0].Key, "signature": signed.Signers[0].Signature,
	}
}

func TestABadPaymentGetsAClearErrorAndLeavesItsIDFree(t *testing.T) {
	r := start(t)
	genuine := r.Sign(alice, order.Pay{To: r.at(bob), Amount: 5}, r.Member(alice))
	for _, c := range []struct {
		field string
		value any
		want  client.Code
	}{
		{"amount", 6, client.CodeBadSignature},
		{"to", r.address(carol), client.CodeBadSignature},
		{"amount", 0, client.CodeMalformed},
		{"amount", -5, client.CodeMalformed},
		{"amount", 5.5, client.CodeMalformed},
		{"amount", charter.MaxAmount + 1, client.CodeMalformed},
		{"amount", 1e30, client.CodeMalformed},
		{"ammount", 5, client.CodeTooNew},
		{"id", "7f3a", client.CodeMalformed},
		{"memo", strings.Repeat("x", 141), client.CodeMalformed},
		{"memo", strings.Repeat("x", 5000), client.CodeTooLarge},
		{"to", strings.Replace(r.address(bob), "-2-", "-3-", 1), client.CodeBadAddress},
		{"from", r.Network.Charter.FormatAddress(charter.Address{Region: 2, Account: alice}), client.CodeWrongRegion},
		{"from", r.address(99), client.CodeUnknownAccount},
		{"network", charter.NetworkID{1}, client.CodeWrongNetwork},
		{"key", r.Member(bob).Key(), client.CodeNotEntitled},
	} {
		payment := maps.Clone(r.paymentJSON(genuine))
		payment[c.field] = c.value
		got := r.request("POST /v1/payments", "", must(json.Marshal(payment))(t)).problem
		if got.Answer != c.want.Answer() || got.Code != c.want || got.Receipt != nil {
			t.Errorf("%s = %.20v: got %+v, want %s", c.field, c.value, got, c.want)
		}
	}
	twice := append([]byte(`{"amount":500,`), must(json.Marshal(r.paymentJSON(genuine)))(t)[1:]...)
	if got := r.request("POST /v1/payments", "", twice); got.problem.Code != client.CodeMalformed {
		t.Errorf("two amounts: %s", got.body)
	}
	if receipt := must(r.as(alice).Submit(r.ctx, genuine))(t); receipt.Balance != opening-5 {
		t.Errorf("afterwards: %+v", receipt)
	}
}

func TestEachOrderOfABatchStandsAlone(t *testing.T) {
	r := start(t)
	abroad := charter.Address{Region: 2, Account: 7}
	forged := r.Sign(carol, order.Pay{To: r.at(bob), Amount: 1}, r.Member(carol))
	forged.Signers[0].Signature[0]++
	orders := []*order.Signed{
		r.Sign(alice, order.Pay{To: abroad, Amount: 1}, r.Member(alice)),
		forged,
		r.Sign(bob, order.Pay{To: r.at(alice), Amount: 9999}, r.Member(bob)),
		r.Sign(charter.Treasury, order.Open{Members: []order.Member{{Key: r.Member(5).Key()}}}, r.officers.Registrars[0]),
	}
	results := r.as(bob).SubmitBatch(r.ctx, orders)
	for i, want := range []client.Code{"", client.CodeBadSignature, client.CodeInsufficientFunds, ""} {
		if client.CodeOf(results[i].Err) != want {
			t.Fatalf("order %d: %+v", i, results[i])
		}
	}
	if *results[0].Receipt.Export != (client.ExportID{Source: 1, Destination: 2}) || results[2].Receipt.Balance != opening || results[3].Receipt.Opened != r.address(5) {
		t.Errorf("%+v", results)
	}

	damaged := orders[0].Append(orders[3].Bytes())
	damaged[1] = '?'
	var verdicts []client.Verdict
	r.outwait("the sound order", func() (unavailable bool) {
		verdicts = must(client.ParseVerdicts(r.request("POST /v1/batches", "", append(damaged, 0xff)).body, 3))(t)
		return verdicts[1].Problem != nil && verdicts[1].Problem.Code == client.CodeUnavailable
	})
	if verdicts[0].Problem.Code != client.CodeMalformed || !verdicts[1].Receipt.Replayed || verdicts[2].Problem.Code != client.CodeMalformed {
		t.Errorf("%+v", verdicts)
	}
	if got := r.request("POST /v1/batches", "", bytes.Repeat(forged.Bytes(), client.MaxBatch+1)); got.problem.Code != client.CodeTooLarge {
		t.Errorf("an overlong batch: %s", got.Status)
	}
}

func TestWithoutAMajorityNothingIsRefusedOrRead(t *testing.T) {
	r := start(t)
	for _, id := range []charter.NodeID{3, 4, 5} {
		r.crash(id)
	}
	payment := r.Sign(alice, order.Pay{To: r.at(bob), Amount: 1}, r.Member(alice))
	if _, err := r.client.Pin(0).Once().Submit(r.ctx, payment); !errors.Is(err, client.ErrBusy) && !errors.Is(err, client.ErrUnknown) {
		t.Errorf("a payment: %v", err)
	}
	if _, err := r.as(alice).Pin(0).Once().Account(r.ctx, alice); client.CodeOf(err) != client.CodeUnavailable {
		t.Errorf("a read: %v", err)
	}
	if status := must(r.client.Pin(0).Status(r.ctx))(t); status.Ready || status.WaitingFor == "" || r.requestOnce("GET /readyz", "", nil).StatusCode != 503 {
		t.Errorf("status: %+v", status)
	}
	r.restart(3)
	if receipt := must(r.as(alice).Submit(r.ctx, payment))(t); receipt.Balance != opening-1 {
		t.Errorf("afterwards: %+v", receipt)
	}
}

// A leader that has just lost its majority puts an order in its log, and commits
// it when the majority is back.
func TestAnOrderThatIsAppliedLateWasNeverCalledBusy(t *testing.T) {
	r := start(t)
	nodetest.Eventually(t, "an order that is applied late", func(context.Context) bool {
		leader := r.Any().Leader()
		if leader == 0 {
			return false
		}
		var absent []charter.NodeID
		for id := range r.Nodes {
			if id != leader && len(absent) < 3 {
				absent = append(absent, id)
			}
		}
		payment := r.Sign(alice, order.Pay{To: r.at(bob), Amount: 1}, r.Member(alice))
		through := r.client.Pin(int(leader - 1)).Once()
		for _, id := range absent {
			r.crash(id)
		}
		_, first := through.Submit(r.ctx, payment)
		for _, id := range absent {
			r.restart(id)
		}
		late := must(r.client.Submit(r.ctx, payment))(t).Replayed
		if late && !errors.Is(first, client.ErrUnknown) {
			t.Errorf("it was applied, having been answered %v", first)
		}
		return late
	})
}

func FuzzOnlyASignedRequestMovesMoney(f *testing.F) {
	r := start(f)
	routes := []string{"/v1/payments", "/v1/orders", "/v1/batches", "/v1/certificates", "/v1/notices"}
	// Each fuzzing process has a region of its own, and must know this same order.
	unsigned := order.Order{Network: r.Network.Charter.Network, Region: r.ID, Account: alice, Body: order.Pay{To: r.at(bob), Amount: 5}}
	genuine := must(unsigned.Sign(r.Member(alice)))(f)
	must(r.client.Submit(r.ctx, genuine))(f)
	for route := range routes {
		f.Add(uint8(route), must(json.Marshal(r.paymentJSON(genuine)))(f))
		f.Add(uint8(route), genuine.Bytes())
		f.Add(uint8(route), []byte("null"))
	}
	f.Fuzz(func(t *testing.T, route uint8, body []byte) {
		r := r.within(t)
		if got := r.request("POST "+routes[int(route)%len(routes)], "", body); got.StatusCode == 500 {
			t.Errorf("%s", got.body)
		}
		if account := r.account(alice); account.Balance != opening-5 || account.Seq != 2 {
			t.Errorf("%+v", account)
		}
	})
}
