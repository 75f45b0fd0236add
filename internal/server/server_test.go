package server

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStoppingLeaderClosesNoConnectionUntilItHasHandedOverOrGivenUp(t *testing.T) {
	const election = handOverTime / 10
	for name, c := range map[string]struct {
		handOver func(context.Context) error
		closesAt time.Duration
	}{
		"a successor takes over":  {func(context.Context) error { time.Sleep(election); return nil }, election},
		"the successor is silent": {func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }, handOverTime},
		"no other node is fit":    {func(context.Context) error { return errors.New("unfit") }, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			var closedAt time.Duration
			withdraw(c.handOver, func(draining context.Context) error {
				closedAt = time.Since(began)
				<-draining.Done()
				return draining.Err()
			})
			if drained := time.Since(began) - closedAt; closedAt != c.closesAt || drained != drainTime {
				t.Errorf("if %s, the API closes at %v and drains for %v, want %v and %v", name, closedAt, drained, c.closesAt, drainTime)
			}
		})
	}
}
