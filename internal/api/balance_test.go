package api_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/limit/schedule"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// A till has the buyer's signed order, and no pass of the buyer's.
func TestWhoeverSendsAnUnmarkedOrderWithNoPassIsNotToldThePayersBalance(t *testing.T) {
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

func (r *region) passOf(secret *charter.Secret, lasts time.Duration) client.Pass {
	return client.SignPass(secret, r.Network.Charter.Network, r.ID, charter.TimeOf(time.Now().Add(lasts)))
}

func TestOnlyAGoodPassOfThePayersEarnsTheBalanceAndABadOneStopsNoOrder(t *testing.T) {
	r := start(t)
	revoked := charter.NewSecret()
	r.give(alice, order.AddKey{Key: revoked.Key()})
	r.give(alice, order.RevokeKey{Key: revoked.Key()})
	forged := r.passOf(r.Member(bob), time.Hour)
	forged.Key = r.Member(alice).Key()
	for name, c := range map[string]struct {
		pass     client.Pass
		cosigner *charter.Secret
		told     bool
	}{
		"the payer":                    {pass: r.passOf(r.Member(alice), time.Hour), told: true},
		"an expired pass":              {pass: r.passOf(r.Member(alice), -time.Hour)},
		"a forged pass":                {pass: forged},
		"the payee":                    {pass: r.passOf(r.Member(bob), time.Hour)},
		"the payee, who signs too":     {pass: r.passOf(r.Member(bob), time.Hour), cosigner: r.Member(bob)},
		"a revoked key that signs too": {pass: r.passOf(revoked, time.Hour), cosigner: revoked},
	} {
		signed := r.Sign(alice, order.Pay{To: r.at(bob), Amount: 1}, r.Member(alice))
		if c.cosigner != nil {
			signed.Countersign(c.cosigner)
		}
		first := r.request("POST /v1/orders?pass="+c.pass.String(), "", signed.Bytes())
		if first.StatusCode != 200 || strings.Contains(string(first.body), `"balance":`) != c.told || strings.Contains(string(first.body), `"balance":0`) {
			t.Errorf("%s was answered %s", name, first.body)
		}
		batch := signed.Append(fmt.Appendf(nil, "Bearer %s\nBearer %s\n", r.passOf(r.Member(carol), time.Hour), c.pass))
		replay := must(client.ParseVerdicts(r.request("POST /v1/batches", "", batch).body, 1))(t)[0]
		if !replay.Receipt.Replayed || (replay.Receipt.Balance != 0) != c.told {
			t.Errorf("in a batch, %s was answered %+v", name, replay)
		}
		if c.cosigner == revoked {
			if got := must(r.client.As(revoked).Submit(r.ctx, must(signed.Order.Sign(revoked))(t)))(t); got.Balance != 0 {
				t.Errorf("%s was told %+v of its own copy", name, got)
			}
		}
	}
}

// Anyone can sign passes with any number of keys.
func TestTheManyPassesOfABatchWaitForTurnsAtACore(t *testing.T) {
	r := start(t)
	var batch []byte
	for range client.MaxBatch - 1 {
		batch = fmt.Appendf(batch, "Bearer %s\n", r.passOf(charter.NewSecret(), time.Hour))
	}
	batch = fmt.Appendf(batch, "Bearer %s\n", r.passOf(r.Member(alice), time.Hour))
	batch = r.payment(alice, 1).Append(batch)
	before := r.Nodes[1].Cores.Totals(schedule.Batch)
	nodetest.Eventually(t, "the batch to be decided", func(context.Context) bool {
		verdicts, err := client.ParseVerdicts(r.request("POST /v1/batches", "", batch).body, 1)
		return err == nil && verdicts[0].Receipt.Balance == opening-1
	})
	if turns := r.Nodes[1].Cores.Totals(schedule.Batch).Done - before.Done; turns < 16 {
		t.Errorf("%d passes took %d turns", client.MaxBatch, turns)
	}
}
