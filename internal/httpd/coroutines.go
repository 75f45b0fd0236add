package httpd

import (
	"iter"
	"sync"
)

// maxIdleCoroutines is how much the number of unfinished handshakes swings at an overloaded node.
const maxIdleCoroutines = 512

// coroutines are kept for their stacks, which have grown already. A handshake would double a
// new one's five times, and copy it each time. The last to fall idle is the first to be
// used, since its stack is still in the processor's cache.
type coroutines struct {
	mu     sync.Mutex
	idle   []*coroutine
	closed bool
}

// A coroutine runs only while somebody is in resume, and on that caller's thread.
type coroutine struct {
	pool  *coroutines
	job   interface{ run() }
	next  func() (isOver, _ bool)
	stop  func()
	yield func(isOver bool) bool
}

// begin returns a coroutine that will run a job. It must be resumed until the job is over.
func (p *coroutines) begin(job interface{ run() }) *coroutine {
	c := p.take()
	if c == nil {
		c = &coroutine{pool: p}
		c.next, c.stop = iter.Pull(c.runJobs)
	}
	c.job = job
	return c
}

func (c *coroutine) runJobs(yield func(isOver bool) bool) {
	c.yield = yield
	for goOn := true; goOn; goOn = yield(true) {
		c.job.run()
	}
}

// suspend is for the job.
func (c *coroutine) suspend() { c.yield(false) }

// resume reports whether the job is over. If so the coroutine is no longer the caller's.
func (c *coroutine) resume() bool {
	isOver, _ := c.next()
	if isOver {
		c.job = nil
		c.pool.put(c)
	}
	return isOver
}

func (p *coroutines) take() (c *coroutine) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		c, p.idle[last], p.idle = p.idle[last], nil, p.idle[:last]
	}
	return c
}

func (p *coroutines) put(c *coroutine) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed || len(p.idle) == maxIdleCoroutines {
		c.stop()
		return
	}
	p.idle = append(p.idle, c)
}

func (p *coroutines) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.idle {
		c.stop()
	}
	p.idle, p.closed = nil, true
}
