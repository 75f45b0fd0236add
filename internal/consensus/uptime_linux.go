package consensus

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Uptime counts the time that the machine spent suspended, which Go's monotonic
// clock leaves out. A region that slept for a week must know that it did.
func Uptime() time.Duration {
	now := time.Now()
	return systemUptime.at(now.Sub(processBegan), time.Duration(now.UnixNano()))
}

var (
	processBegan = time.Now()
	systemUptime = bootClock{ask: kernelUptime, monotonic: func() time.Duration { return time.Since(processBegan) }}
)

func kernelUptime() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic(err) // Every kernel that Go runs on has this clock.
	}
	return time.Duration(now.Nano())
}

// A bootClock saves every request a system call. A suspension moves the wall clock as far as the
// uptime, so the kernel's last answer serves while the wall clock keeps step with the monotonic one.
type bootClock struct {
	ask, monotonic func() time.Duration
	last           atomic.Pointer[bootReading]
}

// A bootReading is how far the uptime and the wall clock were ahead of the monotonic clock, at a time by that.
type bootReading struct{ uptimeAhead, wallAhead, taken time.Duration }

func (c *bootClock) at(monotonic, wall time.Duration) time.Duration {
	for {
		last := c.last.Load()
		if last != nil && (wall-monotonic-last.wallAhead).Abs() < time.Millisecond && monotonic-last.taken < time.Second {
			return monotonic + last.uptimeAhead
		}
		// A pause between the two readings can only make this too small, and the uptime never goes back.
		next := &bootReading{c.ask() - c.monotonic(), wall - monotonic, monotonic}
		if last != nil {
			next.uptimeAhead = max(next.uptimeAhead, last.uptimeAhead)
		}
		if c.last.CompareAndSwap(last, next) {
			return monotonic + next.uptimeAhead
		}
	}
}
