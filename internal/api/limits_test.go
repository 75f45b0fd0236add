package api

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"kestrelsound.coop/islandline/charter"
)

func TestAFullLobbyEvictsWhoeverHasBeenStillLongest(t *testing.T) {
	l, evicted := &lobby{room: 4}, []string{}
	enter := func(name string, weight int64) *seat {
		return l.enter(weight, func() { evicted = append(evicted, name) })
	}
	active, idle, gone := enter("active", 1), enter("idle", 1), enter("gone", 1)
	enter("slow", 1)
	l.touch(active)
	l.leave(gone)
	enter("large", 3)
	l.leave(idle)
	if !slices.Equal(evicted, []string{"idle", "slow"}) || l.room != 0 {
		t.Errorf("evicted %v, leaving room for %d", evicted, l.room)
	}
}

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
		if len(answers) != 3 || g.room != 3 || len(g.byKey) != 0 {
			t.Errorf("%d answered; room %d; keys %v", len(answers), g.room, g.byKey)
		}
	})
}
