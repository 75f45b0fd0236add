package background

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Used returns the processor time of low threads so far. It takes a system call for each that is alive, and
// misses what one has used between the last call and its end.
func Used() time.Duration { return usage.read() }

var usage = meter{last: map[int]time.Duration{}}

// A meter adds up the time of some threads.
type meter struct {
	mu    sync.Mutex
	last  map[int]time.Duration // by thread
	total time.Duration
}

// add counts a thread from now on.
func (m *meter) add(thread int) {
	m.read() // It forgets those that have ended, even if nobody asks for the total.
	m.mu.Lock()
	defer m.mu.Unlock()
	m.last[thread], _ = timeOf(thread)
}

func (m *meter) read() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	for thread, last := range m.last {
		if now, alive := timeOf(thread); alive {
			m.total, m.last[thread] = m.total+now-last, now
		} else {
			delete(m.last, thread)
		}
	}
	return m.total
}

// timeOf names a thread's clock as pthread_getcpuclockid does.
func timeOf(thread int) (_ time.Duration, alive bool) {
	const perThread, scheduled = 4, 2
	var used unix.Timespec
	err := unix.ClockGettime(int32(^thread<<3|perThread|scheduled), &used)
	return time.Duration(used.Nano()), err == nil
}
