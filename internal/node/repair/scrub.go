package repair

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
)

// Scrubs look for corruption. The Repairer repairs what they find in a closed volume or an id file.
//
// A store with a bad block in the rest, its rows or its open volume, still works, and its node
// still votes. It patches that block from its peers as it runs. Should that fail, it gives up the
// store, but only when the region can spare it: all the others are ready, and one's hot state
// has been read without fault since the damage was found. Its closed volumes and id files
// then pass to the next store.

const (
	// The first scrub keeps out of the way of a restart.
	firstScrub    = 10 * time.Minute
	scrubInterval = 24 * time.Hour
	// scrubBytesPerSecond reads 100 GB in under four hours, and is a twelfth of a slow disk.
	scrubBytesPerSecond = 8 << 20
	// hurriedBytesPerSecond is for a scrub that a damaged peer is waiting for. It is half of a slow disk.
	hurriedBytesPerSecond = 48 << 20
	// After patchFailures in a row, at least patchRest apart, the cause is no mere election or restart.
	patchFailures = 3
	patchRest     = 500 * time.Millisecond
)

// A Scrubber finds corruption in a store, and deals with any in its hot state.
type Scrubber struct {
	// NeverPatches lets tests reach what follows a patch that fails. Set it before Patch runs.
	NeverPatches bool

	replica *replica.Replica
	host    Host
	log     *slog.Logger

	// wanted asks for a scrub ahead of its time.
	wanted chan struct{}
	// sound is when the last scrub that found nothing began.
	sound atomic.Pointer[time.Time]
	// unpatched is the last damage that patches have failed to repair.
	unpatched atomic.Pointer[store.Damage]
}

// NewScrubber returns one that needs a goroutine for each of ScrubHot, ScrubHistory and Patch.
func NewScrubber(local *replica.Replica, host Host, log *slog.Logger) *Scrubber {
	return &Scrubber{replica: local, host: host, log: log, wanted: make(chan struct{})}
}

// A Health is a node's word on its store.
type Health struct {
	Ready   bool `json:"ready,omitempty"`
	Damaged bool `json:"damaged,omitempty"`
	// Scrubbed is set if a scrub that began within the time asked about found nothing.
	Scrubbed bool `json:"scrubbed,omitempty"`
}

// ScrubHot reads the hot state daily, and when a damaged peer asks, until ctx ends.
// Like ScrubHistory, it starts anywhere.
func (s *Scrubber) ScrubHot(ctx context.Context) {
	for wait := firstScrub; ; wait = scrubInterval {
		pace := scrubBytesPerSecond
		select {
		case <-time.After(wait):
		case <-s.wanted:
			pace = hurriedBytesPerSecond
		case <-ctx.Done():
			return
		}
		began := time.Now()
		if s.replica.Store.ScrubFrom(ctx, pace, rand.Uint64()) == nil {
			s.sound.Store(&began)
		}
	}
}

// ScrubHistory reads the closed volumes daily, or as often as its pace allows. It starts
// anywhere, so that a node which is often restarted still comes to them all.
func (s *Scrubber) ScrubHistory(ctx context.Context) {
	for wait := firstScrub; sleep(ctx, wait); wait = scrubInterval {
		count := uint64(len(s.replica.Store.Volumes()))
		start := rand.Uint64N(count + 1)
		for i := uint64(0); i < count && ctx.Err() == nil; i++ {
			_ = s.replica.Store.ScrubVolume(ctx, 1+(start+i)%count, scrubBytesPerSecond) // The store notes any corruption.
		}
	}
}

// Health starts a scrub if none was recent enough.
func (s *Scrubber) Health(within time.Duration) Health {
	h := Health{Ready: s.host.Status().Ready, Damaged: s.replica.Store.Damage() != nil}
	if h.Damaged || !h.Ready {
		return h
	}
	began := s.sound.Load()
	h.Scrubbed = began != nil && time.Since(*began) <= within
	if !h.Scrubbed {
		select {
		case s.wanted <- struct{}{}:
		default: // One is running.
		}
	}
	return h
}

// Patch repairs any damage where it lies, until ctx ends. Each try reads the hot state
// through, so it rests for longer than it works.
func (s *Scrubber) Patch(ctx context.Context, via store.Peers) {
	failures := 0
	for rest := patchRest; sleep(ctx, rest); {
		damage := s.replica.Store.Damage()
		if damage == nil || !s.host.Status().Ready {
			rest = patchRest
			continue
		}
		began := time.Now()
		err := s.patchStore(ctx, via)
		rest = patchRest + 4*time.Since(began)
		if err == nil {
			failures = 0
			s.log.Warn("the store's damage has been mended")
			continue
		}
		failures++
		if failures == patchFailures {
			s.unpatched.Store(damage)
			s.log.Warn("the store's damage cannot be mended yet", "error", err)
		}
	}
}

func (s *Scrubber) patchStore(ctx context.Context, via store.Peers) error {
	if s.NeverPatches {
		return errors.ErrUnsupported
	}
	var peers []consensus.NodeID
	for _, peer := range s.host.Status().Peers {
		if peer.Heard {
			peers = append(peers, peer.ID)
		}
	}
	return s.replica.Store.Patch(ctx, via, peers, hurriedBytesPerSecond, s.host.FreeSpace().ScratchBytes())
}

// GiveUpIfSafe stops a node whose damaged store cannot be patched, and can be spared.
// Its next start quarantines the store, and fetches another.
func (s *Scrubber) GiveUpIfSafe(ctx context.Context) {
	damage := s.replica.Store.Damage()
	if damage == nil || damage != s.unpatched.Load() || !s.CanSpareStore(ctx, damage.Found) {
		return
	}
	s.host.Fail(fmt.Errorf("%w, and a restart will now fetch it from another node (%v)", store.ErrCorrupt, damage.Err))
}

// CanSpareStore reports whether the region can do without this store. It lets damaged nodes go in the order of their ids.
func (s *Scrubber) CanSpareStore(ctx context.Context, damagedSince time.Time) bool {
	status := s.host.Status()
	disk := s.host.FreeSpace()
	// The rows that are quarantined stay on the disk.
	if status.Replacing || s.host.Leads() || disk.Floor > 0 && disk.Free < s.replica.Store.HotBytes()+disk.Floor {
		return false
	}
	hasSoundCopy := false
	for _, peer := range s.replica.Members() {
		if peer == consensus.NodeID(s.replica.ID()) {
			continue
		}
		theirs := s.host.PeerHealth(ctx, peer, time.Since(damagedSince))
		if !theirs.Ready || theirs.Damaged && peer < consensus.NodeID(s.replica.ID()) {
			return false
		}
		hasSoundCopy = hasSoundCopy || theirs.Scrubbed
	}
	return hasSoundCopy
}
