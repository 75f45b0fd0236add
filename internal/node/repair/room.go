package repair

import (
	"slices"
	"time"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node/datadir"
	"kestrelsound.coop/islandline/internal/store"
)

// A copy comes beside the stale hot state that it replaces, and a disk may have room for only one.
// The stale one is then given up first, if it is superseded: see journal/room-for-a-copy.md.

// StepWithin is Step on a disk with so much free space. It lets no repair take the last of that: what has
// come is kept until there is more. It does nothing but say so if the store should be given up.
func (r *Repairer) StepWithin(disk datadir.Space) (pause time.Duration, superseded bool, err error) {
	r.disk = disk
	need := r.need()
	if need.Index != 0 && r.copy != nil && !r.copyFits(disk) {
		if r.isSuperseded(need) {
			return idlePause, true, nil
		}
		r.copy.SaveRoom()
	}
	// To begin a copy writes none of it.
	if disk.Level() == consensus.Exhausted && (need.Index == 0 || r.copy != nil) {
		return retryPause, false, nil
	}
	pause, err = r.Step()
	return pause, false, err
}

// volumeFits lets only a volume with too few copies elsewhere make the disk low, which holds imports up.
func (r *Repairer) volumeFits(isScarce bool) bool {
	level := r.disk.LevelWithSlack()
	return level == consensus.Ample || isScarce && level == consensus.Low
}

// copyFits allows for the open volume, which comes as rows, and is then written again.
func (r *Repairer) copyFits(disk datadir.Space) bool {
	done, total := r.copy.Progress()
	return total-done+min(total, store.VolumeBytes) <= disk.ScratchBytes()
}

// isSuperseded reports whether the hot state is proved to hold nothing that a majority of the members lack.
//
// The copy's term chain shows that it continues this store. Each donor has applied more than this store, and
// of the same history, since consensus does not listen to a node of another.
func (r *Repairer) isSuperseded(need consensus.Need) bool {
	own, offered := r.replica.Store.Applied(), r.copy.Position()
	if own.Index == 0 || offered.Index <= own.Index || r.verdict.Stopped() {
		return false
	}
	compared, err := consensus.CanCompare(own.Consensus, offered.Consensus)
	if err != nil || !compared || r.region.CheckSnapshot(offered.Consensus) != nil {
		return false
	}
	peers := r.survey(need, nil)
	holders := slices.DeleteFunc(peers.members, func(id consensus.NodeID) bool {
		theirs := peers.inventories[id]
		return theirs == nil || theirs.Unsound || theirs.Applied <= own.Index
	})
	return len(holders) >= safeCopies
}
