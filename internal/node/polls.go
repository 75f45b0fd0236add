package node

import (
	"context"
	"encoding/binary"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica/agreement"
	"kestrelsound.coop/islandline/internal/wire"
)

// A busy node swaps digests after every round of the log, and JSON would cost more than the swap. So it polls a peer of
// its own build in binary: pollTag, the index, and a report. The answer is a report, or nothing if the peer gave up waiting.
// The regular swap, with no index, stays JSON. By that a node learns of a peer that has changed its build.

// pollTag begins neither JSON nor a request for state transfer.
const pollTag = 1

// usualPollBytes holds a report's eight digests.
const usualPollBytes = 160

func isPoll(request []byte) bool { return len(request) > 0 && request[0] == pollTag }

// askForReport returns nil if it gets none.
func (n *Node) askForReport(ctx context.Context, peer consensus.NodeID, index uint64) *agreement.Report {
	own := n.Agreement.Report(nil)
	if index == 0 || !n.Agreement.SharesBuild(peer) {
		replied, _ := n.tryAsk(ctx, peer, peerRequest{Applied: index, Compare: own})
		return replied.Compare
	}
	response, err := n.runner.Call(ctx, peer, pollOf(index, own))
	theirs := new(agreement.Report)
	if err != nil || theirs.UnmarshalBinary(response) != nil {
		return nil
	}
	return theirs
}

func pollOf(index uint64, own *agreement.Report) []byte {
	request, _ := own.AppendBinary(binary.AppendUvarint(append(make([]byte, 0, usualPollBytes), pollTag), index))
	return request
}

func (n *Node) servePoll(ctx context.Context, from consensus.NodeID, request, to []byte) ([]byte, error) {
	in := wire.NewReader(request[1:])
	asked := peerRequest{Applied: in.Uvarint(), Compare: new(agreement.Report)}
	if err := asked.Compare.UnmarshalBinary(in.Rest()); err != nil {
		return nil, err
	}
	n.hearDigests(from, *asked.Compare)
	if own := n.reply(ctx, asked).Compare; own != nil {
		return own.AppendBinary(to)
	}
	return to, nil
}
