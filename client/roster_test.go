package client

import (
	"crypto/tls"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestRepeatsGoAtThePaceOfTheirAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{window: maxWindow}
		r := &roster{all: []*node{n}}
		first := choice{among: n.alone(), request: &request{method: http.MethodPost, orders: 1}}
		repeat, batch := first, first
		repeat.repeat = true
		batch.repeat, batch.request = true, &request{method: http.MethodPost, orders: MaxBatch}
		taken := func(want choice) (count int) {
			for count < 1000 && r.choose(want) != nil {
				count++
			}
			return count
		}
		answer := func(chosen choice, count int) {
			for range count {
				r.report(n, chosen, time.Millisecond, nil, false)
			}
		}

		if got := taken(repeat); got != maxRepeats {
			t.Fatalf("%d repeats went out before any was answered", got)
		}
		if got := taken(first); got != 1000 {
			t.Fatalf("only %d of 1000 first attempts passed the repeats", got)
		}
		answer(first, 1000)
		answer(repeat, 10)
		if got := taken(repeat); got != 10 {
			t.Fatalf("ten repeats were answered, and %d followed them", got)
		}
		answer(repeat, maxRepeats)
		if got := taken(batch); got != 1 {
			t.Errorf("%d full batches were repeated at once", got)
		}
		if got := taken(repeat); got != maxRepeats {
			t.Errorf("a repeated batch left room for %d lone repeats", got)
		}
	})
}

func TestRequestsSpreadEvenlyOverTheNodesThatAreLeft(t *testing.T) {
	r := new(roster)
	for position := range 5 {
		r.all = append(r.all, &node{position: position, window: maxWindow, shunned: position < 2, probing: true})
	}
	var chosen [5]int
	want := choice{among: 0b11111, request: get("/v1/charter")}
	synctest.Test(t, func(*testing.T) {
		for range 9000 {
			n := r.choose(want)
			chosen[n.position]++
			r.report(n, want, time.Millisecond, nil, false)
		}
	})
	for _, count := range chosen[2:] {
		if count < 2500 { // A fair share is eleven standard deviations above this.
			t.Fatalf("the nodes were chosen %v times", chosen)
		}
	}
}

func TestAMembersReadSoonLeavesANodeThatAnswersOnlyOthers(t *testing.T) {
	for path, repeated := range map[string]bool{"/v1/accounts/skerry-1-ywe2": true, "/v1/audit": false} {
		synctest.Test(t, func(t *testing.T) {
			slow := &node{window: maxWindow, owed: 1, progress: time.Now()}
			other := &node{position: 1, window: maxWindow, wires: newWires("not an address", new(tls.Config), newRegionClock())}
			c := call{
				Client:  &Client{nodes: &roster{all: []*node{slow, other}}, allowed: 0b11, clock: newRegionClock()},
				request: get(path), replies: make(chan reply, 1),
				running: 1, waiting: slow.alone(), launched: time.Now().Add(-time.Second),
			}
			c.advance(t.Context())
			if got := c.running == 2; got != repeated {
				t.Errorf("after a second, that %s was sent again is %t", path, got)
			}
		})
	}
}

func TestANodeIsQuietSoonerIfOthersAreAnswering(t *testing.T) {
	for _, othersAnswer := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			frozen, other := &node{window: maxWindow}, &node{position: 1, window: maxWindow}
			r := &roster{all: []*node{frozen, other}}
			order := &request{method: http.MethodPost, orders: 1}
			r.choose(choice{among: frozen.alone(), request: order})
			elsewhere := choice{among: other.alone(), request: order}
			r.choose(elsewhere)
			time.Sleep(70 * time.Millisecond)
			if othersAnswer {
				r.report(other, elsewhere, time.Millisecond, nil, false)
			}
			if quiet := r.allQuiet(frozen.alone()); quiet != othersAnswer {
				t.Errorf("others answer: %t, and it is quiet: %t", othersAnswer, quiet)
			}
		})
	}
}
