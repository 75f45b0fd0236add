package follower

import (
	"crypto/cipher"
	"sync"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node/ingress"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/sys/broadcast"
)

// followerProgress is what the follower has said is on its disk. It is kept
// only in memory, so that no node believes it of a ledger that has since gone back.
type followerProgress struct {
	ClusterID consensus.ClusterID `json:"lineage"`
	Index     uint64              `json:"index"`
	AsOf      charter.Time        `json:"as_of"`
	Site      string              `json:"site,omitempty"`
	// Head is the entry at Index. An earlier release leaves it out.
	Head consensus.Cursor `json:"head,omitzero"`
	// Withdrawn means that it claims nothing just now, and Damaged that this is because its copy is.
	Withdrawn bool `json:"withdrawn,omitempty"`
	Damaged   bool `json:"damaged,omitempty"`
	// Contradicted is for a node that hears this before it hears of the contradiction.
	Contradicted bool `json:"contradicted,omitempty"`
}

// following is a node's side of its region's backup follower.
type following struct {
	advanced broadcast.Signal
	seal     atomic.Pointer[cipher.AEAD] // see grantSeal
	shown    shownEntry
	toPassOn atomic.Pointer[News]
	naming   sync.Mutex // keeps named from going back to an older reading

	mu       sync.Mutex
	progress followerProgress
	heard    time.Time // of that
	untold   bool      // this node heard it first, and the others have yet to
	// unreached did not answer when they were last told.
	unreached []consensus.NodeID
	furthest  uint64 // of all its claims, withdrawn or not
	named     ledger.Follower
	namedBy   uint64    // an entry that is no older than that
	changed   time.Time // when this run of the node first saw its key and recipients
	feed      *backup.Feed
	// absence is the time since it was named, or last got on, in which this node was in touch with the others, and so could expect to hear.
	absence time.Duration
	counted time.Time // up to when
	// pace is the absence that it last ended. A slow follower is allowed as much again.
	pace time.Duration
	// passed is a moment of this node's history that the follower has claimed, and ahead is the next. They bound the entry of an order.
	passed, ahead store.Tail
}

// advance takes in a claim. A follower that is behind and gets no further, as with a full disk, stays absent however often it calls.
func (f *following) advance(to followerProgress, applied uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if to.Withdrawn {
		f.progress.Index, f.progress.Withdrawn, f.progress.Damaged = 0, true, to.Damaged
	} else if to.ClusterID != f.progress.ClusterID || to.Index >= f.progress.Index {
		if to.ClusterID != f.progress.ClusterID || to.Index > f.furthest || to.Index >= applied {
			f.furthest, f.pace, f.absence = to.Index, min(f.absence, longestLag/2), 0
		}
		f.progress, f.heard = to, time.Now()
		f.advanced.Raise()
	}
}

func (f *following) latest() followerProgress {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.progress
}

// countAbsence only pauses while the node is out of touch. If it began again, a node that often stalls would never raise the alarm.
func (f *following) countAbsence(now time.Time, inTouch bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if inTouch {
		f.absence += min(now.Sub(f.counted), ingress.MaxStaleness)
	}
	f.counted = now
}

func (f *following) isAbsent() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.absence > followerAbsence+f.pace
}
