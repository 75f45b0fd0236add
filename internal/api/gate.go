package api

import (
	"context"
	"sync"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lobby"
)

// A gate lets a few requests through at once and makes a bounded number wait,
// which also slows a client that polls in a loop. Its time is shared fairly among
// hosts, and then among a host's keys. No one key can fill it, and a host's
// requests without a pass count as one key.
type gate struct {
	queue    *lobby.Queue
	keyLimit int

	mu    sync.Mutex
	byKey map[lobby.Sender]int
}

func newGate(through, waiting, keyLimit int) *gate {
	return &gate{queue: lobby.NewQueue(through, waiting), keyLimit: keyLimit, byKey: map[lobby.Sender]int{}}
}

// newReadGate only limits each key. Reads wait for a core instead, since most of a
// read's time is spent waiting for the region, and that keeps no other read from anything.
func newReadGate() *gate { return newGate(maxRequests, 0, 256) }

// senderOf puts the host first, because anyone can sign passes with any number of keys.
func senderOf(ctx context.Context, key charter.Key) lobby.Sender {
	sender := lobby.Sender{Member: key}
	if from, ok := ctx.Value(connectionKey{}).(*connection); ok {
		sender.Group = from.host
	}
	return sender
}

// pass runs work in its turn, or returns errBusy. A nil gate is always open.
func (g *gate) pass(ctx context.Context, key charter.Key, work func() error) error {
	if g == nil {
		return work()
	}
	sender := senderOf(ctx, key)
	limited := sender
	if key != (charter.Key{}) {
		limited.Group = nil // A key has one limit, from however many hosts.
	}
	if !g.count(limited, +1) {
		return errBusy
	}
	defer g.count(limited, -1)
	return takeTurn(ctx, g.queue, sender, work)
}

func (g *gate) count(key lobby.Sender, change int) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.byKey[key]+change > g.keyLimit {
		return false
	}
	g.byKey[key] += change
	if g.byKey[key] == 0 {
		delete(g.byKey, key)
	}
	return true
}

// work runs a read's computation on no more than half of the cores, which keeps
// the rest for payments however much is being read.
func (s *Server) work(ctx context.Context, compute func() error) error {
	sender := senderOf(ctx, bearer(ctx))
	kept, keeps := ctx.Value(keptCoreKey{}).(*keptCore)
	if !keeps {
		return takeTurn(ctx, s.working, sender, compute)
	}
	if kept.release == nil {
		release, err := s.working.Acquire(ctx, sender, 1)
		if err != nil {
			return errBusy
		}
		kept.release = release
	}
	return compute()
}

// A keptCore is a turn at a core that a read keeps from finding its answer until it has
// encoded it. So the read queues once, and holds no page in memory while it does.
type keptCore struct{ release func() }

type keptCoreKey struct{}

func keepingCore(ctx context.Context) context.Context {
	return context.WithValue(ctx, keptCoreKey{}, new(keptCore))
}

// leaveCore gives back a kept turn, if there is one. It must come before any wait.
func leaveCore(ctx context.Context) {
	kept, keeps := ctx.Value(keptCoreKey{}).(*keptCore)
	if keeps && kept.release != nil {
		kept.release()
		kept.release = nil
	}
}

func takeTurn(ctx context.Context, queue *lobby.Queue, sender lobby.Sender, work func() error) error {
	release, err := queue.Acquire(ctx, sender, 1)
	if err != nil {
		return errBusy
	}
	defer release()
	return work()
}
