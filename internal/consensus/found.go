package consensus

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/consensus/raftlog"
)

// Found writes the log that a region's founders all begin with. Nothing else
// does: a node that starts on an empty disk waits for a region that exists.
//
// A founded disk is suspect like any other, so founding one again by mistake is
// no worse than restoring an old one.
func Found(config DiskConfig, founders []NodeID) error {
	sorted, err := sortFounders(founders)
	if err != nil {
		return err
	}
	write := raftlog.Write{State: raftlog.State{Term: 1, Commit: uint64(len(sorted))}}
	for i, id := range sorted {
		entry := changeEntry(&pb.ConfChangeV2{Changes: changes(pb.ConfChangeAddNode, id)})
		entry.Index, entry.Term = new(uint64(i+1)), new(uint64(1))
		write.Entries = append(write.Entries, entry)
	}
	return writeFirst(config, &write)
}

// No log lives to see this many entries, or terms.
const eraEntries, eraTerms = 1 << 40, 1 << 32

// NextEra returns the position to give a Machine restored from a backup of a lost
// region. It lies beyond all that the lost log can have reached. So a node that
// comes later, empty or with anything from that log, is merely behind, and is sent
// a snapshot: the new log alone would not rebuild what was restored.
func NextEra(backupBookmark []byte, founders []NodeID) (index uint64, machineBookmark []byte, err error) {
	lost, err := decodeBookmark(backupBookmark)
	if err != nil {
		return 0, nil, err
	}
	next := bookmark{members: &pb.ConfState{}, stamp: lost.stamp}
	next.Index, next.Term = (lost.Index/eraEntries+1)*eraEntries, (lost.Term/eraTerms+1)*eraTerms
	next.members.Voters, err = sortFounders(founders)
	return next.Index, next.encode(), err
}

// FoundAgain writes the log that follows on from NextEra's bookmark.
func FoundAgain(config DiskConfig, machineBookmark []byte) error {
	at, err := decodeBookmark(machineBookmark)
	if err != nil {
		return err
	}
	return writeFirst(config, &raftlog.Write{Reset: &at.Point, State: raftlog.State{Term: at.Term, Commit: at.Index}})
}

// justFoundedAgain reports whether the log holds only what FoundAgain wrote. Any
// marks are then the lost log's. They are set aside here, at boot, because whoever
// restores a node may not see the directories that its service is given.
func (d *Disk) justFoundedAgain() bool {
	newest, _ := d.log.Stamps()
	first, _ := d.log.FirstIndex()
	return newest.Sequence == 1 && first > eraEntries
}

func sortFounders(founders []NodeID) ([]NodeID, error) {
	sorted := slices.Compact(slices.Sorted(slices.Values(founders)))
	if len(sorted) != len(founders) || len(sorted) == 0 || len(sorted) > maxMembers || sorted[0] == 0 {
		return nil, fmt.Errorf("cannot found a region of nodes %v", founders)
	}
	return sorted, nil
}

func writeFirst(config DiskConfig, write *raftlog.Write) (err error) {
	log, err := config.openLog(rand.Uint64())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	if newest, _ := log.Stamps(); newest.Sequence > 0 || log.Damaged() {
		return fmt.Errorf("cannot found a region: %s already holds a log", config.Dir)
	}
	return log.Write(write)
}
