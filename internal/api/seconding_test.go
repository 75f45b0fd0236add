package api_test

import (
	"context"
	"sync/atomic"
	"testing"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/api"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/order"
)

// An oddNode is seconded by nobody once it differs, and never finds that out.
type oddNode struct {
	api.Node
	differs atomic.Bool
}

func (n *oddNode) AwaitSecond(ctx context.Context, since node.Standing) bool {
	return !n.differs.Load() && n.Node.AwaitSecond(ctx, since)
}

func TestNothingThatWasReadIsSentUnlessItIsSeconded(t *testing.T) {
	r, odd := start(t), new(oddNode)
	r.beneath = func(n api.Node) api.Node {
		odd.Node = n
		return odd
	}
	r.crash(1)
	r.restart(1)
	till := r.live(0, bob, r.Member(bob))
	shown := till.heard
	odd.differs.Store(true)

	account := "GET /v1/accounts/" + r.address(alice)
	for _, line := range []string{
		"GET /v1/accounts", account, account + "/history", account + "/exports", account + "/feed", account + "/live",
		account + "/orders/" + order.NewID().String(), // Not found.
		"GET /v1/accounts/" + r.address(bob),          // Forbidden.
		"GET /v1/payees/" + r.address(bob), "GET /v1/payees/" + r.address(bob) + "?recent=true", "GET /v1/payees/" + r.address(99),
		"GET /v1/notices",
	} {
		if got := r.request(line, r.pass(r.Member(alice)), nil); got.problem.Code != client.CodeUnavailable {
			t.Errorf("%s is answered %s", line, got.Status)
		}
	}

	r.give(alice, order.Pay{To: r.at(bob), Amount: 5})
	for till.readPiece() {
		if till.heard > shown {
			t.Fatal("a feed has sent a line")
		}
	}
}
