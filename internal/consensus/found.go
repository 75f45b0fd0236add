package consensus

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/consensus/raftlog"
)

// A Founding is one founder's part in bootstrapping a cluster.
type Founding struct {
	Founders []NodeID `json:"founders"`
	// Absent founders take no part in drawing the cluster ID, and join later as empty nodes.
	Absent []NodeID `json:"absent,omitempty"`
	// Origin is a hash of all that the founders must have in common. They begin at
	// one place in the log, so raft takes them to hold the same state.
	Origin uint64    `json:"origin"`
	Share  ClusterID `json:"share"`
	// Restored is set if the founders begin from a backup.
	Restored bool `json:"restored,omitempty"`
}

// NewFounding returns a founding from the state that source describes. The share
// must be drawn for this call alone.
func NewFounding(source string, founders, absent []NodeID, share ClusterID) (Founding, error) {
	sorted := slices.Compact(slices.Sorted(slices.Values(founders)))
	if len(sorted) != len(founders) || len(sorted) == 0 || len(sorted) > maxMembers || sorted[0] == 0 {
		return Founding{}, fmt.Errorf("cannot found a region of nodes %v", founders)
	}
	f := Founding{Founders: sorted, Absent: absent, Share: share}
	// Founders are suspect at first, so it takes that many to elect a leader.
	if _, needed := quorumSizes(len(sorted)); len(f.present()) < needed || len(without(absent, sorted)) > 0 {
		return Founding{}, fmt.Errorf("cannot found a region of nodes %v without %v: it takes %d of them", sorted, absent, needed)
	}
	f.Origin = hash(fmt.Appendf(nil, "%q %v %v", source, sorted, f.present()))
	return f, nil
}

func (f Founding) present() []NodeID { return without(f.Founders, f.Absent) }

// Found writes the log that a region's founders all begin with. Nothing else
// does: a node that starts on an empty disk waits for a region that exists.
func Found(config DiskConfig, founding Founding) error {
	write := raftlog.Write{State: raftlog.State{Term: 1, Commit: uint64(len(founding.Founders))}}
	for i, id := range founding.Founders {
		entry := changeEntry(&pb.ConfChangeV2{Changes: changes(pb.ConfChangeAddNode, id)})
		entry.Index, entry.Term = new(uint64(i+1)), new(uint64(1))
		write.Entries = append(write.Entries, entry)
	}
	return writeFirst(config, founding, &write)
}

// No log lives to see this many entries, or terms.
const eraEntries, eraTerms = 1 << 40, 1 << 32

// NextEra returns the position to give a Machine restored from a backup of a lost
// region. It lies beyond all that the lost log can have reached, so an index is
// never used for two entries of one history. A node that comes later with an empty
// disk is sent a snapshot: the new log alone would not rebuild what was restored.
func NextEra(backupState []byte, founding Founding) (index uint64, machineState []byte, err error) {
	lost, err := decodeAppliedState(backupState)
	if err != nil {
		return 0, nil, err
	}
	next := appliedState{members: &pb.ConfState{}, stamp: lost.stamp}
	next.Index, next.Term = (lost.Index/eraEntries+1)*eraEntries, (lost.Term/eraTerms+1)*eraTerms
	next.members.Voters = founding.Founders
	next.clusterID = founding.Share
	return next.Index, next.encode(), nil
}

// BeginsEra reports whether an index is one that NextEra returns.
func BeginsEra(index uint64) bool { return index > 0 && index%eraEntries == 0 }

// FoundAgain writes the log that follows on from NextEra's applied state.
func FoundAgain(config DiskConfig, founding Founding, machineState []byte) error {
	at, err := decodeAppliedState(machineState)
	if err != nil {
		return err
	}
	return writeFirst(config, founding, &raftlog.Write{Reset: &at.Point, State: raftlog.State{Term: at.Term, Commit: at.Index}})
}

func writeFirst(config DiskConfig, founding Founding, write *raftlog.Write) (err error) {
	log, err := config.openLog(rand.Uint64())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	if newest, _ := log.Stamps(); newest.Sequence > 0 || log.Damaged() {
		return fmt.Errorf("cannot found a region: %s already holds a log", config.Dir)
	}
	if err := config.WritePin(Pin{ClusterID: founding.Share, Founding: founding}); err != nil {
		return err
	}
	write.State.Owner = config.Owner
	write.State.ClusterID = uint64(founding.Share)
	return log.Write(write)
}
