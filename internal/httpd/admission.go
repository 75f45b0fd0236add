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
// While nodes are absent, each host has one last resort among the others, which keeps its
// hedge. Stale dials then shut no hedge out. But they keep their pace, since a phone
// with three copies at silent nodes sends no more, and may have only a stale one here.

// A Cover is a server's part in doing the work of others that are absent.
type Cover struct {
	// Needed is set while there are such others.
	Needed bool
	// IsLastResort is set if no other server will keep a certain host's hedges.
	IsLastResort bool
}

const (
	// longBacklogPerCore takes a core about as long as a wallet waits before it hedges.
	longBacklogPerCore = 128
	// A handshake is about a quarter of what a phone costs, and most of the rest falls due when its
	// member taps, seconds later. So stale dials get one part in staleParts of the cores. With
	// more, their orders would come as a second wave, and delay those who have just arrived.
	staleParts = 7
	// longestHandshake is the most that one counts for, since a stall may fall within it.
	longestHandshake = 2 * time.Millisecond
	// restSlack is how much rest can be saved up, to make up for late timers.
	restSlack = 20 * time.Millisecond
)

// An admission has a place for each core, and lets so many dials at a time go on to wait for a turn, in its backlog's order.
type admission struct {
	now   func() time.Duration
	cores int

	mu      sync.Mutex
	backlog backlog
	free    int // places
	// restUntil is when a stale dial may next be let in, and waking is set while a timer waits for that.
	restUntil time.Duration
	waking    bool
	refused   uint64
}

func newAdmission(cores int) *admission {
	began := time.Now()
	return &admission{now: func() time.Duration { return time.Since(began) }, cores: cores, free: cores}
}

// keepsHedge reports whether a hedged dial may join the backlog, and if so sets its place there.
func (d *admission) keepsHedge(dial *dial, cover Cover) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := d.now()
	rivals := d.backlog.rivals(dial.host)
	if cover.Needed {
		rivals -= d.backlog.common.firstAfter(now - staleAfter)
	}
	hasRoom := !dial.isStale(now) && rivals < longBacklogPerCore*d.cores
	switch {
	case hasRoom:
		dial.came -= headStart
	case cover.IsLastResort:
		dial.came -= staleAfter + 1 // First dials go ahead, or their phones would hedge too.
		dial.isKept = true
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
	if d.free > 0 && d.backlog.size == 0 && !dial.isStale(d.now()) {
		d.free--
		return true
	}
	dial.admitted = make(chan struct{})
	d.backlog.add(dial)
	d.admit()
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

// leave gives back a dial's place, and is told for how long it has computed.
func (d *admission) leave(dial *dial, took time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now := d.now(); dial.isStale(now) && !dial.isKept {
		rest := min(took, longestHandshake) * staleParts / time.Duration(d.cores)
		d.restUntil = max(d.restUntil, now-restSlack) + rest
	}
	d.free++
	d.admit()
}

func (d *admission) admit() {
	for now := d.now(); d.free > 0 && d.backlog.size > 0; d.free-- {
		next := d.backlog.take(now, now >= d.restUntil)
		if next == nil {
			d.wakeAfter(d.restUntil - now)
			return
		}
		close(next.admitted)
	}
}

func (d *admission) wakeAfter(rest time.Duration) {
	if d.waking {
		return
	}
	d.waking = true
	time.AfterFunc(rest, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.waking = false
		d.admit()
	})
}

func (d *admission) usage() (waiting int, refused uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.backlog.size, d.refused
}
