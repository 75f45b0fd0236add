package api_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// operations lists every route of the OpenAPI document, as "GET /v1/…".
func (r *region) operations() (routes []string) {
	var document struct{ Paths map[string]map[string]any }
	if err := json.Unmarshal(r.request("GET /openapi.json", "", nil).body, &document); err != nil {
		r.t.Fatal(err)
	}
	for path, methods := range document.Paths {
		for method := range methods {
			routes = append(routes, strings.ToUpper(method)+" "+path)
		}
	}
	return routes
}

// A new route is taken to be an operator's until it is named here.
var openRoutes = []string{
	"GET /v1/activation", "GET /v1/copied",
	"POST /v1/payments", "POST /v1/orders", "POST /v1/batches", "POST /v1/certificates", "POST /v1/notices", "GET /v1/notices",
	"GET /v1/charter", "GET /v1/payees/{address}", "GET /v1/caps/{source}", "GET /v1/reconciliation", "GET /v1/status", "GET /healthz", "GET /readyz",
}

func isAnyOfficers(route string) bool {
	return slices.Contains([]string{"GET /v1/officers", "GET /v1/cargo/manifest", "POST /v1/cargo/load", "POST /v1/cargo",
		"GET /v1/cargo/health", "POST /v1/cargo/health"}, route)
}

func TestEveryRouteTurnsAwayNoPassAndTheWrongOne(t *testing.T) {
	r := start(t)
	export := r.give(alice, order.Pay{To: charter.Address{Region: 2, Account: 1}, Amount: 1})
	fill := strings.NewReplacer("peers/{peer}", "peers/2", "{number}", "1", "{setting}", "set_limit", "{address}", r.address(alice), "orders/{id}", "orders/"+export.ID.String(), "{id}", export.Export.String())
	network, later := r.Network.Charter.Network, charter.TimeOf(time.Now().Add(time.Hour))
	follower := charter.NewSecret()
	must(0, r.operator.AllowFollower(r.ctx, grantTo(t, follower).Sign(r.officers.Operator, network, r.ID)))(t)
	routes := append(r.operations(), "GET /debug/pprof/heap")
	if len(routes) < 30 {
		t.Fatalf("only %d routes", len(routes))
	}
	for _, route := range routes {
		if slices.Contains(openRoutes, route) {
			continue
		}
		owner, other := r.officers.Operator, r.Member(alice)
		names := strings.Contains(route, "/v1/seen/")
		if names || strings.Contains(route, "/v1/accounts") {
			owner, other = other, owner
		}
		if strings.Contains(route, "/v1/registry") {
			owner = r.officers.Registrars[0]
		}
		approves := strings.Contains(route, "/v1/proposals") || route == "GET /v1/notes" || route == "POST /v1/rolls" || route == "POST /v1/payees"
		if approves || route == "POST /v1/payrolls" {
			owner, other = r.officers.Treasurer, owner
		}
		if strings.Contains(route, "/v1/follower/") {
			owner, other = follower, owner
		}
		if strings.Contains(route, "/v1/peers/") {
			owner, other = r.Network.Regions[2].Operator, owner
		}
		stolen := client.SignPass(r.Member(bob), network, 1, later)
		stolen.Key = owner.Key()
		wrong := map[string]client.Code{
			"": client.CodeNoPass, "junk": client.CodeBadPass, stolen.String(): client.CodeBadPass,
			client.SignPass(owner, network, 2, later).String():             client.CodeBadPass,
			client.SignPass(owner, charter.NetworkID{}, 1, later).String(): client.CodeBadPass,
			client.SignPass(owner, network, 1, 1).String():                 client.CodePassExpired,
		}
		for _, stranger := range []*charter.Secret{other, r.Member(bob), r.officers.Treasurer, r.officers.Registrars[0],
			r.Network.Trustees[0], r.Network.Regions[2].Operator, charter.NewSecret()} {
			if (approves || names) && stranger == r.officers.Registrars[0] {
				continue
			}
			if route == "GET /v1/regions" && r.Network.Charter.InOffice(stranger.Key()) {
				continue
			}
			if isAnyOfficers(route) && (stranger == r.officers.Registrars[0] || stranger == r.officers.Treasurer) {
				continue
			}
			// Anyone may list their own accounts, and a treasurer may see the audit.
			if stranger != owner && route != "GET /v1/accounts" && (route != "GET /v1/audit" || stranger != r.officers.Treasurer) {
				wrong[r.pass(stranger)] = client.CodeForbidden
			}
		}
		for pass, want := range wrong {
			if got := r.request(fill.Replace(route), pass, []byte("{}")); got.problem.Code != want {
				t.Errorf("%s with %.20q: %s %q, want %s", route, pass, got.Status, got.problem.Code, want)
			}
		}
		if got := r.request(fill.Replace(route), r.pass(owner), nil); got.StatusCode == 401 || got.StatusCode == 403 || got.StatusCode == 500 {
			t.Errorf("%s with the right pass: %s", route, got.body)
		}
	}
}

func TestAMemberCannotReachAnothersThingsThroughTheirOwnAccount(t *testing.T) {
	r := start(t)
	paid := r.give(alice, order.Pay{To: charter.Address{Region: 2, Account: 1}, Amount: 1})
	refused(r.as(bob).Export(r.ctx, bob, *paid.Export))(t, client.CodeNotFound)
	refused(r.as(bob).Certificate(r.ctx, bob, *paid.Export))(t, client.CodeNotFound)
	refused(r.as(bob).Order(r.ctx, bob, paid.ID))(t, client.CodeNotFound)
	refused(r.as(bob).Account(r.ctx, 99))(t, client.CodeForbidden)
	refused(r.as(bob).Account(r.ctx, charter.Treasury))(t, client.CodeForbidden)
	if found := must(r.as(bob).FindAccounts(r.ctx))(t); !slices.Equal(found, []string{r.address(bob)}) {
		t.Errorf("bob holds %v", found)
	}
}

