package api

import (
	"context"
	"testing"
	"testing/synctest"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/limit/schedule"
)

func TestOneOfficerCannotHoldEveryTurnOfALimiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, uploading := new(Server), route{access: officer, limiter: schedule.NewTurns(routeConcurrency)}
		as := func(key charter.Key) context.Context {
			return context.WithValue(t.Context(), callerKey{}, &caller{pass: client.Pass{Key: key}})
		}
		slow, served := make(chan struct{}), make(chan error, 1)
		defer close(slow)
		for range 2 * routeConcurrency {
			go s.inTurn(as(charter.Key{1}), uploading, func() error { <-slow; return nil })
		}
		synctest.Wait()
		go func() { served <- s.inTurn(as(charter.Key{2}), uploading, func() error { return nil }) }()
		if synctest.Wait(); len(served) == 0 || <-served != nil {
			t.Error("another officer is kept waiting")
		}
	})
}
