package schedule

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const dear, cheap = 10 * time.Millisecond, 100 * time.Microsecond

// take holds one turn for so long, by the bubble's clock.
func take(ctx context.Context, q *Turns, sender Sender, lasting time.Duration) error {
	return q.Do(ctx, Job{Sender: sender}, func() { <-time.After(lasting) })
}

// besiege keeps 200 dear requests in a queue for as long as the test runs.
func besiege(t *testing.T, q *Turns, sender func(worker, turn int) Sender) {
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	for worker := range 200 {
		workers.Go(func() {
			for turn := 0; t.Context().Err() == nil; turn++ {
				_ = take(t.Context(), q, sender(worker, turn), dear) // Only the test's end fails it.
			}
		})
	}
	<-time.After(10 * time.Second)
}

func TestALightSenderWaitsForFewOfTheRequestsThatCameFirst(t *testing.T) {
	honest := Sender{"home", "alice"}
	for name, sender := range map[string]func(worker, turn int) Sender{
		"one sender":            func(int, int) Sender { return Sender{"away", "mallory"} },
		"twenty groups":         func(worker, _ int) Sender { return Sender{Group: worker % 20} },
		"ever new members":      func(worker, turn int) Sender { return Sender{"away", [2]int{worker, turn}} },
		"a member of her group": func(int, int) Sender { return Sender{"home", "mallory"} },
	} {
		synctest.Test(t, func(t *testing.T) {
			q := NewTurns(1)
			besiege(t, q, sender)
			start := time.Now()
			err := take(t.Context(), q, honest, cheap)
			if ahead := time.Since(start) / dear; err != nil || ahead > 20 {
				t.Errorf("against %s she waited for %d turns: %v", name, ahead, err)
			}
		})
	}
}

func TestSendersGetEqualTimeAndNotEqualTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewTurns(1)
		besiege(t, q, func(worker, _ int) Sender { return Sender{Group: worker % 4} })
		start := time.Now()
		var all sync.WaitGroup
		for range 500 {
			all.Go(func() { _ = take(t.Context(), q, Sender{Group: "home"}, cheap) })
		}
		all.Wait()
		if took, fair := time.Since(start), 5*500*cheap; took < fair/2 || took > 2*fair {
			t.Errorf("a fifth of the time would finish them in %v, and they took %v", fair, took)
		}
	})
}

func TestEverNewSendersDoNotStarveAnOldOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewTurns(1)
		besiege(t, q, func(worker, turn int) Sender { return Sender{Group: [2]int{worker, turn}} })
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var all sync.WaitGroup
		for range 3 {
			all.Go(func() {
				if err := take(ctx, q, Sender{Group: "home"}, dear); err != nil {
					t.Error(err)
				}
			})
		}
		all.Wait()
	})
}

func TestARequestThatIsGivenUpLetsLighterOnesIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewTurns(3)
		turn, _ := q.Acquire(t.Context(), Job{Size: 2})
		defer turn.Release()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		go q.Acquire(ctx, Job{Size: 3})
		synctest.Wait()
		start := time.Now()
		if err := take(t.Context(), q, Sender{}, 0); err != nil || time.Since(start) != time.Second {
			t.Errorf("it waited for %v: %v", time.Since(start), err)
		}
	})
}

func TestWhoeverHeldATurnDuringAStallDoesNotPayForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewTurns(1)
		besiege(t, q, func(worker, _ int) Sender { return Sender{Group: worker % 20} })
		go take(t.Context(), q, Sender{Group: "home"}, time.Second)
		synctest.Wait()
		start := time.Now()
		err := take(t.Context(), q, Sender{Group: "home"}, cheap)
		if waited := time.Since(start); err != nil || waited > 2*time.Second {
			t.Errorf("after a stall of a second, her next request had waited %v: %v", waited, err)
		}
	})
}
