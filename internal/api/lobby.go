package api

import (
	"container/list"
	"sync"
)

// A lobby bounds what slow clients can hold. When it is full it evicts whoever
// has been still for longest, where turning newcomers away would let a few
// thousand idle sockets shut out every member.
type lobby struct {
	mu        sync.Mutex
	room      int64
	evictions uint64
	seats     list.List // of *seat, stillest first
}

type seat struct {
	weight int64
	evict  func()
	place  *list.Element // nil once it has left
}

// enter always succeeds. evict must not block, and is never called after leave.
func (l *lobby) enter(weight int64, evict func()) *seat {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.room < weight && l.seats.Len() > 0 {
		l.evictStillest()
	}
	s := &seat{weight: weight, evict: evict}
	s.place = l.seats.PushBack(s)
	l.room -= weight
	return s
}

func (l *lobby) touch(s *seat) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.place != nil {
		l.seats.MoveToBack(s.place)
	}
}

func (l *lobby) leave(s *seat) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.place != nil {
		l.remove(s)
	}
}

func (l *lobby) evictAll() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.seats.Len() > 0 {
		l.evictStillest()
	}
}

func (l *lobby) evicted() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.evictions
}

func (l *lobby) evictStillest() {
	stillest := l.seats.Front().Value.(*seat)
	l.remove(stillest)
	stillest.evict()
	l.evictions++
}

func (l *lobby) remove(s *seat) {
	l.seats.Remove(s.place)
	l.room, s.place = l.room+s.weight, nil
}
