package api_test

import (
	"net/http"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// restartStreams does what the trustees do after a restore or a fork.
func (r *region) restartStreams(t *testing.T) {
	entry := *r.Network.Charter.Region(r.ID)
	entry.Generation++
	amendment := r.Network.Sign(r.Network.Charter.Next(charter.Amendment{Region: &entry}).Draft())
	if got := r.request("POST /v1/notices", "", amendment); got.StatusCode != http.StatusOK {
		t.Fatalf("the amendment got %s", got.Status)
	}
}

func TestACursorFromBeforeARestartIsToldSoOnEveryRoute(t *testing.T) {
	r := start(t)
	r.give(alice, order.Pay{To: r.at(bob), Amount: 1})
	r.restartStreams(t)

	refused(r.as(bob).History(r.ctx, bob, client.HistoryQuery{After: 1}))(t, client.CodeStaleCursor)
	refused(r.as(bob).History(r.ctx, bob, client.HistoryQuery{Before: 2, History: "g7"}))(t, client.CodeStaleCursor)
	feed, pass := "GET /v1/accounts/"+r.address(bob)+"/feed", r.pass(r.Member(bob))
	for _, asked := range [][2]string{{"?after=1", ""}, {"?after=9", ""}, {"?after=1&history=g1", "1"}, {"", "1@f5"}} {
		if got := r.request(feed+asked[0], pass, nil, "Last-Event-ID: "+asked[1]); got.StatusCode != http.StatusGone {
			t.Errorf("a feed from %q got %s", asked, got.Status)
		}
	}

	first := r.history(bob, client.HistoryQuery{Limit: 1})[0]
	if rest := r.history(bob, client.HistoryQuery{After: first.Seq, History: first.History}); !slices.Equal(seqs(rest), []uint64{2}) {
		t.Errorf("after line %v come %v", first.Cursor(), seqs(rest))
	}
	if summary := r.account(bob); summary.History != first.History {
		t.Errorf("the summary counts in %q, and the lines in %q", summary.History, first.History)
	}
}

func TestAnOpenFeedTellsOfARestartAndStartsAfresh(t *testing.T) {
	r := start(t)
	var heard []string
	for line, err := range r.as(bob).Feed(r.ctx, bob, 0) {
		heard = append(heard, line.Cursor().String()+string(client.CodeOf(err)))
		if len(heard) == 1 {
			r.restartStreams(t)
		}
		if len(heard) == 3 {
			pay := r.Sign(alice, order.Pay{To: r.at(bob), Amount: 1}, r.Member(alice)).Order
			pay.Generation = 1
			r.Submit(must(pay.Sign(r.Member(alice)))(t))
		}
		if line.Seq == 2 {
			break
		}
	}
	if want := []string{"1", "0stale_cursor", "1@g1", "2@g1"}; !slices.Equal(heard, want) {
		t.Errorf("the feed gave %v, want %v", heard, want)
	}
}
