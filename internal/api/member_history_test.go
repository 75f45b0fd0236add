package api_test

import (
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

func seqs(lines []client.Line) (numbers []uint64) {
	for _, line := range lines {
		numbers = append(numbers, line.Seq)
	}
	return numbers
}

func TestHistoryPagesBothWays(t *testing.T) {
	r := start(t)
	r.give(alice, order.PayMany{Shares: slices.Repeat([]order.Share{{To: bob, Amount: 1}}, 6)})
	const last = 1<<64 - 1
	for _, c := range []struct {
		query client.HistoryQuery
		want  []uint64
		more  bool
	}{
		{client.HistoryQuery{}, []uint64{1, 2, 3, 4, 5, 6, 7}, false},
		{client.HistoryQuery{After: 2, Limit: 2}, []uint64{3, 4}, true},
		{client.HistoryQuery{After: 5, Limit: 2}, []uint64{6, 7}, false},
		{client.HistoryQuery{NewestFirst: true, Limit: 2}, []uint64{7, 6}, true},
		{client.HistoryQuery{NewestFirst: true, Before: 3, Limit: 2}, []uint64{2, 1}, false},
		{client.HistoryQuery{After: 2, Before: 5}, []uint64{3, 4}, false},
		{client.HistoryQuery{After: 5, Before: 2}, nil, false},
		{client.HistoryQuery{Before: 1}, nil, false},
		{client.HistoryQuery{After: last, Before: last}, nil, false},
	} {
		page := must(r.as(bob).History(r.ctx, bob, c.query))(t)
		if !slices.Equal(seqs(page.Lines), c.want) || page.More != c.more || page.Lines == nil {
			t.Errorf("%+v: got %v, more %t", c.query, seqs(page.Lines), page.More)
		}
	}
	refused(r.as(bob).History(r.ctx, bob, client.HistoryQuery{Limit: client.MaxPage + 1}))(t, client.CodeMalformed)
}

func TestHistorySelectsByDate(t *testing.T) {
	r := start(t)
	const day = 24 * time.Hour
	today := time.Now()
	for days := range time.Duration(3) {
		for _, node := range r.Nodes {
			node.SkewClock((days + 1) * day)
		}
		// The leader hears of the other clocks with their next messages.
		for r.give(carol, order.Pay{To: r.at(dave), Amount: 1}).Time < charter.TimeOf(today.Add((days+1)*day)) {
			r.give(dave, order.Pay{To: r.at(carol), Amount: 1})
		}
		r.give(alice, order.Pay{To: r.at(bob), Amount: 1})
	}
	on := func(days time.Duration) charter.Time { return charter.TimeOf(today.Add(days * day)) }
	for query, want := range map[client.HistoryQuery][]uint64{
		{From: on(1), Until: on(3)}:      {2, 3},
		{From: on(2), NewestFirst: true}: {4, 3},
		{Until: on(3), After: 1}:         {2, 3},
		{From: on(4)}:                    nil,
	} {
		if got := seqs(r.history(bob, query)); !slices.Equal(got, want) {
			t.Errorf("%+v: got %v, want %v", query, got, want)
		}
	}
}

func TestAFeedHasNoGapOrRepeatWhileEveryNodeCrashesInTurn(t *testing.T) {
	r := start(t)
	const perNode = 40
	var fed []client.Line
	var busy sync.WaitGroup
	busy.Go(func() {
		for line, err := range r.as(bob).Feed(r.ctx, bob, 0) {
			if fed = append(fed, line); err != nil || len(fed) == 1+perNode*charter.RegionSize {
				return
			}
		}
	})
	for id := charter.NodeID(1); id <= charter.RegionSize; id++ {
		var paying sync.WaitGroup
		for range perNode {
			paying.Go(func() {
				if _, err := r.as(alice).Send(r.ctx, alice, order.NewID(), order.Pay{To: r.at(bob), Amount: 1}); err != nil {
					t.Error(err)
				}
			})
		}
		r.crash(id)
		paying.Wait()
		r.restart(id)
		r.StartAll()
	}
	busy.Wait()
	if kept := r.history(bob, client.HistoryQuery{Limit: client.MaxPage}); !slices.Equal(fed, kept) || r.account(bob).Balance != opening+perNode*charter.RegionSize {
		t.Errorf("fed %v, and the history is %v", seqs(fed), seqs(kept))
	}
}

func TestAFeedCannotStartBeyondTheHistory(t *testing.T) {
	r := start(t)
	for _, err := range r.as(bob).Feed(r.ctx, bob, 2) {
		refused(0, err)(t, client.CodeNotFound)
	}
	if got := r.request("GET /v1/accounts/"+r.address(bob)+"/feed?after=0", r.pass(r.Member(bob)), nil, "Last-Event-ID: 2"); got.StatusCode != 404 {
		t.Errorf("a browser's cursor was ignored: %s", got.Status)
	}
}

func FuzzNoReadFails(f *testing.F) {
	r := start(f)
	r.give(alice, order.Pay{To: charter.Address{Region: 2, Account: 1}, Amount: 1})
	for _, seed := range [][2]string{
		{"history", "after=1&before=9&from=1&until=9999999999999999&newest_first=true&limit=3"}, {"history", "limit=-1&after=x"},
		{"feed", "after=-1"}, {"orders/00", ""}, {"exports", "after=1-65535-18446744073709551615"},
		{"exports/1-2-0/certificate", ""}, {"exports/1-2-0/refusal", ""}, {"exports/1-0-18446744073709551615", ""},
	} {
		f.Add(seed[0], seed[1])
	}
	f.Fuzz(func(t *testing.T, path, query string) {
		values, _ := url.ParseQuery(query)
		target := url.URL{Path: "/v1/accounts/" + r.address(alice) + "/" + path, RawQuery: values.Encode()}
		if len(target.String()) < 4000 && r.within(t).request("GET "+target.String(), r.pass(r.Member(alice)), nil).StatusCode == 500 {
			t.Error("the node failed")
		}
	})
}
