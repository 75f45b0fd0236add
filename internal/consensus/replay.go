package consensus

import (
	"errors"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/consensus/raftlog"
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
	// or is older than its witness, so the node may once have held more.
	Incomplete bool
	// Unproved means that no witness shows the log to reach its node's last write. A log that has lost its end looks sound.
	Unproved bool
}

// Replay applies a stopped node's log to its Machine, with or without the
// unconfirmed entries, and as far as any gap. Opening a log writes to it, so give this a copy of both.
//
// The Machine is left with an applied state that names no members. It may hold what the
// region never committed, so it can begin a new cluster, and must never join the old.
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

	if first, _ := log.FirstIndex(); applier.at.Index+1 < first {
		log.Hide(applier.at.Point) // See corruption.go.
	}
	replayed.Unconfirmed, err = replayEntries(log, applier, unconfirmed)
	for err == nil && log.LeadsToHidden(applier.at.Point) && log.NextEntries(applier.at.Index) == applier.at.Index {
		log.Uncover(applier.at.Point)
		replayed.Unconfirmed, err = replayEntries(log, applier, unconfirmed)
	}
	trust := config.trustOf(log)
	replayed.Incomplete = !isWhole(log) || trust == Lost
	replayed.Unproved = trust != Clean
	return replayed, err
}

// trustOf judges a log by its witness, as a start would, and leaves the witness as it is.
func (c DiskConfig) trustOf(log *raftlog.Log) Trust {
	d := Disk{config: c, pin: Pin{ClusterID: ClusterID(log.State().ClusterID)}, log: log}
	trust, _ := d.judge(peekWitness(c))
	return trust
}

// replayEntries applies those that follow from the Machine's state, and counts the unconfirmed.
func replayEntries(log *raftlog.Log, applier *Applier, unconfirmed bool) (count int, err error) {
	state := log.State()
	last, _ := log.LastIndex()
	if term, err := log.Term(applier.at.Index); err != nil || term != applier.at.Term {
		return 0, nil
	}
	for next := applier.at.Index + 1; next <= last; {
		entries, err := log.Entries(next, last+1, replayBytes)
		if err != nil {
			return count, err
		}
		next += uint64(len(entries))
		job := &Job{}
		for _, raw := range entries {
			e, err := decodeEntry(raw)
			if err != nil {
				return count, err
			}
			if e.Index > state.Commit && len(e.Proposals) > 0 {
				count++
			}
			if e.Index <= state.Commit || unconfirmed {
				e.members = &pb.ConfState{}
				e.clusterID = ClusterID(state.ClusterID)
				job.add(&e)
			}
		}
		if _, err := applier.Apply(job); err != nil {
			return count, err
		}
	}
	return count, nil
}

// A Place says where in which log a Machine, a snapshot or a backup stands.
type Place struct {
	ClusterID ClusterID `json:"lineage"`
	Term      uint64    `json:"term"`
	Index     uint64    `json:"index"`
	// Time is the region's date there, in Unix milliseconds.
	Time int64 `json:"time"`
	// Replayed means that Replay brought it there.
	Replayed bool `json:"salvaged"`
}

// PlaceOf reads a Machine's applied state.
func PlaceOf(machineState []byte) (Place, error) {
	at, err := decodeAppliedState(machineState)
	if err != nil {
		return Place{}, fmt.Errorf("reading its place in the log: %w", err)
	}
	return Place{at.clusterID, at.Term, at.Index, at.stamp.Date, at.Index > 0 && len(at.members.Voters) == 0}, nil
}

// ElapsedAt returns Entry.Elapsed as of a Machine's applied state.
func ElapsedAt(machineState []byte) (int64, error) {
	at, err := decodeAppliedState(machineState)
	return at.stamp.Elapsed, err
}
