package httpd

import (
	"context"
	"sync"
	"time"
)

// A phone that waits dials other nodes, and a browser never cancels a dial. So a node that is
// slow for a moment is sent several handshakes for each one that is wanted, and they keep it
// slow. Admission control breaks that loop.
//
// A first dial is never refused, so its phone need make no other. A hedge is then needed only
// if that went to a node which is down or slow. While the backlog is short, that is most
// likely why it was sent, and it goes first. Once the backlog is long, most likely every
// node's is, and hedges are refused.
//
// While nodes are absent, each host has one last resort among the others, which keeps its hedge.

// longBacklogPerCore takes a busy core about as long as a wallet waits between two hedges.
const longBacklogPerCore = 32

// An admission has a place for each core, and lets so many dials at a time go on to wait for a turn, in its backlog's order.
type admission struct {
	now   func() time.Duration
	cores int

	mu      sync.Mutex
	backlog backlog
	free    int // places
	refused uint64
}

func newAdmission(cores int) *admission {
	began := time.Now()
	return &admission{now: func() time.Duration { return time.Since(began) }, cores: cores, free: cores}
}

// keepsHedge reports whether a hedged dial may join the backlog, and if so sets its place there.
func (d *admission) keepsHedge(dial *dial, isLastResort bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	now, rivals := d.now(), d.backlog.rivals(dial.host)
	if isLastResort { // It is kept anyway, so it need not wait for what a stall left.
		rivals -= d.backlog.common.firstAfter(now - staleAfter)
	}
	switch {
	case !dial.isStale(now) && rivals < longBacklogPerCore*d.cores:
		dial.came -= headStart
	case isLastResort:
		dial.came -= staleAfter + 1 // First dials go ahead, or their phones would hedge too.
	default:
		d.refused++
		return false
	}
	return true
}

// join queues a dial, and reports whether it has been given a place at once. If not, await must follow.
func (d *admission) join(dial *dial) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.free > 0 {
		d.free--
		return true
	}
	dial.admitted = make(chan struct{})
	d.backlog.add(dial)
	return false
}

// await returns once the dial has a place, or else the context's error.
func (d *admission) await(ctx context.Context, dial *dial) error {
	select {
	case <-dial.admitted:
		return nil
	case <-ctx.Done():
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if dial.line == nil {
		return nil
	}
	d.backlog.remove(dial)
	return ctx.Err()
}

// leave gives back a dial's place.
func (d *admission) leave() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.backlog.size == 0 {
		d.free++
		return
	}
	close(d.backlog.take(d.now()).admitted)
}

func (d *admission) usage() (waiting int, refused uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.backlog.size, d.refused
}
