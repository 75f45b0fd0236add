// Package fair bounds what a node holds for callers who may be slow or hostile:
// connections, requests, unsent bytes. Turning newcomers away would let whoever
// came first shut everyone out. So a full limiter makes room by eviction, from the
// caller who holds most, which gives each a max-min fair share.
//
// What is soon given back, such as a core, is shared by package schedule.
package fair

import (
	"container/list"
	"math"
	"sync"
)

// A Limiter shares a fixed amount of room among callers.
type Limiter[Caller comparable] struct {
	mu        sync.Mutex
	room      int64
	free      int64
	share     int64
	holdings  map[Caller]*holding[Caller]
	ranking   ranking[Caller]
	pinned    map[*Permit[Caller]]struct{}
	moves     int64 // orders permits by when they last moved
	evictions uint64
}

// A Permit is some room that one caller holds.
type Permit[Caller comparable] struct {
	// Earlier is the room that its caller held already when it entered.
	Earlier int64

	weight  int64
	evict   func()
	moved   int64
	holding *holding[Caller]
	place   *list.Element // nil once it has left, or is pinned
}

// New returns a limiter with so much room in all, and at most share for one caller.
func New[Caller comparable](room, share int64) *Limiter[Caller] {
	return &Limiter[Caller]{
		room: room, free: room, share: share,
		holdings: map[Caller]*holding[Caller]{}, pinned: map[*Permit[Caller]]struct{}{},
	}
}

// Enter always succeeds, if need be by evicting the caller's own permits. evict
// must not block or use the limiter, and is never called after Leave.
func (l *Limiter[Caller]) Enter(caller Caller, weight int64, evict func()) *Permit[Caller] {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.holdings[caller] != nil && l.held(caller)+weight > l.share {
		l.evictFrom(l.holdings[caller])
	}
	for l.free < weight && len(l.holdings) > 0 {
		l.evictFrom(l.ranking.top())
	}
	return l.permit(caller, weight, evict)
}

// TryEnter is for callers who come straight back when evicted, and would only
// push each other out in turn. It gives one unit of room, or returns nil if the
// caller holds most already, or if room could be made only at an equal's expense.
func (l *Limiter[Caller]) TryEnter(caller Caller, most int64, evict func()) *Permit[Caller] {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.held(caller) >= min(most, l.share) {
		return nil
	}
	if l.free < 1 {
		heaviest := l.ranking.top()
		if heaviest.weight <= l.held(caller)+1 {
			return nil
		}
		l.evictFrom(heaviest)
	}
	return l.permit(caller, 1, evict)
}

// Resize touches a permit and changes its weight, unless it has left or is pinned. The
// new weight counts in choosing whom to evict, so the permit itself may be the one to go.
func (l *Limiter[Caller]) Resize(p *Permit[Caller], weight int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if p.place == nil {
		return
	}
	held := p.holding
	held.weight += weight - p.weight
	l.free -= weight - p.weight
	p.weight = weight
	l.touch(p)
	for held.weight > l.share {
		l.evictFrom(held)
	}
	for l.free < 0 && len(l.holdings) > 0 {
		l.evictFrom(l.ranking.top())
	}
}

// Touch makes a permit the last of its caller's to be evicted.
func (l *Limiter[Caller]) Touch(p *Permit[Caller]) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if p.place != nil {
		l.touch(p)
	}
}

// Retire says that a permit is unlikely to be used again. Until it is touched, it is evicted
// before any that is in use, however much another caller holds.
func (l *Limiter[Caller]) Retire(p *Permit[Caller]) { l.demote(p, retiredRank) }

// HasRetired reports whether the next permit to be evicted is a retired one.
func (l *Limiter[Caller]) HasRetired() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.holdings) > 0 && isRetired(l.ranking.top().stillest().moved)
}

// Sideline has a permit go before those in use by its caller, or by one who holds as much, until
// it is touched. Sidelined permits go oldest first.
func (l *Limiter[Caller]) Sideline(p *Permit[Caller]) { l.demote(p, sidelinedRank) }

const retiredRank, sidelinedRank = math.MinInt64, math.MinInt64 / 2

func isRetired(moved int64) bool { return moved < sidelinedRank }

func (l *Limiter[Caller]) demote(p *Permit[Caller], rank int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if p.place != nil {
		l.moves++
		p.moved = rank + l.moves
		p.holding.demote(p)
		l.ranking.fix(p.holding)
	}
}

// Pin keeps a permit from being evicted to make room, and from counting against its caller. It
// is for what some other limit already shares fairly. It does nothing once most are pinned.
func (l *Limiter[Caller]) Pin(p *Permit[Caller], most int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if p.place != nil && len(l.pinned) < most {
		l.remove(p)
		l.free -= p.weight
		l.pinned[p] = struct{}{}
	}
}

// Leave gives a permit's room back, unless it has left or been evicted already.
func (l *Limiter[Caller]) Leave(p *Permit[Caller]) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if p.place != nil {
		l.remove(p)
	} else if _, pinned := l.pinned[p]; pinned {
		l.unpin(p)
	}
}

// EvictAll empties the limiter.
func (l *Limiter[Caller]) EvictAll() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.holdings) > 0 {
		l.evictFrom(l.ranking.top())
	}
	for p := range l.pinned {
		l.unpin(p)
		p.evict()
	}
}

// Held returns the room that callers hold.
func (l *Limiter[Caller]) Held() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.room - l.free
}

// Evictions counts the permits that have been evicted.
func (l *Limiter[Caller]) Evictions() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.evictions
}

func (l *Limiter[Caller]) held(caller Caller) int64 {
	if held := l.holdings[caller]; held != nil {
		return held.weight
	}
	return 0
}

func (l *Limiter[Caller]) permit(caller Caller, weight int64, evict func()) *Permit[Caller] {
	held := l.holdings[caller]
	if held == nil {
		held = &holding[Caller]{caller: caller}
		l.holdings[caller] = held
	}
	l.moves++
	p := &Permit[Caller]{Earlier: held.weight, weight: weight, evict: evict, moved: l.moves, holding: held}
	p.place = held.permits.PushBack(p)
	held.weight += weight
	l.free -= weight
	if held.permits.Len() == 1 {
		l.ranking.add(held)
	} else {
		l.ranking.fix(held)
	}
	return p
}

func (l *Limiter[Caller]) touch(p *Permit[Caller]) {
	l.moves++
	p.moved = l.moves
	p.holding.vacate(p.place)
	p.holding.permits.MoveToBack(p.place)
	l.ranking.fix(p.holding)
}

func (l *Limiter[Caller]) evictFrom(held *holding[Caller]) {
	p := held.stillest()
	l.remove(p)
	p.evict()
	l.evictions++
}

func (l *Limiter[Caller]) unpin(p *Permit[Caller]) {
	delete(l.pinned, p)
	l.free += p.weight
}

func (l *Limiter[Caller]) remove(p *Permit[Caller]) {
	p.holding.vacate(p.place)
	p.holding.permits.Remove(p.place)
	p.place = nil
	p.holding.weight -= p.weight
	l.free += p.weight
	if l.free > l.room/2 {
		l.ranking.relax()
	}
	if p.holding.permits.Len() == 0 {
		delete(l.holdings, p.holding.caller)
		l.ranking.remove(p.holding)
	} else {
		l.ranking.fix(p.holding)
	}
}
