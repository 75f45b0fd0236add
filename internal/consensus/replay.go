package consensus

import (
	"errors"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
)

// replayBytes is how much of the log is read and applied at a time.
const replayBytes = 1 << 20

// Replayed says what a stopped node's log added to its Machine.
type Replayed struct {
	// Unconfirmed counts the entries with proposals that lie beyond what the log knows
	// to be committed. A node learns of a commit late, and writes it down later, so the last
	// acknowledged entries are among them. So are any that a later leader overwrote.
	Unconfirmed int
	// Incomplete means that the log is damaged, has a gap, is missing or was still catching up,
	// so the node may once have held more.
	Incomplete bool
}

// Replay applies a stopped node's log to its Machine, with or without the
// unconfirmed entries. Opening a log writes to it, so give this a copy of both.
//
// The Machine is left with a bookmark that names no members. It may hold what the
// region never committed, so it can begin a new lineage, and must never join the old.
func Replay(config DiskConfig, machine Machine, unconfirmed bool) (replayed Replayed, err error) {
	applier, err := NewApplier(machine)
	if err != nil {
		return replayed, err
	}
	log, err := config.openLog(0)
	if err != nil {
		return replayed, err
	}
	defer func() { err = errors.Join(err, log.Close()) }()

	state := log.State()
	first, _ := log.FirstIndex()
	last, _ := log.LastIndex()
	replayed.Incomplete = !isWhole(log) || applier.at.Index+1 < first
	if term, err := log.Term(applier.at.Index); err != nil || term != applier.at.Term {
		last = 0 // The log does not lead on from the Machine's state.
	}
	for next := applier.at.Index + 1; next <= last; {
		entries, err := log.Entries(next, last+1, replayBytes)
		if err != nil {
			return replayed, err
		}
		next += uint64(len(entries))
		job := &Job{}
		for _, raw := range entries {
			e, err := decodeEntry(raw)
			if err != nil {
				return replayed, err
			}
			if e.Index > state.Commit && len(e.Proposals) > 0 {
				replayed.Unconfirmed++
			}
			if e.Index <= state.Commit || unconfirmed {
				e.members = &pb.ConfState{}
				e.lineage = Lineage(state.Lineage)
				job.add(&e)
			}
		}
		if _, err := applier.Apply(job); err != nil {
			return replayed, err
		}
	}
	return replayed, nil
}

// A Place says where in which log a Machine, a snapshot or a backup stands.
type Place struct {
	Lineage Lineage `json:"lineage"`
	Term    uint64  `json:"term"`
	Index   uint64  `json:"index"`
	// Time is the region's date there, in Unix milliseconds.
	Time int64 `json:"time"`
	// Replayed means that Replay brought it there.
	Replayed bool `json:"salvaged"`
}

// PlaceOf reads a Machine's bookmark.
func PlaceOf(machineBookmark []byte) (Place, error) {
	at, err := decodeBookmark(machineBookmark)
	if err != nil {
		return Place{}, fmt.Errorf("reading its place in the log: %w", err)
	}
	return Place{at.lineage, at.Term, at.Index, at.stamp.Date, at.Index > 0 && len(at.members.Voters) == 0}, nil
}

// ElapsedAt returns Entry.Elapsed as of a Machine's bookmark.
func ElapsedAt(machineBookmark []byte) (int64, error) {
	at, err := decodeBookmark(machineBookmark)
	return at.stamp.Elapsed, err
}
