// Package background lets the kernel put members' work before a flood's. Go has no priorities, so work that
// nobody waits for moves to threads that have a low one, and a thread that wakes for a member takes their core.
//
// A thread cannot get its priority back without privilege, and it may be stopped while it holds one of Go's
// processors, or a lock of the runtime's or of Pebble's. Three things bound what that costs:
//
//   - The priority is low, but not the idle class's. Such a thread still gets a sixteenth of a core that is in demand.
//   - Work is lowered only while a flood comes in faster than its trickle, which ends as soon as members wait.
//   - When Go stops the world, the threads that kept a low one from its core have stopped.
//
// See journal/low-threads.md.
package background

import (
	"runtime"
	"sync"
	"sync/atomic"
)

var lowered atomic.Bool

// SetLowered says whether work that begins from now on is lowered. At first it is not.
// Go should meanwhile have more processors than there are cores, or a low thread keeps one from members.
func SetLowered(low bool) { lowered.Store(low && canLower) }

// Lowered returns what was last set, if this system can do it.
func Lowered() bool { return lowered.Load() }

// Continue lowers the calling goroutine for the rest of its life, which should be one job long.
func Continue() {
	if Lowered() && !takeLowThread() {
		runtime.UnlockOSThread()
	}
}

// Do returns when work is done. While Lowered, one thread does it for all callers in turn, so work must
// not wait, or hold a lock that members need for more than a moment. A panic is the caller's.
func Do(work func()) {
	if !Lowered() {
		work()
		return
	}
	done := make(chan any, 1)
	queue() <- func() {
		defer func() { done <- recover() }()
		work()
	}
	if cause := <-done; cause != nil {
		panic(cause)
	}
}

var queue = sync.OnceValue(func() chan func() {
	jobs := make(chan func())
	go serve(jobs)
	return jobs
})

func serve(jobs chan func()) {
	if !takeLowThread() {
		go serve(jobs) // It cannot get this thread, which stays locked.
		select {}
	}
	for job := range jobs {
		job()
	}
}

// takeLowThread locks the goroutine to its thread, which Go ends with it, and lowers that unless it is the
// process's first. Go cannot end that one, and tools show its priority as the whole process's.
func takeLowThread() (taken bool) {
	runtime.LockOSThread()
	return lowerThread()
}
