package api_test

import (
	"bytes"
	"context"
	"math"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

func withinTimeout(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}

func TestAPassLastsADayAtMost(t *testing.T) {
	r := start(t)
	in := func(life time.Duration) charter.Time { return charter.TimeOf(time.Now().Add(life)) }
	for until, want := range map[charter.Time]client.Code{
		in(23 * time.Hour): "", in(25 * time.Hour): client.CodePassExpired, math.MaxInt64: client.CodePassExpired,
	} {
		pass := client.SignPass(r.officers.Operator, r.Network.Charter.Network, r.ID, until)
		if got := r.request("GET /v1/status", pass.String(), nil).problem; got.Code != want || want != "" && got.Time == 0 {
			t.Errorf("a pass until %d gets %+v", until, got)
		}
	}
}

func TestAFeedEndsWithItsPass(t *testing.T) {
	r := start(t)
	feed := r.hoarder(1<<16).follow(alice, r.Member(alice), 1)[0]
	for _, node := range r.Nodes {
		node.SkewClock(2 * time.Hour)
	}
	nodetest.Eventually(t, "the pass to expire", func(context.Context) bool {
		return r.Nodes[1].Now() > charter.TimeOf(time.Now().Add(time.Hour))
	})
	r.give(alice, order.Pay{To: r.at(bob), Amount: 1, Memo: "private"})
	if sent := r.awaitEnd(feed); strings.Contains(sent, "private") {
		t.Errorf("an expired pass was sent %q", sent)
	}
}

// The node is cut off when it is asked, with a charter that still names the operator.
func TestADismissedOperatorGetsNothingFromANodeThatIsCatchingUp(t *testing.T) {
	r := start(t)
	r.crash(1)
	entry := *r.Network.Charter.Region(r.ID)
	entry.Operators = []charter.Key{charter.NewSecret().Key()}
	must(0, r.client.PostNotice(r.ctx, r.Network.Sign(r.Network.Charter.Next(charter.Amendment{Region: &entry}).Draft())))(t)
	for _, id := range []charter.NodeID{2, 3, 4, 5} {
		r.crash(id)
	}
	r.restart(1)
	var asking sync.WaitGroup
	for _, route := range []string{
		"GET /v1/backup", "POST /v1/links", "GET /v1/audit", "GET /v1/halts", "GET /v1/cargo/manifest", "POST /v1/statements",
	} {
		asking.Go(func() {
			for r.ctx.Err() == nil {
				got := r.requestOnce(route, r.pass(r.officers.Operator), []byte(`{"paused": false}`))
				if got.StatusCode == http.StatusOK {
					t.Errorf("%s is served", route)
				}
				if got.StatusCode == http.StatusOK || got.StatusCode == http.StatusForbidden {
					return
				}
			}
			t.Errorf("%s is never forbidden", route)
		})
	}
	for _, id := range []charter.NodeID{2, 3, 4, 5} {
		r.restart(id)
	}
	asking.Wait()
	if !r.Nodes[1].Pauses().All {
		t.Error("the dismissed operator resumed the links")
	}
}

func TestARevokedKeyLearnsOnlyTheBalancesOfItsOwnOrders(t *testing.T) {
	r := start(t)
	old := charter.NewSecret()
	r.give(alice, order.AddKey{Key: old.Key()})
	own := r.Sign(alice, order.Pay{To: r.at(bob), Amount: 1}, old)
	must(r.client.Submit(r.ctx, own))(t)
	r.give(alice, order.RevokeKey{Key: old.Key()})
	if replayed := must(r.client.As(old).Submit(r.ctx, own))(t); replayed.Balance != opening-1 {
		t.Errorf("its own order is answered %+v", replayed)
	}
	r.give(carol, order.Pay{To: r.at(alice), Amount: 778})
	for _, amount := range []charter.Amount{5000, 1} {
		later := r.Sign(alice, order.Pay{To: r.at(bob), Amount: amount}, r.Member(alice))
		r.client.Submit(r.ctx, later)
		got := r.request("POST /v1/orders?pass="+r.passOf(old, time.Hour).String(), "", must(later.Order.Sign(old))(t).Bytes())
		if !bytes.Contains(got.body, []byte(`"balance_withheld":true`)) || bytes.Contains(got.body, []byte(`"balance":`)) || bytes.Contains(got.body, []byte("17.77")) {
			t.Errorf("its copy of a later order is answered %s", got.body)
		}
	}
}

func TestAForgerCannotTellWhetherABalanceCoversAPayment(t *testing.T) {
	r := startFrugal(t)
	// Once it has spent its share for refusals, a key may make only covered payments.
	for r.Nodes[1].Counts().OverBudget == 0 && r.ctx.Err() == nil {
		var orders []*order.Signed
		for range 50 {
			orders = append(orders, r.payment(alice, 2*opening))
		}
		r.client.Pin(0).Once().SubmitBatch(r.ctx, orders)
	}
	for _, amount := range []charter.Amount{opening, opening + 1} {
		forged := must(r.payment(alice, amount).With(order.Signer{Key: r.Member(alice).Key()}))(t)
		refused(r.client.Pin(0).Once().Submit(r.ctx, forged))(t, client.CodeBadSignature)
	}
}
