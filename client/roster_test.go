package client

import (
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
