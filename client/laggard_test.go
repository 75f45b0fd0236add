package client_test

import (
	"net/http"
	"testing"
	"time"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// A node that is catching up answers a batch at once and with 200, so it looks like the quickest of the five.
func TestBatchesLeaveANodeThatTurnsThemAllAway(t *testing.T) {
	const requests = 20
	pays := func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(50 * time.Millisecond)
		judging(func(order.ID) *client.Problem { return nil })(w, r)
	}
	unavailable := client.NewProblem(client.CodeUnavailable, "this node cannot answer for its region just now")
	behind := func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/batches" {
			says(client.Busy, client.CodeUnavailable)(w, r)
			return
		}
		judging(func(order.ID) *client.Problem { return unavailable })(w, r)
	}
	region := script(t, behind, pays, pays, pays, pays)
	for i := range requests {
		wage, err := order.Order{Network: region.network.Charter.Network, Region: 1, Account: 1, ID: order.ID{byte(i)}, Body: herring}.With(order.Signer{})
		if err != nil {
			t.Fatal(err)
		}
		if result := region.SubmitBatch(t.Context(), []*order.Signed{wage})[0]; result.Err != nil {
			t.Fatal(result.Err)
		}
	}
	if sent := region.attemptsAt(0); sent > requests/4 {
		t.Errorf("the node that is catching up was sent %d batches", sent)
	}
}
