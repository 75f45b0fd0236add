package schedule

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAQueueStandsFromItsFirstArrivalUntilItIsEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w QueueWatch
		for i, step := range []struct {
			do      func()
			seconds time.Duration
		}{{w.Enter, 1}, {w.Enter, 2}, {w.Leave, 3}, {w.Leave, 0}, {w.Enter, 1}} {
			step.do()
			time.Sleep(time.Second)
			if got := w.Standing(); got != step.seconds*time.Second {
				t.Errorf("after step %d it has stood for %v", i, got)
			}
		}
	})
}
