package ingress

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOrdersWaitForTheBeatOnlyUntilTheyHaveCompany(t *testing.T) {
	const batchDelay = 10 * time.Millisecond
	for _, c := range []struct {
		orders           int
		batchDelay, wait time.Duration
	}{{1, 0, 0}, {1, batchDelay, batchDelay}, {enoughOrders - 1, batchDelay, batchDelay}, {enoughOrders, batchDelay, 0}} {
		synctest.Test(t, func(t *testing.T) {
			q := newOrderQueue(func() time.Duration { return c.batchDelay })
			for range 2 { // Each gathering is like the first.
				began := time.Now()
				for range c.orders {
					q.put(t.Context(), &request{orders: treasuryPays(1, 1), places: []int{0}, tickets: make([]ticket, 1)})
				}
				if <-q.filled; time.Since(began) != c.wait {
					t.Errorf("%d orders, %v before the beat, waited %v", c.orders, c.batchDelay, time.Since(began))
				}
				for r, _ := q.take(); r != nil; r, _ = q.take() {
				}
			}
		})
	}
}
