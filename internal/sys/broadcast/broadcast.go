// Package broadcast wakes any number of goroutines that wait for the same event.
package broadcast

import (
	"context"
	"sync"
)

// A Signal wakes everyone who waits for it, and costs nothing if nobody does.
type Signal struct {
	mu      sync.Mutex
	waiting chan struct{}
}

// Next returns a channel that the next Raise closes.
func (s *Signal) Next() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting == nil {
		s.waiting = make(chan struct{})
	}
	return s.waiting
}

func (s *Signal) Raise() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting != nil {
		close(s.waiting)
		s.waiting = nil
	}
}

// Await waits for done to be closed, until a request's context or its owner's life ends.
// It reports whether done was closed, even if a context has ended too.
func Await(ctx, life context.Context, done <-chan struct{}) bool {
	select {
	case <-done:
	case <-ctx.Done():
	case <-life.Done():
	}
	select {
	case <-done:
		return true
	default:
		return false
	}
}
