package api_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// cureNeighbour tells the region that the keys of region 2 were stolen.
func (r *region) cureNeighbour() {
	r.t.Helper()
	entry := *r.Network.Charter.Region(2)
	entry.Generation++
	entry.Nodes = slices.Clone(entry.Nodes)
	for i := range entry.Nodes {
		entry.Nodes[i].CheckpointKey = charter.NewSecret().Key()
	}
	cure := r.Network.Sign(r.Network.Charter.Next(charter.Amendment{Region: &entry}).Draft())
	if err := r.client.PostNotice(r.ctx, cure); err != nil {
		r.t.Fatal(err)
	}
}

func TestACertificateOfAClosedStreamIsNotSaidToHaveArrived(t *testing.T) {
	r := start(t)
	thief := certificatetest.NewSource(r.Network, 2, 1, certificate.Exports)
	thief.Export(certificate.Export{Payer: 1, Payee: dave, Amount: 500})
	r.cureNeighbour()
	refused(r.client.HandIn(r.ctx, thief.Slice(0, 1)))(t, client.CodeCannot)
}

func TestAThiefsKeyLearnsNoNamesAfterTheCure(t *testing.T) {
	r := start(t)
	r.decree(order.Open{Members: []order.Member{{Key: r.Network.Secret("eve").Key(), Name: "Eve"}}}, r.officers.Registrars[0])
	secret := r.Network.Secret("thief")
	thief := certificatetest.NewSource(r.Network, 2, 1, certificate.Controls)
	thief.Control(certificatetest.FoundingChange(2, certificate.VisitorChange{Home: 77, Keys: []charter.Key{secret.Key()}}))
	must(r.client.HandIn(r.ctx, thief.Slice(0, 1)))(t)
	r.cureNeighbour()
	if payee := must(r.client.As(secret).Payee(r.ctx, dave+1))(t); payee.Name != "" {
		t.Errorf("the thief is told of %+v", payee)
	}
}

func TestPursesPlantedUnderAKeyHideNoneOfItsOwn(t *testing.T) {
	r := start(t)
	const planted, home = 300, 5000
	traveller := r.Network.Secret("traveller")
	keys := []charter.Key{traveller.Key(), r.Member(dave).Key()}
	thief := certificatetest.NewSource(r.Network, 2, 1, certificate.Controls)
	for account := range charter.AccountID(planted) {
		thief.Control(certificatetest.FoundingChange(2, certificate.VisitorChange{Home: account + 1, Keys: keys}))
	}
	thief.Control(certificatetest.FoundingChange(2, certificate.VisitorChange{Home: home, Keys: keys[:1]}))
	must(r.client.HandIn(r.ctx, thief.Slice(0, thief.Size())))(t)
	if found := must(r.as(dave).FindAccounts(r.ctx))(t); len(found) >= planted || found[0] != r.address(dave) {
		t.Errorf("a lookup gives %d accounts, from %s on", len(found), found[0])
	}

	byHome := "GET /v1/accounts?home=" + r.Network.Charter.FormatAddress(charter.Address{Region: 2, Account: home})
	purse := r.address(dave + planted + 1)
	if got := r.request(byHome, r.pass(traveller), nil); !strings.Contains(string(got.body), `["`+purse+`"]`) {
		t.Errorf("the traveller is told %s", got.body)
	}
	if got := r.request(byHome, r.pass(r.Member(dave)), nil); !strings.Contains(string(got.body), "[]") {
		t.Errorf("another member is told %s", got.body)
	}

	r.cureNeighbour()
	if found := must(r.as(dave).FindAccounts(r.ctx))(t); len(found) != 1 {
		t.Errorf("after the cure, a lookup gives %d accounts", len(found))
	}
}

func TestAThiefsPurseHoldsNoFeedAfterTheCure(t *testing.T) {
	r := start(t)
	secret := r.Network.Secret("thief")
	thief := certificatetest.NewSource(r.Network, 2, 1, certificate.Controls)
	thief.Control(certificatetest.FoundingChange(2, certificate.VisitorChange{Home: 77, Keys: []charter.Key{secret.Key()}}))
	must(r.client.HandIn(r.ctx, thief.Slice(0, 1)))(t)
	path := "/v1/accounts/" + r.address(dave+1) + "/feed"
	hoarder := r.hoarder(1 << 16)
	earlier := must(hoarder.get(path, secret))(t)
	if earlier.StatusCode != http.StatusOK {
		t.Fatalf("before the cure, a feed gets %s", earlier.Status)
	}
	r.cureNeighbour()
	if later := must(hoarder.get(path, secret))(t); later.StatusCode == http.StatusOK {
		t.Fatal("the thief opens a feed")
	}
	r.awaitEnd(earlier.Body)
}

func TestAThiefsKeyReadsNoPurseAfterTheCure(t *testing.T) {
	r := start(t)
	const home, purse = 77, dave + 1
	secret := r.Network.Secret("thief")
	thief := certificatetest.NewSource(r.Network, 2, 1, certificate.Controls)
	thief.Control(certificatetest.FoundingChange(2, certificate.VisitorChange{Home: home, Keys: []charter.Key{r.Network.Secret("traveller").Key(), secret.Key()}}))
	must(r.client.HandIn(r.ctx, thief.Slice(0, 1)))(t)
	r.give(alice, order.Pay{To: r.at(purse), Amount: 7})
	r.cureNeighbour()
	if got := r.request("GET /v1/accounts/"+r.address(purse), r.pass(secret), nil); strings.Contains(string(got.body), `"balance":7`) {
		t.Error("the thief reads a balance of 7")
	}
	for _, part := range []string{"", "/history", "/exports", "/orders/" + order.ID{}.String()} {
		got := r.request("GET /v1/accounts/"+r.address(purse)+part, r.pass(secret), nil)
		if !strings.Contains(string(got.body), string(client.CodeInDoubt)) {
			t.Errorf("at %q the thief is told %s", part, got.body)
		}
	}
}
