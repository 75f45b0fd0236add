package cli

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// preferShortTurns asks the kernel to let a thread that wakes wait a fifth of a
// millisecond for a core, and not three. It needs no privilege, takes no larger
// share of the machine, and is inherited by new threads. Kernels before 6.12
// ignore it.
func preferShortTurns() {
	const turn = 200 * time.Microsecond
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
			attr.Runtime = uint64(turn)
			_ = unix.SchedSetAttr(id, attr, 0) // Without it the node is only slower.
		}
	}
}
