package node

import (
	"kestrelsound.coop/islandline/certificate"
)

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
			n.withheld.LoadOrStore(checkpoint.Stream, &withheldCheckpoint{signed, index})
		}
	}
}

func (n *Node) releaseWithheld(stream certificate.Stream) {
	held, _ := n.withheld.Load(stream)
	if withheld, found := held.(*withheldCheckpoint); found && n.AwaitFollower(n.life, withheld.index, 0) == nil && n.withheld.CompareAndDelete(stream, withheld) {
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
