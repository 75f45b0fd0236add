package schedule

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func waitASecond() { <-time.After(time.Second) }

func TestJobsWaitForTheDiskSideBySideAndWorkOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pages = 3
		turns, began := NewTurns(1), time.Now()
		var working atomic.Int32
		var all sync.WaitGroup
		for range 2 * diskWaiters {
			all.Go(func() {
				turn, _ := turns.Acquire(t.Context(), Job{})
				defer turn.Release()
				for range pages {
					if err := turn.Aside(t.Context())(waitASecond); err != nil || working.Add(1) > 1 {
						t.Errorf("it came back with %v, among %d", err, working.Load())
					}
					<-time.After(time.Microsecond)
					working.Add(-1)
				}
			})
		}
		all.Wait()
		if took := time.Since(began).Round(time.Second); took != 2*pages*time.Second {
			t.Errorf("twice as many as may wait at once took %v", took)
		}
	})
}

func TestATurnThatIsNotRegainedIsNotReleasedTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := NewTurns(1)
		ctx, cancel := context.WithCancel(t.Context())
		turn, _ := turns.Acquire(ctx, Job{})
		var other *Turn
		err := turn.Aside(ctx)(func() {
			other, _ = turns.Acquire(t.Context(), Job{})
			cancel()
		})
		turn.Release()
		brief, end := context.WithTimeout(t.Context(), time.Second)
		defer end()
		if _, third := turns.Acquire(brief, Job{}); !errors.Is(err, context.Canceled) || third == nil {
			t.Errorf("it ended with %v, and a third job, while the second worked, with %v", err, third)
		}
		other.Release()
	})
}

func TestAJobThatWaitsForTheDiskHoldsUpNoneThatWasQueuedWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		var mu sync.Mutex
		var done []int
		handedOnAt := make([]time.Duration, 5)
		NewTurns(1).DoEach(t.Context(), make([]Job, 5), func(job int, turn *Turn, err error) {
			if job%2 == 1 {
				err = errors.Join(err, turn.Aside(t.Context())(waitASecond), turn.Aside(t.Context())(waitASecond))
			}
			mu.Lock()
			defer mu.Unlock()
			if done = append(done, job); err != nil {
				t.Error(err)
			}
		}, func() {
			mu.Lock()
			defer mu.Unlock()
			for _, job := range done {
				handedOnAt[job] = time.Since(began) + 1
			}
			done = nil
		})
		if want := []time.Duration{1, 2*time.Second + 1, 1, 2*time.Second + 1, 1}; !slices.Equal(handedOnAt, want) {
			t.Errorf("they were handed on after %v", handedOnAt)
		}
	})
}
