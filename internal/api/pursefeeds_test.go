package api_test

import (
	"net/http"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
)

// A full node takes a feed only from an account that has several, and a captured region opens purses for nothing.
func TestAnotherRegionsEmptyPursesCannotHoldEveryFeed(t *testing.T) {
	const feeds, feedsOfAKey = 2048, 32
	r := start(t)
	keyOf := func(purse charter.AccountID) *charter.Secret { return r.Network.Secret("captor", purse/feedsOfAKey) }
	captured := certificatetest.NewSource(r.Network, 2, 1, certificate.Controls)
	for purse := range charter.AccountID(feeds) {
		captured.Control(certificatetest.FoundingChange(2, certificate.VisitorChange{Home: purse + 1, Keys: []charter.Key{keyOf(purse).Key()}}))
	}
	must(r.client.HandIn(r.ctx, captured.Slice(0, captured.Size())))(t)

	hoarder, held := r.hoarder(1<<16), 0
	for purse := range charter.AccountID(feeds) {
		response := must(hoarder.get("/v1/accounts/"+r.address(dave+1+purse)+"/feed", keyOf(purse)))(t)
		defer response.Body.Close()
		if response.StatusCode == http.StatusOK {
			held++
		}
	}
	var got response
	for range 10 {
		if got = r.request("GET /v1/accounts/"+r.address(bob)+"/feed", r.pass(r.Member(bob)), nil); got.StatusCode == http.StatusOK {
			return
		}
	}
	t.Errorf("one other region's empty purses hold %d feeds, and a till here that has none is told %q", held, got.problem.Code)
}
