package api_test

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

func TestASuspendedKeyIsAStrangerOnEveryRoute(t *testing.T) {
	for _, office := range []string{"registrar", "treasurer", "operator"} {
		t.Run(office, func(t *testing.T) {
			r := start(t)
			stolen := map[string]*charter.Secret{"registrar": r.officers.Registrars[0], "treasurer": r.officers.Treasurer, "operator": r.officers.Operator}[office]
			signers := slices.DeleteFunc(append([]*charter.Secret{r.officers.Treasurer}, r.officers.Registrars...), func(s *charter.Secret) bool { return s == stolen })
			r.decree(order.Suspend{Officer: stolen.Key()}, signers...)
			nodetest.Eventually(t, "the node to catch up", func(ctx context.Context) bool { return r.Nodes[1].CatchUp(ctx) == nil })

			fill := strings.NewReplacer("{peer}", "2", "{number}", "1", "{setting}", "set_limit", "{address}", r.address(charter.Treasury), "{id}", order.ID{}.String())
			for _, route := range r.operations() {
				if slices.Contains(openRoutes, route) || route == "GET /v1/accounts" {
					continue
				}
				stranger := r.request(fill.Replace(route), r.pass(charter.NewSecret()), []byte("{}"))
				if got := r.request(fill.Replace(route), r.pass(stolen), []byte("{}")); got.StatusCode == http.StatusOK || got.problem.Code != stranger.problem.Code {
					t.Errorf("%s: %s %q, and a stranger gets %q", route, got.Status, got.problem.Code, stranger.problem.Code)
				}
			}
			for route, secret := range map[string]string{"GET /v1/status": `"full"|"overview"`, "GET /v1/accounts": r.address(charter.Treasury)} {
				body := string(r.request(route, r.pass(stolen), nil).body)
				if slices.ContainsFunc(strings.Split(secret, "|"), func(word string) bool { return strings.Contains(body, word) }) {
					t.Errorf("%s shows %s", route, body)
				}
			}
			if body := string(r.request("GET /v1/notices", r.pass(stolen), nil).body); !strings.Contains(body, `"withheld":true`) {
				t.Errorf("the statements are shown: %s", body)
			}
		})
	}
}
