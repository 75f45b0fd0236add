package courier

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// callBytes is a handshake, a hello and its answer, in the fuller direction.
	callBytes = 2500
	// openingBytes is room for both directions, and a small parcel.
	openingBytes = 8 << 10
	// callTime is the three round trips that those take, and callShare is their part of the terminal.
	callTime  = 2 * time.Second
	callShare = 0.75
	mostCalls = 64
)

// callsAtOnce is how many calls may be opening.
func (c Config) callsAtOnce() int {
	return min(max(int(callTime/c.timeToSend(callBytes, callShare)), 2), mostCalls)
}

// A worth says how useful a call is likely to be.
type worth struct {
	inReach  bool // the peer has just called or answered
	records  uint64
	lastLink time.Time
	// awaited is set if a member waits for it, and no call to the peer has gone unanswered.
	awaited bool
}

// compare puts first the calls that a member waits for, then others with cargo, and among those the likeliest to get through.
// Windows repeat, so that is whoever was reached last.
func (w worth) compare(other worth) int {
	weigh := func(w worth) (weight int) {
		if w.awaited {
			weight += 4
		}
		if w.records > 0 {
			weight += 2
		}
		if w.inReach {
			weight++
		}
		return weight
	}
	return cmp.Or(cmp.Compare(weigh(w), weigh(other)), w.lastLink.Compare(other.lastLink), cmp.Compare(w.records, other.records))
}

// A turnstile lets a few calls open at a time, the worthiest first. The next starts only when
// one has had its answer, so a terminal that is slow, for whatever reason, is given no more.
type turnstile struct {
	mu      sync.Mutex
	free    int
	waiting []*entrant
}

type entrant struct {
	worth    func() worth
	admitted chan struct{}
}

// enter waits for a place, or for ctx to end. Its worth is asked afresh whenever one comes free.
// Leave may be called any number of times.
func (t *turnstile) enter(ctx context.Context, worth func() worth) (leave func()) {
	e := &entrant{worth, make(chan struct{})}
	t.mu.Lock()
	t.waiting = append(t.waiting, e)
	t.admit()
	t.mu.Unlock()
	select {
	case <-e.admitted:
	case <-ctx.Done():
	}
	return sync.OnceFunc(func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if at := slices.Index(t.waiting, e); at >= 0 {
			t.waiting = slices.Delete(t.waiting, at, at+1)
			return
		}
		t.free++
		t.admit()
	})
}

func (t *turnstile) admit() {
	if t.free == 0 || len(t.waiting) == 0 {
		return
	}
	best := slices.MaxFunc(t.waiting, func(a, b *entrant) int { return a.worth().compare(b.worth()) })
	t.waiting = slices.DeleteFunc(t.waiting, func(e *entrant) bool { return e == best })
	t.free--
	close(best.admitted)
}
