package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/store"
)

// Scrubs look for rot. The Repairer mends what they find in a closed volume or an id file.
//
// A store with a bad block in the rest, its rows or its open volume, still works, and its node
// still votes. It patches that block from its peers as it runs. Should that fail, it gives up the
// store, but only when the region can spare it: all the others are ready, and one's hot state
// has been read without fault since the damage was found. Its closed volumes and id files
// then pass to the next store.

const (
	// The first scrub keeps out of the way of a restart.
	firstScrub    = 10 * time.Minute
	scrubInterval = day
	// scrubBytesPerSecond reads 100 GB in under four hours, and is a twelfth of a slow disk.
	scrubBytesPerSecond = 8 << 20
	// hurriedBytesPerSecond is for a scrub that a damaged peer is waiting for. It is half of a slow disk.
	hurriedBytesPerSecond = 48 << 20
	// After patchFailures in a row, at least patchRest apart, the cause is no mere election or restart.
	patchFailures = 3
	patchRest     = 500 * time.Millisecond
)

type scrubs struct {
	wanted chan struct{}
	// sound is when the last scrub that found nothing began.
	sound atomic.Pointer[time.Time]
	// unpatched is the last damage that patches have failed to mend.
	unpatched atomic.Pointer[store.Damage]
}

// A health is a node's word on its store.
type health struct {
	Ready   bool `json:"ready,omitempty"`
	Damaged bool `json:"damaged,omitempty"`
	// Scrubbed is set if a scrub that began within the time asked about found nothing.
	Scrubbed bool `json:"scrubbed,omitempty"`
}

// scrub reads the hot state daily, and when a damaged peer asks, until the node stops.
// Like scrubHistory, it starts anywhere.
func (n *Node) scrub() {
	for wait := firstScrub; ; wait = scrubInterval {
		pace := scrubBytesPerSecond
		select {
		case <-time.After(wait):
		case <-n.scrubs.wanted:
			pace = hurriedBytesPerSecond
		case <-n.life.Done():
			return
		}
		began := time.Now()
		if n.Store.ScrubFrom(n.life, pace, rand.Uint64()) == nil {
			n.scrubs.sound.Store(&began)
		}
	}
}

// scrubHistory reads the closed volumes daily, or as often as its pace allows. It starts
// anywhere, so that a node which is often restarted still comes to them all.
func (n *Node) scrubHistory() {
	for wait := firstScrub; n.sleep(wait); wait = scrubInterval {
		count := uint64(len(n.Store.Volumes()))
		start := rand.Uint64N(count + 1)
		for i := uint64(0); i < count && n.life.Err() == nil; i++ {
			_ = n.Store.ScrubVolume(n.life, 1+(start+i)%count, scrubBytesPerSecond) // The store notes any rot.
		}
	}
}

// health starts a scrub if none was recent enough.
func (n *Node) health(within time.Duration) health {
	h := health{Ready: n.runner.Status().Ready, Damaged: n.Store.Damage() != nil}
	if h.Damaged || !h.Ready {
		return h
	}
	began := n.scrubs.sound.Load()
	h.Scrubbed = began != nil && time.Since(*began) <= within
	if !h.Scrubbed {
		select {
		case n.scrubs.wanted <- struct{}{}:
		default: // One is running.
		}
	}
	return h
}

// patch mends any damage where it lies, until the node stops. Each try reads the hot state
// through, so it rests for longer than it works.
func (n *Node) patch() {
	failures := 0
	for rest := patchRest; n.sleep(rest); {
		damage := n.Store.Damage()
		if damage == nil || !n.runner.Status().Ready {
			rest = patchRest
			continue
		}
		began := time.Now()
		err := n.patchStore()
		rest = patchRest + 4*time.Since(began)
		if err == nil {
			failures = 0
			n.log.Warn("the store's damage has been mended")
			continue
		}
		failures++
		if failures == patchFailures {
			n.scrubs.unpatched.Store(damage)
			n.log.Warn("the store's damage cannot be mended yet", "error", err)
		}
	}
}

func (n *Node) patchStore() error {
	if n.config.neverPatches {
		return errors.ErrUnsupported
	}
	var peers []consensus.NodeID
	for _, peer := range n.runner.Status().Peers {
		if peer.Heard {
			peers = append(peers, peer.ID)
		}
	}
	return n.Store.Patch(n.life, liveRegion{n.runner, n}, peers, hurriedBytesPerSecond, n.config.measureDisk().scratchBytes())
}

// mendStore stops a node whose damaged store cannot be patched, and can be spared.
// Its next start sets the store aside, and fetches another.
func (n *Node) mendStore(ctx context.Context) {
	damage := n.Store.Damage()
	if damage == nil || damage != n.scrubs.unpatched.Load() || !n.canSpareStore(ctx, damage.Found) {
		return
	}
	n.runner.Fail(fmt.Errorf("%w, and a restart will now fetch it from another node (%v)", store.ErrCorrupt, damage.Err))
}

// canSpareStore lets damaged nodes go in the order of their ids.
func (n *Node) canSpareStore(ctx context.Context, damagedSince time.Time) bool {
	status := n.runner.Status()
	disk := n.config.measureDisk()
	// The rows that are set aside stay on the disk.
	if status.Replacing || n.Leads() || disk.Floor > 0 && disk.Free < n.Store.HotBytes()+disk.Floor {
		return false
	}
	hasSoundCopy := false
	for _, peer := range n.Members() {
		if peer == consensus.NodeID(n.id) {
			continue
		}
		theirs := n.ask(ctx, peer, appeal{HealthWithin: time.Since(damagedSince)}).Health
		if !theirs.Ready || theirs.Damaged && peer < consensus.NodeID(n.id) {
			return false
		}
		hasSoundCopy = hasSoundCopy || theirs.Scrubbed
	}
	return hasSoundCopy
}
