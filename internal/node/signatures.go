package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
)

const (
	signingTime = 5 * time.Second
	// A leader that has had no checkpoint signed for unsignedFor hands over. If no
	// node can do better, that costs the region a moment each minute.
	unsignedFor = time.Minute
)

// gatherSignatures asks all five nodes to sign, and returns a quorum for each
// note as soon as it can.
func (n *Node) gatherSignatures(ctx context.Context, notes []certificate.Note) ([]certificate.Quorum, error) {
	if len(notes) == 0 {
		return nil, nil
	}
	held, members := n.Charter(), n.Members()
	replies := n.askAll(ctx, members, n.appealFor(notes))
	signatures := make([][]certificate.Signature, len(notes))
	for range members {
		var replied reply
		select {
		case replied = <-replies:
		case <-ctx.Done():
		}
		if len(replied.Signatures) == len(notes) {
			for i, signature := range replied.Signatures {
				if signature.Node != 0 {
					signatures[i] = append(signatures[i], signature)
				}
			}
		}
		if quorums := combineAll(held, notes, signatures); quorums != nil {
			return quorums, nil
		}
	}
	return nil, fmt.Errorf("%w: fewer than three nodes would sign", ErrBusy)
}

// askAll yields one reply for each member. Calls outlive the caller's interest,
// since to hang up on the two slowest would cost two handshakes a checkpoint.
func (n *Node) askAll(ctx context.Context, members []consensus.NodeID, asked appeal) <-chan reply {
	self, replies := consensus.NodeID(n.id), make(chan reply, len(members))
	for _, member := range members {
		if member != self {
			go func() {
				ctx, cancel := context.WithTimeout(n.life, signingTime)
				defer cancel()
				replies <- n.ask(ctx, member, asked)
			}()
		}
	}
	if slices.Contains(members, self) {
		replies <- n.reply(ctx, asked)
	}
	return replies
}

func combineAll(held *charter.Charter, notes []certificate.Note, signatures [][]certificate.Signature) []certificate.Quorum {
	quorums := make([]certificate.Quorum, len(notes))
	for i, note := range notes {
		if len(signatures[i]) < charter.Majority {
			return nil
		}
		var err error
		if quorums[i], err = certificate.Combine(held, note, signatures[i]...); err != nil {
			return nil
		}
	}
	return quorums
}

// noteSigning makes way for another leader if this one cannot get checkpoints
// signed. The log keeps its connections while appeals need new ones, so a node can
// go on leading, and look healthy, though nothing leaves its region.
func (n *Node) noteSigning(ctx context.Context, failure error) {
	now := n.Now()
	if failure == nil || !n.Leads() {
		n.unsignedSince.Store(0)
		return
	}
	n.unsignedSince.CompareAndSwap(0, int64(now))
	since := n.unsignedSince.Load()
	if since != 0 && now.UTC().Sub(charter.Time(since).UTC()) >= unsignedFor && n.unsignedSince.CompareAndSwap(since, 0) {
		n.log.Warn("this node hands over, having had no checkpoint signed for a minute", "error", failure)
		ctx, cancel := context.WithTimeout(ctx, signingTime)
		defer cancel()
		_ = n.HandOver(ctx) // If that fails, it is due again in a minute.
	}
}
