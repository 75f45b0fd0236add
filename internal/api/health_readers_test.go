package api_test

import (
	"net/http"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

func TestOnlyServingOfficersAndTrusteesSeeTheRegionsHealth(t *testing.T) {
	r := start(t)
	follower := charter.NewSecret()
	const route = "GET /v1/regions"
	abroad := r.Network.Regions[2]
	for _, reader := range []*charter.Secret{r.officers.Operator, r.officers.Treasurer, r.officers.Registrars[0], r.Network.Trustees[0], abroad.Operator, abroad.Registrars[0]} {
		// The second region has never run.
		if got := r.request(route, r.pass(reader), nil); got.StatusCode != http.StatusOK || !strings.Contains(string(got.body), "region_silent") {
			t.Errorf("an officer gets %s: %s", got.Status, got.body)
		}
	}
	r.decree(order.Suspend{Officer: r.officers.Treasurer.Key()}, r.officers.Registrars...)
	must(0, r.operator.AllowFollower(r.ctx, grantTo(t, follower).Sign(r.officers.Operator, r.Network.Charter.Network, r.ID)))(t)
	strangers := map[string]string{
		"nobody": "", "a member": r.pass(r.Member(alice)), "a stranger": r.pass(charter.NewSecret()), "the follower": r.pass(follower),
		"a node": r.pass(r.officers.Nodes[1].Checkpoint[0]), "a suspended treasurer": r.pass(r.officers.Treasurer),
	}
	for who, pass := range strangers {
		for _, closed := range []string{route, "GET /v1/cargo/health", "POST /v1/cargo/health"} {
			if code := r.request(closed, pass, nil).problem.Code; code != client.CodeForbidden && code != client.CodeNoPass {
				t.Errorf("%s gets %q from %s", who, code, closed)
			}
		}
		if body := string(r.request("GET /v1/status", pass, nil).body); strings.Contains(body, "region_silent") {
			t.Errorf("%s is shown %s", who, body)
		}
	}
	if got := r.request("GET /v1/cargo/health", r.pass(r.officers.Registrars[0]), nil); got.StatusCode != http.StatusOK {
		t.Errorf("a registrar, who may have to load the drive, gets %s", got.Status)
	}
}
