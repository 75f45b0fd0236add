package httpd

import (
	"context"
	"sync"
)

const maxIdleWorkers = 128

// workers are goroutines whose stacks have grown already. A request would double a
// new one's several times, and copy it each time. The last to fall idle is the first to be
// used, since its stack is still in the processor's cache.
type workers struct {
	mu     sync.Mutex
	idle   []chan func()
	closed bool
}

func newWorkers(closing context.Context) *workers {
	w := &workers{}
	context.AfterFunc(closing, w.close)
	return w
}

// run never waits.
func (w *workers) run(task func()) {
	w.mu.Lock()
	last := len(w.idle) - 1
	if last < 0 {
		w.mu.Unlock()
		go w.work(task)
		return
	}
	tasks := w.idle[last]
	w.idle = w.idle[:last]
	w.mu.Unlock()
	tasks <- task
}

func (w *workers) work(task func()) {
	tasks := make(chan func(), 1)
	for ; task != nil; task = w.next(tasks) {
		task()
	}
}

// next returns nil if the worker is no longer wanted.
func (w *workers) next(tasks chan func()) func() {
	w.mu.Lock()
	if w.closed || len(w.idle) == maxIdleWorkers {
		w.mu.Unlock()
		return nil
	}
	w.idle = append(w.idle, tasks)
	w.mu.Unlock()
	return <-tasks
}

func (w *workers) close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, tasks := range w.idle {
		close(tasks)
	}
	w.idle, w.closed = nil, true
}
