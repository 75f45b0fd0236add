package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node/follower"
	"kestrelsound.coop/islandline/internal/replica"
)

const (
	signingTime      = 5 * time.Second
	maxDetachedCalls = 32
)

// ErrUnsigned is an ErrBusy that waiting may not end, since nodes may lack their keys.
var ErrUnsigned = fmt.Errorf("%w: fewer than three nodes would sign", replica.ErrBusy)

// signForOthers is gatherSignatures for notes that other regions will act on. It keeps the signatures to itself until the
// backup follower has all that they vouch for. It signs first, since the nodes can sign only what is still their newest.
func (n *Node) signForOthers(ctx context.Context, notes []certificate.Note) ([]certificate.Quorum, error) {
	if len(notes) == 0 {
		return nil, nil
	}
	if err := n.AwaitFollower(ctx, n.Store.Applied().Index, 0); err != nil && !errors.Is(err, follower.ErrBehind) {
		return nil, err
	}
	quorums, err := n.gatherSignatures(ctx, notes)
	if err != nil {
		return nil, err
	}
	applied := n.Store.Applied().Index
	if err := n.OutwaitFollower(ctx, applied); err != nil {
		n.withholdCheckpoints(notes, quorums, applied)
		return nil, err
	}
	return quorums, nil
}

// gatherSignatures asks all five nodes to sign, and returns a quorum for each
// note as soon as it can.
func (n *Node) gatherSignatures(ctx context.Context, notes []certificate.Note) ([]certificate.Quorum, error) {
	ctx, cancel := context.WithTimeout(ctx, signingTime)
	defer cancel()
	held, members := n.Charter(), n.Members()
	replies := n.askAll(ctx, members, n.signingRequest(notes))
	signatures := make([][]certificate.Signature, len(notes))
	for range members {
		var replied peerReply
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
	return nil, ErrUnsigned
}

// askAll yields one reply for each member.
func (n *Node) askAll(ctx context.Context, members []consensus.NodeID, asked peerRequest) <-chan peerReply {
	self, replies := consensus.NodeID(n.ID()), make(chan peerReply, len(members))
	for _, member := range members {
		if member != self {
			go func() { replies <- n.askToTheEnd(ctx, member, asked) }()
		}
	}
	if slices.Contains(members, self) {
		replies <- n.reply(ctx, asked)
	}
	return replies
}

// askToTheEnd lets a call outlive its caller's interest, since to hang up on the two
// slowest would cost two handshakes a checkpoint. Only so many may: a silent node
// would otherwise hold a connection for every checkpoint of the last seconds.
func (n *Node) askToTheEnd(ctx context.Context, member consensus.NodeID, asked peerRequest) peerReply {
	defer n.asking.Add(-1)
	if n.asking.Add(1) > maxDetachedCalls {
		return n.ask(ctx, member, asked)
	}
	ctx, cancel := context.WithTimeout(n.life, signingTime)
	defer cancel()
	return n.ask(ctx, member, asked)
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
