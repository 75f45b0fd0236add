package consensus

import (
	"time"

	"golang.org/x/sys/unix"
)

// uptime counts the time that the machine spent suspended, which Go's monotonic
// clock leaves out. A region that slept for a week must know that it did.
func uptime() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic(err) // Every kernel that Go runs on has this clock.
	}
	return time.Duration(now.Nano())
}
