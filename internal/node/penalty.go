package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
)

// Only the leader keeps links to other regions. So a node can lead well, and look healthy,
// though nothing leaves its region. Each node tells consensus what it could not do as the
// leader, and consensus moves the lead to one that could do more. The least grave comes first.
const (
	// unlinked is a node that is not known to reach any other region.
	unlinked consensus.Penalty = 1 << iota
	// unsigned is one that has had no checkpoint signed for unsignedFor. The log keeps
	// its connections, while a call for signatures needs new ones. One that other regions cannot call is as bad.
	unsigned
	// keyless is one that lacks the checkpoint key that the charter names.
	keyless
	// unproved is a spare whose swap an amendment has crossed, until that is signed again. A node that is behind
	// refuses it, and so could never catch up and give its signature.
	unproved
)

// unsignedFor is also how long the penalty lasts. If no node can do better, that costs
// the region a moment each minute.
const unsignedFor = time.Minute

// uncalledFor outlasts the finding of a second such node, so that the two do not pass the lead between them.
// A peer that only ever calls followers then costs the region a moment each minute.
const uncalledFor = 5 * time.Minute

type duties struct {
	mu     sync.Mutex
	linked bool
	// failingSince is when Certify began to fail while this node led, or zero.
	failingSince  time.Time
	unsignedUntil time.Time
	uncalledUntil time.Time
}

// PenaltyOf returns the part of a node's penalty that follows from the ledger and its keys.
func PenaltyOf(r *replica.Replica) (penalty consensus.Penalty) {
	if !r.CanSeal() {
		penalty |= keyless
	}
	if isUnprovedSpare(r) {
		penalty |= unproved
	}
	return penalty
}

// isUnprovedSpare reports whether a node was swapped in, and no amendment or signed swap that news carries says so.
func isUnprovedSpare(r *replica.Replica) bool {
	held := r.Charter()
	seats := func(swap charter.Swap) bool { return swap.Spare == r.ID() }
	proves := func(swap charter.Swap) bool { return seats(swap) && held.SwapDocument(swap) != nil }
	return slices.ContainsFunc(r.OwnSwaps(), seats) && held.Named().LastEntry(r.Region(), r.ID()) == nil &&
		!slices.ContainsFunc(held.StandingSwaps(r.Region()), proves)
}

func (n *Node) penalty() consensus.Penalty {
	penalty := PenaltyOf(n.Replica)
	d := &n.duties
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.linked {
		penalty |= unlinked
	}
	if now := time.Now(); now.Before(d.unsignedUntil) || now.Before(d.uncalledUntil) {
		penalty |= unsigned
	}
	return penalty
}

func (n *Node) reportPenalty(context.Context) {
	if !n.Leads() {
		n.noteSigning(nil)
	}
	n.runner.SetPenalty(n.penalty())
}

// noteSigning takes the outcome of a call for signatures.
func (n *Node) noteSigning(failure error) {
	leads := n.Leads()
	now := time.Now().Add(time.Duration(n.skew.Load())) // Unlike n.Now, it is steady.
	d := &n.duties
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case failure == nil || !leads:
		d.failingSince = time.Time{}
	case d.failingSince.IsZero():
		d.failingSince = now
	case now.Sub(d.failingSince) >= unsignedFor:
		n.log.Warn("this node has had no checkpoint signed for a minute", "error", failure)
		d.failingSince = time.Time{}
		d.unsignedUntil = time.Now().Add(unsignedFor)
	}
}

// SetLinked takes the courier's word on whether this node can reach another region.
func (n *Node) SetLinked(linked bool) {
	n.duties.mu.Lock()
	defer n.duties.mu.Unlock()
	n.duties.linked = linked
}

// NoteUncalled takes the courier's word that other regions cannot call this node.
func (n *Node) NoteUncalled() {
	n.duties.mu.Lock()
	defer n.duties.mu.Unlock()
	n.duties.uncalledUntil = time.Now().Add(uncalledFor)
}

// LeaderIsUnlinked reports whether the leader has said that it can reach none.
func (n *Node) LeaderIsUnlinked() bool { return n.runner.Status().LeaderPenalty&unlinked != 0 }
