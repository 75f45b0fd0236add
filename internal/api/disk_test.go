package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrelsound.coop/islandline/internal/limit/schedule"
)

// readColdly holds a read's turn, and pauses so many times in it.
func readColdly(ctx context.Context, s *Server, pauses int) error {
	ctx = context.WithValue(ctx, callerKey{}, &caller{class: schedule.Read})
	return s.work(ctx, func() error {
		waiter := diskWaiter{server: s, ctx: ctx}
		defer waiter.leaveDisk()
		for range pauses {
			if err := waiter.pause(); err != nil {
				return err
			}
		}
		return nil
	})
}

func TestReadsThatWaitForTheDiskLeaveTheCoreToPayments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const extra, tooLong = 3, int(regionTimeout/diskPause) + 1
		s, results := serverWithOneCore(), make(chan error)
		s.disk = schedule.NewTurns(1)
		for range 1 + extra {
			go func() { results <- readColdly(t.Context(), s, tooLong) }()
		}
		synctest.Wait()
		began := time.Now()
		if err := s.cores.Do(t.Context(), schedule.Job{Class: schedule.Payment}, func() {}); err != nil || time.Since(began) > 0 {
			t.Errorf("a payment waited %v, and got %v", time.Since(began), err)
		}
		outcomes := map[error]int{}
		for range 1 + extra {
			outcomes[<-results]++
		}
		if outcomes[nil] != 1 || outcomes[errBusy] != extra {
			t.Errorf("with the disk taken for too long, the reads got %v", outcomes)
		}
		if err := readColdly(t.Context(), s, 1); err != nil {
			t.Errorf("afterwards a read got %v", err)
		}
	})
}