func TestAnOperatorCanGiveNoOrder(t *testing.T) {
	r := start(t)
	for _, account := range []charter.AccountID{charter.Treasury, alice} {
		for _, body := range []order.Body{
			order.Pay{To: r.at(bob), Amount: 1}, order.AddKey{Key: r.officers.Operator.Key()},
			order.Recover{Account: alice, Key: r.officers.Operator.Key()}, order.Issue{Number: 2, Amount: 1},
		} {
			r.turnsAway(client.CodeNotEntitled, func() (client.Receipt, error) {
				return r.operator.Once().Send(r.ctx, account, order.NewID(), body)
			})
		}
	}
}

func TestRevokingAKeyEndsItsPassAndItsFeedAtOnce(t *testing.T) {
	r := start(t)
	secret := charter.NewSecret()
	bookkeeper := r.client.As(secret)
	r.give(alice, order.AddKey{Key: secret.Key(), ReadOnly: true})
	for node := range charter.RegionSize {
		must(bookkeeper.Pin(node).Account(r.ctx, alice))(t)
	}
	r.turnsAway(client.CodeNotEntitled, func() (client.Receipt, error) {
		return bookkeeper.Once().Send(r.ctx, alice, order.NewID(), order.Pay{To: r.at(bob), Amount: 1})
	})

	var ended error
	for line, err := range bookkeeper.Feed(r.ctx, alice, 1) {
		if ended = err; line.Seq == 2 {
			r.give(alice, order.RevokeKey{Key: secret.Key()})
			r.give(alice, order.Pay{To: r.at(bob), Amount: 1})
		} else if err == nil {
			t.Fatalf("the revoked key saw %+v", line)
		}
	}
	refused(0, ended)(t, client.CodeForbidden)
	for node := range charter.RegionSize {
		refused(bookkeeper.Pin(node).Account(r.ctx, alice))(t, client.CodeForbidden)
	}
}

func TestReadsWorkWhateverTheNodesClocksSay(t *testing.T) {
	r := start(t)
	const year = 365 * 24 * time.Hour
	for node, skew := range []time.Duration{10 * year, -10 * year, year} {
		if err := r.operator.Pin(node).SetClockSkew(r.ctx, skew); err != nil {
			t.Fatal(err)
		}
	}
	for node := range charter.RegionSize {
		fresh := must(client.New(client.Config{Charter: r.Network.Charter, Region: r.ID}))(t)
		defer fresh.Close()
		must(fresh.As(r.Member(alice)).Pin(node).Account(r.ctx, alice))(t)
		must(fresh.As(r.officers.Operator).Pin(node).Backup(r.ctx))(t).Close()
	}
	refused(0, r.operator.Pin(4).SetClockSkew(r.ctx, year))(t, client.CodeCannot) // It is not rehearsing.
}

func TestOnlyMembersAreToldAPayeesNameAndOnlyOfficersTheFullStatus(t *testing.T) {
	r := start(t)
	r.decree(order.Open{Members: []order.Member{{Key: r.Member(5).Key(), Name: "The bakery"}}}, r.officers.Registrars[0])
	for asker, want := range map[*client.Client]string{r.as(alice): "The bakery", r.client: "", r.client.As(charter.NewSecret()): ""} {
		if payee := must(asker.Payee(r.ctx, 5))(t); payee.Name != want || payee.State != "open" {
			t.Errorf("got %+v, want the name %q", payee, want)
		}
		if status := must(asker.Status(r.ctx))(t); status.Issued != 0 || status.Peers != nil || status.Region != "r1" {
			t.Errorf("%+v", status)
		}
	}
	refused(r.client.Payee(r.ctx, 6))(t, client.CodeNotFound)
}

func TestAPageFromAnotherRegionMayCall(t *testing.T) {
	r := start(t)
	const origin = "Origin: https://r2.example"
	asked := r.request("OPTIONS /v1/payments", "", nil, origin, "Access-Control-Request-Method: POST")
	if asked.StatusCode != http.StatusNoContent || !strings.Contains(asked.Header.Get("Access-Control-Allow-Headers"), "Authorization") {
		t.Errorf("%s %v", asked.Status, asked.Header)
	}
	for _, got := range []response{asked, r.request("GET /v1/charter", "", nil, origin), r.request("GET /v1/nothing", "", nil, origin)} {
		if got.Header.Get("Access-Control-Allow-Origin") != "*" {
			t.Errorf("%s: %v", got.Request.URL, got.Header)
		}
	}
}

func TestAPassInTheURLOpensOnlyAMembersReads(t *testing.T) {
	r := start(t)
	until := charter.TimeOf(time.Now().Add(time.Hour))
	inURL := func(secret *charter.Secret) string {
		return "?pass=" + client.SignPass(secret, r.Network.Charter.Network, r.ID, until).String()
	}
	account := "GET /v1/accounts/" + r.address(alice)
	for request, want := range map[string]client.Code{
		account + inURL(r.Member(alice)):             "",
		account + inURL(r.Member(bob)):               client.CodeForbidden,
		account + "?pass=nonsense":                   client.CodeBadPass,
		"GET /v1/audit" + inURL(r.officers.Operator): client.CodeNoPass,
	} {
		if got := r.request(request, "", nil); got.problem.Code != want {
			t.Errorf("%.60s is answered %s", request, got.body)
		}
	}
}
