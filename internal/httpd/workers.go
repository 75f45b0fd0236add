package httpd

import (
	"context"
	"sync/atomic"
)

const maxIdleWorkers = 128

// workers are goroutines whose stacks have grown already. A handshake would double a
// new one's five times, and copy it each time.
type workers struct {
	tasks   chan func()
	idle    atomic.Int32
	closing context.Context
}

// run never waits.
func (w *workers) run(task func()) {
	select {
	case w.tasks <- task:
	default:
		go w.work(task)
	}
}

func (w *workers) work(task func()) {
	for ; task != nil; task = w.next() {
		task()
	}
}

func (w *workers) next() func() {
	defer w.idle.Add(-1)
	if w.idle.Add(1) > maxIdleWorkers {
		return nil
	}
	select {
	case task := <-w.tasks:
		return task
	case <-w.closing.Done():
		return nil
	}
}
