package background

import "golang.org/x/sys/unix"

const canLower = true

// niceness weighs 70 against an ordinary thread's 1,024.
const niceness = 12

func lowerThread() (isOurs bool) {
	if unix.Gettid() == unix.Getpid() {
		return false
	}
	if attr, err := unix.SchedGetAttr(0, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
		// A batch thread takes no core when it wakes.
		low := unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: min(attr.Nice+niceness, 19)}
		if unix.SchedSetAttr(0, &low, 0) == nil { // Without it members only wait longer.
			usage.add(unix.Gettid())
		}
	}
	return true
}
