package node

import (
	"cmp"
	"context"
	"errors"
	"io"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
)

// closeFullVolume leaves the cut to the log, so nodes need not agree on when a volume is full.
func (n *Node) closeFullVolume(ctx context.Context) {
	if !n.Leads() {
		return
	}
	if number, bytes := n.Store.OpenVolumeBytes(); bytes >= cmp.Or(n.config.VolumeBytes, store.VolumeBytes) {
		_, _ = n.runner.Propose(ctx, replica.ProposeCloseVolume(number), consensus.Urgent) // If that fails, it is soon due again.
	}
}

// ErrNoRoom refuses an old volume that would take the room of members' orders.
var ErrNoRoom = errors.New("this node's disk is too near its floor")

// ReceiveVolume is [store.Store.ReceiveVolume], if the disk has room.
func (n *Node) ReceiveVolume(number uint64, from io.Reader) error {
	labels := n.Store.Volumes()
	if number == 0 || number > uint64(len(labels)) {
		return n.Store.ReceiveVolume(number, from)
	}
	if size := labels[number-1].File().Size; !n.config.FreeSpace().TakesHistory(size) {
		_, _ = io.CopyN(io.Discard, from, size) // Or the sender would see only a broken connection.
		return ErrNoRoom
	}
	return n.Store.ReceiveVolume(number, from)
}
