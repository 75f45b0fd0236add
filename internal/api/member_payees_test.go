package api_test

import (
	"context"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

func (r *region) scanOf(account charter.AccountID) string {
	return "GET /v1/payees/" + r.address(account) + "?recent=true"
}

func TestAScanKnowsAPayerAndAPayeeWhoHaveJustJoined(t *testing.T) {
	r := start(t)
	for id := charter.AccountID(5); id < 15; id++ {
		r.decree(order.Open{Members: []order.Member{{Key: r.Member(id).Key(), Name: "Newcomer"}}}, r.officers.Registrars[0])
		got := r.request(r.scanOf(id), r.pass(r.Member(id)), nil)
		var payee client.Payee
		if err := json.Unmarshal(got.body, &payee); err != nil || payee.Name != "Newcomer" || payee.State != "open" {
			t.Fatalf("got %s", got.body)
		}
	}
	if got := r.request("GET /v1/payees/"+r.address(bob)+"?recent=soon", "", nil); got.problem.Code != client.CodeMalformed {
		t.Errorf("got %s", got.body)
	}
}

// Each asks at once, while the node may still be current by a scan's measure.
func TestANodeWithNoQuorumAnswersOnlyScansThatSayYesAndThoseForASecond(t *testing.T) {
	for name, ask := range map[string]func(*region) response{
		"an account that it does not know": func(r *region) response { return r.requestOnce(r.scanOf(99), "", nil) },
		"a payer whom it does not know": func(r *region) response {
			return r.requestOnce(r.scanOf(bob), r.pass(charter.NewSecret()), nil)
		},
		"a read that is no scan": func(r *region) response { return r.requestOnce("GET /v1/payees/"+r.address(bob), "", nil) },
		"a scan after that second": func(r *region) response {
			nodetest.Eventually(r.t, "the node to be out of date", func(context.Context) bool { return !r.Nodes[1].CurrentWithin(time.Second) })
			return r.requestOnce(r.scanOf(bob), "", nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t)
			nodetest.Eventually(t, "the node to be current", func(context.Context) bool { return r.Nodes[1].CurrentWithin(time.Second / 2) })
			for id := charter.NodeID(2); id <= 4; id++ {
				r.crash(id)
			}
			if got := ask(r); got.StatusCode != http.StatusServiceUnavailable {
				t.Errorf("got %s", got.body)
			}
		})
	}
}
