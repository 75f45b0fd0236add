package schedule

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAJobIsNotKeptWaitingByOneThatWasQueuedWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hoarded, each = 100, time.Millisecond
		turns, hoarder, member := NewTurns(1), Job{Sender: Sender{Group: "hoarder"}}, Job{Sender: Sender{Group: "member"}}
		var hoarding sync.WaitGroup
		for range hoarded {
			hoarding.Go(func() { turns.Do(t.Context(), hoarder, func() { <-time.After(each) }) })
		}
		synctest.Wait()
		began := time.Now()
		var worked []int
		var idledAt []time.Duration
		turns.DoEach(t.Context(), []Job{hoarder, member}, func(job int, _ *Turn, err error) {
			if worked = append(worked, job); err != nil {
				t.Error(err)
			}
		}, func() { idledAt = append(idledAt, time.Since(began)) })
		hoarding.Wait()
		if !slices.Equal(worked, []int{1, 0}) || len(idledAt) != 2 || idledAt[0] > 2*each || idledAt[1] < (hoarded-1)*each {
			t.Errorf("the jobs went in the order %v, and were handed on after %v", worked, idledAt)
		}
	})
}

func TestJobsThatAreQueuedTogetherUseAllTheRoomAndNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		NewTurns(3).DoEach(t.Context(), make([]Job, 3), func(int, *Turn, error) { <-time.After(time.Second) }, func() {})
		NewTurns(1).DoEach(t.Context(), make([]Job, 3), func(int, *Turn, error) { <-time.After(time.Minute) }, func() {})
		if took := time.Since(began); took != time.Second+3*time.Minute {
			t.Errorf("they took %v", took)
		}
	})
}

func TestJobsThatGetNoTurnAreEachToldSoAndHoldNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := NewTurns(1)
		held, _ := turns.Acquire(t.Context(), Job{})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		told := make([]error, 3)
		turns.DoEach(ctx, make([]Job, 3), func(job int, _ *Turn, err error) { told[job] = err }, func() {})
		held.Release()
		if slices.ContainsFunc(told, func(err error) bool { return !errors.Is(err, context.DeadlineExceeded) }) {
			t.Errorf("they were told %v", told)
		}
		if err := turns.Do(t.Context(), Job{}, func() {}); err != nil {
			t.Error(err)
		}
	})
}
