package api_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// startFrugal starts a region in which a key may write 128 KiB at once.
func startFrugal(t *testing.T) *region {
	r := start(t)
	for _, stop := range r.stops {
		stop()
	}
	r.StopAll()
	for id, config := range r.Configs {
		config.BudgetBytes = 128 << 10
		r.Configs[id] = config
	}
	r.StartAll()
	for id := range r.Nodes {
		r.serve(id)
	}
	return r
}

func TestAnOrderOverBudgetIsToldHowLongToWaitOnEveryRoute(t *testing.T) {
	r := startFrugal(t)
	share := order.Share{To: alice, Amount: 1, Memo: strings.Repeat("m", order.MaxMemoBytes)}
	first := r.client.Pin(0)
	must(first.Submit(r.ctx, r.Sign(alice, order.PayMany{Shares: slices.Repeat([]order.Share{share}, 1000)}, r.Member(alice))))(t)
	late := r.payment(alice, 1)

	network := r.Network.Charter
	payment := client.Payment{
		From: network.FormatAddress(r.at(alice)), To: network.FormatAddress(r.at(dave)), Amount: 1,
		ID: late.ID, Key: late.Signers[0].Key, Signature: late.Signers[0].Signature,
	}
	for path, body := range map[string][]byte{"/v1/orders": late.Bytes(), "/v1/payments": must(json.Marshal(payment))(t)} {
		for range 2 { // The second payment on a connection takes the fast path.
			response := must(r.http.Post("https://"+network.Region(r.ID).Nodes[0].API+path, "application/json", bytes.NewReader(body)))(t)
			var problem client.Problem
			json.NewDecoder(response.Body).Decode(&problem)
			response.Body.Close()
			if wait := response.Header.Get("Retry-After"); response.StatusCode != 429 || wait != "60" || problem.Code != client.CodeOverBudget {
				t.Errorf("%s answers %d, Retry-After %q, %+v", path, response.StatusCode, wait, problem)
			}
		}
	}

	// The client waits as it was told, so it asks once before its time is up.
	for name, send := range map[string]func(context.Context) error{
		"alone": func(ctx context.Context) error {
			_, err := first.Submit(ctx, late)
			return err
		},
		"in a batch": func(ctx context.Context) error { return first.SubmitBatch(ctx, []*order.Signed{late})[0].Err },
	} {
		before := r.Nodes[1].Counts().OverBudget
		ctx, cancel := context.WithTimeout(r.ctx, 2*time.Second)
		problem, _ := errors.AsType[*client.Problem](send(ctx))
		cancel()
		asked := r.Nodes[1].Counts().OverBudget - before
		if problem == nil || problem.Answer != client.Busy || problem.RetryAfter != client.MaxRetryAfter || asked != 1 {
			t.Errorf("%s, it was sent %d times, and got %+v", name, asked, problem)
		}
	}

	r.decree(order.SetBudget{Account: alice, Times: 10}, r.officers.Registrars...)
	if receipt := must(r.as(alice).Submit(r.ctx, late))(t); receipt.Replayed || receipt.Balance != opening-1 {
		t.Errorf("after the raise: %+v", receipt)
	}
}

// Such an order would write a refusal, and could be signed again without end.
func TestARevocationOfAnEraThatHasEndedDoesNotPassTheBudget(t *testing.T) {
	r := startFrugal(t)
	spare := charter.NewSecret().Key()
	r.give(alice, order.AddKey{Key: spare})
	r.setClocks(2*time.Hour, "time_jumped")
	r.setClocks(0)
	share := order.Share{To: alice, Amount: 1, Memo: strings.Repeat("m", order.MaxMemoBytes)}
	first := r.client.Pin(0)
	must(first.Submit(r.ctx, r.Sign(alice, order.PayMany{Shares: slices.Repeat([]order.Share{share}, 1000)}, r.Member(alice))))(t)

	revocation := r.Sign(alice, order.RevokeKey{Key: spare}, r.Member(alice)).Order
	revocation.NotAfter = must(first.Deadline(r.ctx, time.Hour))(t)
	revocation.Era = order.EraAfter(0)
	signed := must(revocation.Sign(r.Member(alice)))(t)
	var code client.Code
	nodetest.Eventually(t, "a definite answer", func(ctx context.Context) bool {
		_, err := first.Once().Submit(ctx, signed)
		code = client.CodeOf(err)
		return code == client.CodeOverBudget || code == client.CodeExpired || err == nil
	})
	if code != client.CodeOverBudget {
		t.Errorf("it was answered %q", code)
	}
}
