package httpd

import (
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/internal/httpd/poller"
)

// sweepEvery is how late a deadline may be noticed.
const sweepEvery = 50 * time.Millisecond

// An instant is by the steady clock. Zero is never.
type instant time.Duration

// A table finds connections by their tokens, and tells them when their deadlines
// may have passed. So they share one timer, which runs only while one of them has a deadline.
type table struct {
	began time.Time

	mu    sync.Mutex
	conns []*conn
	// dues go with conns, and are kept apart so that a sweep reads one dense array with no pointers.
	dues []instant
	free []uint32
	// serial tells a connection's token from those of earlier ones in its slot.
	serial    uint32
	timer     *time.Timer
	nextSweep instant
}

func newTable() *table {
	t := &table{began: time.Now()}
	t.timer = time.AfterFunc(time.Hour, t.sweep)
	t.timer.Stop()
	return t
}

func (t *table) now() instant { return instant(max(time.Since(t.began), 1)) }

func (t *table) after(wait time.Duration) instant { return max(t.now()+instant(wait), 1) }

func (t *table) instantOf(moment time.Time) instant {
	if moment.IsZero() {
		return 0
	}
	return instant(max(moment.Sub(t.began), 1))
}

func (t *table) hasPassed(at instant) bool { return at != 0 && at <= t.now() }

// add gives a connection its token.
func (t *table) add(c *conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.free) == 0 {
		t.free = append(t.free, uint32(len(t.conns)))
		t.conns, t.dues = append(t.conns, nil), append(t.dues, 0)
	}
	slot := t.free[len(t.free)-1]
	t.free = t.free[:len(t.free)-1]
	t.conns[slot] = c
	t.serial++
	c.token = poller.Token(t.serial<<1)<<31 | poller.Token(slot)
}

func (t *table) remove(token poller.Token) {
	t.mu.Lock()
	defer t.mu.Unlock()
	slot := uint32(token)
	t.conns[slot], t.dues[slot] = nil, 0
	t.free = append(t.free, slot)
}

// find returns nil if the connection has left.
func (t *table) find(token poller.Token) *conn {
	t.mu.Lock()
	defer t.mu.Unlock()
	if c := t.conns[uint32(token)]; c != nil && c.token == token {
		return c
	}
	return nil
}

func (t *table) all() []*conn {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(t.conns), func(c *conn) bool { return c == nil })
}

// remind replaces the instant at which a connection is to be looked at.
func (t *table) remind(token poller.Token, at instant) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.dues[uint32(token)] = at
	t.plan(at)
}

func (t *table) plan(due instant) {
	if t.nextSweep != 0 && due >= t.nextSweep {
		return
	}
	now := t.now()
	if at := max(due, now+instant(sweepEvery)); t.nextSweep == 0 || at < t.nextSweep {
		t.nextSweep = at
		t.timer.Reset(time.Duration(at - now))
	}
}

func (t *table) sweep() {
	for _, c := range t.takeOverdue() {
		c.checkDeadline()
	}
}

func (t *table) takeOverdue() (overdue []*conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now, soonest := t.now(), instant(0)
	for slot, due := range t.dues {
		switch {
		case due == 0:
		case due <= now:
			t.dues[slot] = 0
			overdue = append(overdue, t.conns[slot])
		case soonest == 0 || due < soonest:
			soonest = due
		}
	}
	if t.nextSweep = 0; soonest != 0 {
		t.plan(soonest)
	}
	return overdue
}
