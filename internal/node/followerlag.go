package node

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// A follower that is steadily behind a busy region never has all that a node has applied.
// So a request that is repeated must not begin its wait afresh.

// hearProgress takes in a claim, and marks the end of the history whenever the follower has passed the last mark.
func (n *Node) hearProgress(progress followerProgress) {
	f := &n.following
	if _, ahead := f.marks(); ahead.Index <= progress.Index && ahead.Index < n.Store.Applied().Index {
		if tail, err := n.Store.Tail(); err == nil && tail.Index > 0 {
			f.mu.Lock()
			f.passed, f.ahead = ahead, tail
			f.mu.Unlock()
		}
	}
	f.advance(progress, n.Store.Applied().Index)
}

func (f *following) marks() (passed, ahead store.Tail) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.passed, f.ahead
}

// decidedBy returns the earliest entry by which this node knows that an order had its receipt.
func (n *Node) decidedBy(signed *order.Signed) uint64 {
	passed, ahead := n.following.marks()
	for _, mark := range []store.Tail{passed, ahead} {
		if mark.Index > 0 && n.Store.HadDecided(mark, signed) {
			return mark.Index
		}
	}
	return n.Store.Applied().Index
}

// A withheldCheckpoint may be released once the follower has the entry at index.
type withheldCheckpoint struct {
	signed certificate.SignedCheckpoint
	index  uint64
}

// withholdCheckpoints keeps the oldest of each stream, which the follower will pass first.
func (n *Node) withholdCheckpoints(notes []certificate.Note, quorums []certificate.Quorum, index uint64) {
	for i, note := range notes {
		if checkpoint, is := note.(certificate.Checkpoint); is {
			n.releaseWithheld(checkpoint.Stream)
			signed := certificate.SignedCheckpoint{Checkpoint: checkpoint, Quorum: quorums[i]}
			n.following.withheld.LoadOrStore(checkpoint.Stream, &withheldCheckpoint{signed, index})
		}
	}
}

func (n *Node) releaseWithheld(stream certificate.Stream) {
	held, _ := n.following.withheld.Load(stream)
	if withheld, found := held.(*withheldCheckpoint); found && n.awaitFollower(n.life, withheld.index, 0) == nil && n.following.withheld.CompareAndDelete(stream, withheld) {
		n.certified.Store(stream, withheld.signed)
	}
}

// copiedCheckpoints returns the newest that the follower has passed, of those streams that have one of their present keys and generation.
func (n *Node) copiedCheckpoints(streams []certificate.Stream) (copied []certificate.SignedCheckpoint) {
	for _, stream := range streams {
		n.releaseWithheld(stream)
		held, _ := n.certified.Load(stream)
		signed, found := held.(certificate.SignedCheckpoint)
		now, err := n.Checkpoint(stream)
		if found && err == nil && signed.Epoch == now.Epoch && signed.Size>>certificate.GenerationLevel == now.Size>>certificate.GenerationLevel {
			copied = append(copied, signed)
		}
	}
	return copied
}
