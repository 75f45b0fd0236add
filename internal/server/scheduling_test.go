package server

import (
	"context"
	"runtime"
	"testing"
	"time"
)

func TestSpareThreadsGoWithACrowdAndComeBackAfterIt(t *testing.T) {
	usual := runtime.GOMAXPROCS(0)
	defer runtime.GOMAXPROCS(usual)
	for _, crowded := range []bool{true, false} {
		ctx, stop := context.WithCancel(t.Context())
		ticks := make(chan time.Time, 1)
		ticks <- time.Time{}
		threads{crowded: usual + 1, calm: usual + 3}.follow(ctx, ticks, func() bool {
			stop()
			return crowded
		})
		if got, want := runtime.GOMAXPROCS(0), usual+map[bool]int{true: 1, false: 3}[crowded]; got != want {
			t.Errorf("crowded is %t, and there are %d threads, not %d", crowded, got, want)
		}
	}
}
