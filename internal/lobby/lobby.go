// Package lobby bounds what a node holds for callers who may be slow or hostile:
// connections, requests, unsent bytes. Turning newcomers away would let whoever
// came first shut everyone out. So a full lobby makes room by eviction, from the
// caller who holds most, which gives each a max-min fair share.
//
// What is soon given back, such as a core, is shared by package schedule.
package lobby

import (
	"container/list"
	"math"
	"sync"
)

// A Lobby shares a fixed amount of room among callers.
type Lobby[Caller comparable] struct {
	mu        sync.Mutex
	room      int64
	free      int64
	share     int64
	holdings  map[Caller]*holding[Caller]
	ranking   ranking[Caller]
	pinned    map[*Seat[Caller]]struct{}
	moves     int64 // orders seats by when they last moved
	evictions uint64
}

// A Seat is some room that one caller holds.
type Seat[Caller comparable] struct {
	// Earlier is the room that its caller held already when it entered.
	Earlier int64

	weight  int64
	evict   func()
	moved   int64
	holding *holding[Caller]
	place   *list.Element // nil once it has left, or is pinned
}

// New returns a lobby with so much room in all, and at most share for one caller.
func New[Caller comparable](room, share int64) *Lobby[Caller] {
	return &Lobby[Caller]{
		room: room, free: room, share: share,
		holdings: map[Caller]*holding[Caller]{}, pinned: map[*Seat[Caller]]struct{}{},
	}
}

// Enter always succeeds, if need be by evicting the caller's own seats. evict
// must not block or use the lobby, and is never called after Leave.
func (l *Lobby[Caller]) Enter(caller Caller, weight int64, evict func()) *Seat[Caller] {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.holdings[caller] != nil && l.held(caller)+weight > l.share {
		l.evictFrom(l.holdings[caller])
	}
	for l.free < weight && len(l.holdings) > 0 {
		l.evictFrom(l.ranking.top())
	}
	return l.seat(caller, weight, evict)
}

// TryEnter is for callers who come straight back when evicted, and would only
// push each other out in turn. It gives one unit of room, or returns nil if the
// caller holds most already, or if room could be made only at an equal's expense.
func (l *Lobby[Caller]) TryEnter(caller Caller, most int64, evict func()) *Seat[Caller] {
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
	return l.seat(caller, 1, evict)
}

// Resize touches a seat and changes its weight, unless it has left or is pinned. The
// new weight counts in choosing whom to evict, so the seat itself may be the one to go.
func (l *Lobby[Caller]) Resize(s *Seat[Caller], weight int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.place == nil {
		return
	}
	held := s.holding
	held.weight += weight - s.weight
	l.free -= weight - s.weight
	s.weight = weight
	l.touch(s)
	for held.weight > l.share {
		l.evictFrom(held)
	}
	for l.free < 0 && len(l.holdings) > 0 {
		l.evictFrom(l.ranking.top())
	}
}

// Touch makes a seat the last of its caller's to be evicted.
func (l *Lobby[Caller]) Touch(s *Seat[Caller]) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.place != nil {
		l.touch(s)
	}
}

// Retire makes a seat the first of its caller's to be evicted, until it is touched. Among
// callers who hold as much, retired seats go before any other, and oldest first.
func (l *Lobby[Caller]) Retire(s *Seat[Caller]) { l.demote(s, math.MinInt64) }

// Sideline is like Retire, but among callers who hold as much, retired seats go first.
func (l *Lobby[Caller]) Sideline(s *Seat[Caller]) { l.demote(s, math.MinInt64/2) }

func (l *Lobby[Caller]) demote(s *Seat[Caller], rank int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.place != nil {
		l.moves++
		s.moved = rank + l.moves
		s.holding.seats.MoveToFront(s.place)
		l.ranking.fix(s.holding)
	}
}

// Pin keeps a seat from being evicted to make room, and from counting against its caller. It
// is for what some other limit already shares fairly. It does nothing once most are pinned.
func (l *Lobby[Caller]) Pin(s *Seat[Caller], most int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.place != nil && len(l.pinned) < most {
		l.remove(s)
		l.free -= s.weight
		l.pinned[s] = struct{}{}
	}
}

// Leave gives a seat's room back, unless it has left or been evicted already.
func (l *Lobby[Caller]) Leave(s *Seat[Caller]) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.place != nil {
		l.remove(s)
	} else if _, pinned := l.pinned[s]; pinned {
		l.unpin(s)
	}
}

// EvictAll empties the lobby.
func (l *Lobby[Caller]) EvictAll() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.holdings) > 0 {
		l.evictFrom(l.ranking.top())
	}
	for s := range l.pinned {
		l.unpin(s)
		s.evict()
	}
}

// Held returns the room that callers hold.
func (l *Lobby[Caller]) Held() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.room - l.free
}

// Evictions counts the seats that have been evicted.
func (l *Lobby[Caller]) Evictions() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.evictions
}

func (l *Lobby[Caller]) held(caller Caller) int64 {
	if held := l.holdings[caller]; held != nil {
		return held.weight
	}
	return 0
}

func (l *Lobby[Caller]) seat(caller Caller, weight int64, evict func()) *Seat[Caller] {
	held := l.holdings[caller]
	if held == nil {
		held = &holding[Caller]{caller: caller}
		l.holdings[caller] = held
	}
	l.moves++
	s := &Seat[Caller]{Earlier: held.weight, weight: weight, evict: evict, moved: l.moves, holding: held}
	s.place = held.seats.PushBack(s)
	held.weight += weight
	l.free -= weight
	if held.seats.Len() == 1 {
		l.ranking.add(held)
	} else {
		l.ranking.fix(held)
	}
	return s
}

func (l *Lobby[Caller]) touch(s *Seat[Caller]) {
	l.moves++
	s.moved = l.moves
	s.holding.seats.MoveToBack(s.place)
	l.ranking.fix(s.holding)
}

func (l *Lobby[Caller]) evictFrom(held *holding[Caller]) {
	s := held.stillest()
	l.remove(s)
	s.evict()
	l.evictions++
}

func (l *Lobby[Caller]) unpin(s *Seat[Caller]) {
	delete(l.pinned, s)
	l.free += s.weight
}

func (l *Lobby[Caller]) remove(s *Seat[Caller]) {
	s.holding.seats.Remove(s.place)
	s.place = nil
	s.holding.weight -= s.weight
	l.free += s.weight
	if l.free > l.room/2 {
		l.ranking.relax()
	}
	if s.holding.seats.Len() == 0 {
		delete(l.holdings, s.holding.caller)
		l.ranking.remove(s.holding)
	} else {
		l.ranking.fix(s.holding)
	}
}
