package client

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestANodeThatStalledIsSparedUntilTheOthersAreLoadedOrTimeHasPassed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, payment := &roster{}, &request{method: http.MethodPost, orders: 1}
		for i := range 5 {
			r.all = append(r.all, &node{position: i, window: maxWindow})
		}
		stalling := r.all[0]
		shareOf := func(payments int) int {
			var chosen []*node
			for range payments {
				chosen = append(chosen, r.choose(choice{among: 1<<5 - 1, request: payment}))
			}
			share := stalling.owed
			for _, n := range chosen {
				r.report(n, choice{request: payment}, time.Millisecond, nil, false)
			}
			return share
		}
		for _, took := range []time.Duration{100 * time.Millisecond, time.Millisecond} {
			r.report(r.choose(choice{among: stalling.alone(), request: payment}), choice{request: payment}, took, nil, false)
		}
		if share := shareOf(100); share != 0 {
			t.Errorf("it got %d of 100 payments", share)
		}
		if share := shareOf(2000); share == 0 {
			t.Error("it got none of a crowd")
		}
		time.Sleep(4 * delayHalfLife)
		if share := shareOf(100); share != 20 {
			t.Errorf("later it got %d of 100 payments", share)
		}
	})
}

func TestALonePaymentIsNeitherHeldBackNorSteeredByBatches(t *testing.T) {
	r := &roster{all: []*node{{window: minWindow}, {position: 1, window: minWindow}}}
	batch, payment := &request{method: http.MethodPost, orders: minWindow}, &request{method: http.MethodPost, orders: 1}
	quick, slow := r.all[0], r.all[1]
	r.report(r.choose(choice{among: quick.alone(), request: batch}), choice{request: batch}, time.Second, nil, false)
	r.report(r.choose(choice{among: slow.alone(), request: payment}), choice{request: payment}, 500*time.Millisecond, nil, false)
	for r.choose(choice{among: quick.alone(), request: batch}) != nil {
	}
	if chosen := r.choose(choice{among: quick.alone() | slow.alone(), request: payment}); chosen != quick {
		t.Error("the payment did not go to the node that is slow only with batches")
	}
}
