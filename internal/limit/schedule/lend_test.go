package schedule

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestJobsThatWaitForALockLeaveTheirCoresToOthersButNeverMoreThanDoubleTheRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cores, room := NewCores(), int64(max(Cores(), 2))
		lock, work := make(chan struct{}), make(chan struct{})
		var working atomic.Int64
		for range room {
			go cores.Do(t.Context(), Job{}, func() { cores.Lend(func() { <-lock }) })
		}
		synctest.Wait()
		for range 3 * room {
			go cores.Lend(func() { <-lock })
			go cores.Do(t.Context(), Job{}, func() {
				working.Add(1)
				<-work
				working.Add(-1)
			})
		}
		if synctest.Wait(); working.Load() != room {
			t.Errorf("%d jobs work on %d cores while others wait", working.Load(), room)
		}
		close(lock)
		if synctest.Wait(); working.Load() != room {
			t.Errorf("%d jobs work on %d cores once the loans have ended", working.Load(), room)
		}
		close(work)
	})
}
