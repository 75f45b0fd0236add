package api

import (
	"context"
	"testing"
	"testing/synctest"

	"kestrelsound.coop/islandline/charter"
)

func TestOneKeyCannotFillAGateAndItsQueueIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, finish, answers := newGate(1, 2, 2), make(chan struct{}), make(chan error, 9)
		for i, c := range []struct {
			key  byte
			busy bool
		}{{1, false}, {1, false}, {1, true}, {2, false}, {3, true}} {
			go func() {
				answers <- g.pass(context.Background(), charter.Key{c.key}, func() error { <-finish; return nil })
			}()
			synctest.Wait()
			if busy := len(answers) > 0 && <-answers == error(errBusy); busy != c.busy {
				t.Errorf("request %d: busy is %t", i, busy)
			}
		}
		close(finish)
		synctest.Wait()
		if len(answers) != 3 || len(g.byKey) != 0 {
			t.Errorf("%d answered; keys %v", len(answers), g.byKey)
		}
	})
}
