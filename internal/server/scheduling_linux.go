package server

import (
	"math"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// Only during initialisation is a program sure to be on its first thread, whose
// settings, such as a signal at its parent's death, must outlast the exec.
func init() {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		slackenTimers()
	}
}

// slackenTimers lets the kernel end any of this process's sleeps a millisecond
// late. Go's monitor thread naps for 20 µs at a time while system calls are
// frequent, and idle threads for 3, which on a virtual machine is a quarter of all
// that a node spends. Those threads are running already, and a thread can set only
// its own slack, so the program starts again and they inherit it.
func slackenTimers() {
	const slack = int(time.Millisecond)
	slackened := func() bool {
		now, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		return err == nil && now >= slack
	}
	if slackened() {
		return
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0)
	// Asking again keeps a kernel that ignores the request from causing a loop.
	if program, err := os.Executable(); err == nil && slackened() {
		_ = unix.Exec(program, os.Args, os.Environ()) // Without it the node is only slower.
	}
}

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

// fileLimit returns how many files the process may have open, or 0 if that is not known.
func fileLimit() int64 {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	return int64(min(limit.Cur, math.MaxInt64))
}
