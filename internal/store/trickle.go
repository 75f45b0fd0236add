package store

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// Pebble writes a table as fast as it can make one, which is faster than a cheap
// disk takes it, and then every sync of the raft log waits in the disk's queue.
// On average the disk has time to spare. So tables trickle out: only somewhat
// faster than they have been written lately. While there is more to write than
// that, the pace keeps rising, and so it finds whatever speed is needed.

const (
	trickleHeadroom = 1.5
	trickleMemory   = time.Second
)

// A trickle paces all the tables of one disk together.
type trickle struct {
	// least is the slowest pace, in bytes a second. Zero means that nothing waits.
	least float64
	// hurry suspends the waiting.
	hurry atomic.Bool

	mu     sync.Mutex
	lately float64   // a running mean of the bytes written a second
	noted  time.Time // when lately was true
	free   time.Time // when the next write may begin
}

// wait returns when so many bytes may be written, or when stopped is closed.
func (t *trickle) wait(bytes int, stopped <-chan struct{}) {
	if t.least == 0 {
		return
	}
	select {
	case <-time.After(t.book(bytes)):
	case <-stopped:
	}
}

// book takes the next turn, and returns how long it is until then.
func (t *trickle) book(bytes int) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	t.lately *= math.Exp(-float64(now.Sub(t.noted)) / float64(trickleMemory))
	t.lately, t.noted = t.lately+float64(bytes)/trickleMemory.Seconds(), now
	if t.free.Before(now) || t.hurry.Load() {
		t.free = now
	}
	turn, pace := t.free, max(t.least, trickleHeadroom*t.lately)
	t.free = turn.Add(time.Duration(float64(bytes) / pace * float64(time.Second)))
	return turn.Sub(now)
}
