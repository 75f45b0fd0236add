package node

import (
	"context"
	"errors"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/wire"
)

// A release has no payload at level 1, which ignores any. From level 2 it may have one of these, and then:
const (
	releaseWithout    = 1 // the numbers of the archived slices that are lost
	releaseReconsider = 2 // nothing
)

func prepareRelease(now charter.Time, payload []byte) step {
	return func(l *ledger.Ledger) any {
		var lost []uint64
		if in := wire.NewReader(payload); in.Len() > 0 && l.Activated() {
			switch in.Byte() {
			case releaseWithout:
				for in.Len() > 0 && in.Err() == nil {
					lost = append(lost, in.Uvarint())
				}
			case releaseReconsider:
				l.Reconsider()
				return []Imported{{}}
			}
		}
		counts, err := l.Release(now, lost...)
		return []Imported{{counts, err}}
	}
}

// release proposes steps until the ledger has no such work left, or one fails.
func (n *Node) release(ctx context.Context) {
	n.reconsider(ctx)
	for n.releasable() {
		result, err := n.proposeRelease(ctx, ProposeRelease())
		heldUp := n.wantsLostVolume(err)
		if heldUp {
			err = n.passOver(ctx, WantedBy(result))
		}
		n.heldUp.release.Store(heldUp && err != nil)
		if err != nil {
			return
		}
	}
	n.heldUp.release.Store(false)
}

func (n *Node) releasable() (releasable bool) {
	return n.Store.Read(func(l *ledger.Ledger) { releasable = l.Releasable() }) == nil && releasable
}

// proposeRelease sees one step through, and returns what came of it before any exhibit was brought.
func (n *Node) proposeRelease(ctx context.Context, proposal []byte) (first any, err error) {
	if first, err = n.runner.Propose(ctx, proposal, consensus.Bulk); err == nil {
		// The volume that lets an export in may also let its cancel be answered.
		_, err = n.proposeAgainAfter(ctx, importJob(n.region, 1), proposal, first, n.answerLeftParts)
	}
	return first, err
}

// passOver proposes a step again, without the slices that it wanted and that no node has.
func (n *Node) passOver(ctx context.Context, wanted *ledger.Wanted) error {
	missing, err := n.Store.MissingVolumes() // First, so that a volume which comes now is noticed.
	var lost []uint64
	err = errors.Join(err, n.Glance(func(view ledger.View) error {
		if !view.Activated() {
			return ledger.ErrNotActivated
		}
		lost = view.Lost(wanted)
		return nil
	}))
	if err != nil {
		return err
	}
	n.heldUp.lacked = max(n.heldUp.lacked, len(missing))
	_, err = n.proposeRelease(ctx, wire.AppendUvarints([]byte{kindRelease, releaseWithout}, lost...))
	return err
}

// reconsider has what was passed over judged again, once for each leader and for each volume that comes back.
func (n *Node) reconsider(ctx context.Context) {
	var passed bool
	_ = n.Glance(func(view ledger.View) error { // A store that fails stops the node.
		passed = len(view.PassedOver()) > 0
		return nil
	})
	if !passed {
		return
	}
	missing, err := n.Store.MissingVolumes()
	if err != nil || len(missing) > 0 && len(missing) == n.heldUp.lacked {
		return
	}
	if _, err := n.runner.Propose(ctx, []byte{kindRelease, releaseReconsider}, consensus.Bulk); err == nil {
		n.heldUp.lacked = len(missing)
	}
}
