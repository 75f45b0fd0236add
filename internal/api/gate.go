package api

import (
	"context"
	"sync"

	"kestrelsound.coop/islandline/charter"
)

// A gate lets a few requests through at once and makes a bounded number wait,
// which also slows a client that polls in a loop. No one key can fill it.
// Requests without a pass count as one key.
type gate struct {
	slots          chan struct{}
	room, keyLimit int

	mu    sync.Mutex
	byKey map[charter.Key]int
}

func newGate(through, waiting, keyLimit int) *gate {
	return &gate{slots: make(chan struct{}, through), room: through + waiting, keyLimit: keyLimit, byKey: map[charter.Key]int{}}
}

// pass runs work in its turn, or returns errBusy. A nil gate is always open.
func (g *gate) pass(ctx context.Context, key charter.Key, work func() error) error {
	if g == nil {
		return work()
	}
	if !g.count(key, +1) {
		return errBusy
	}
	defer g.count(key, -1)
	select {
	case g.slots <- struct{}{}:
		defer func() { <-g.slots }()
		return work()
	case <-ctx.Done():
		return errBusy
	}
}

func (g *gate) count(key charter.Key, change int) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if change > g.room || g.byKey[key]+change > g.keyLimit {
		return false
	}
	g.room -= change
	if g.byKey[key] += change; g.byKey[key] == 0 {
		delete(g.byKey, key)
	}
	return true
}

// work runs a read's computation on no more than half of the cores, which keeps
// the rest for payments however much is being read.
func (s *Server) work(ctx context.Context, compute func() error) error {
	select {
	case s.working <- struct{}{}:
		defer func() { <-s.working }()
		return compute()
	case <-ctx.Done():
		return errBusy
	}
}
