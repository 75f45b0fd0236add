package consensus

import (
	"encoding/binary"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/consensus/clock"
	"kestrelsound.coop/islandline/internal/consensus/raftlog"
	"kestrelsound.coop/islandline/internal/wire"
)

// A NodeID names a node. It is never 0, and never reused for a replacement.
type NodeID = uint64

// A Machine is the replicated state machine. Its methods are called from
// one goroutine at a time.
type Machine interface {
	// AppliedState returns the Run.AppliedState of the last Apply or snapshot, or nil.
	AppliedState() []byte
	// Apply applies the run's entries, of which there may be none, and records
	// its index and applied state atomically with their effects. It need not sync.
	// It returns a result for each proposal, in order; the same proposal may
	// come more than once. An error stops the node.
	Apply(run Run) (results []any, err error)
	// Durable returns the highest Run.Index that would survive a power cut.
	// The log is kept from there on. It is asked after every Apply.
	Durable() uint64
	// Flush asks Durable to catch up, without waiting for it.
	Flush()
	// Members returns the nodes that should be voting, or nil for no change.
	// It is asked after every Apply, and the result must not change later.
	Members() []NodeID
	// Successor returns the one of Members that was named to take a node's place, or 0.
	// It is asked only while there are Members, and of a voter that is not among them.
	Successor(former NodeID) NodeID
}

// A Run is a stretch of the committed log.
type Run struct {
	Entries []Entry
	// Index is where the run ends, which may be past its last entry. A run
	// without entries may end where the Machine is, and change only the applied state.
	Index uint64
	// AppliedState is what consensus needs to resume from here, such as the term and
	// the membership. It is opaque to the Machine.
	AppliedState []byte
}

// An Entry is a group of proposals that were committed together. One that ends an outage may have none.
type Entry struct {
	Index uint64
	// Time is the region's date, in Unix milliseconds. It can jump either way.
	Time int64
	// Elapsed is how many milliseconds the region has been seen to run. It never
	// falls, and no wall clock moves it, so it is the one to measure a period by.
	Elapsed int64
	// Outage is how many milliseconds the region was off just before this entry, or zero.
	Outage int64
	// SetBacks is how many times the region's date has gone back, or been restarted.
	SetBacks uint64
	// Restarts is how many of those have come since it last went back.
	Restarts uint64
	// TakenBack is the latest date from which it has gone back, or zero.
	TakenBack int64
	// Proposals may be kept, but not changed.
	Proposals [][]byte
	// Prepared is nil, or what a Preparer made of each proposal.
	Prepared []any
}

// An appliedState is the metadata that consensus needs to resume from a Machine's state. It lives
// in the Machine so that no crash, snapshot or backup can part the two.
type appliedState struct {
	raftlog.Point
	members   *pb.ConfState
	stamp     clock.Stamp // the newest up to that point
	clusterID ClusterID
	runs      []rejoin // of each member, the latest
	termChain termChain
}

const appliedStateVersion = 5

func (b appliedState) sets() [4]*[]uint64 {
	return [...]*[]uint64{&b.members.Voters, &b.members.VotersOutgoing, &b.members.Learners, &b.members.LearnersNext}
}

func (b appliedState) encode() []byte {
	data := append(make([]byte, 0, 160), appliedStateVersion)
	data = binary.AppendUvarint(binary.AppendUvarint(data, b.Index), b.Term)
	data = binary.BigEndian.AppendUint64(data, uint64(b.clusterID))
	for _, set := range b.sets() {
		data = binary.AppendUvarint(data, uint64(len(*set)))
		for _, id := range *set {
			data = binary.AppendUvarint(data, id)
		}
	}
	data = appendRuns(data, b.runs)
	data = b.termChain.append(data)
	return b.stamp.Append(data)
}

func decodeAppliedState(data []byte) (appliedState, error) {
	b := appliedState{members: &pb.ConfState{AutoLeave: new(false)}}
	if len(data) == 0 {
		return b, nil
	}
	r := wire.NewReader(data)
	if version := r.Byte(); version != appliedStateVersion {
		r.Fail("unknown version %d", version)
	}
	b.Index, b.Term = r.Uvarint(), r.Uvarint()
	b.clusterID = ClusterID(r.Uint64())
	for _, set := range b.sets() {
		for range r.Count(maxMembers) {
			*set = append(*set, r.Uvarint())
		}
	}
	b.runs = readRuns(r)
	b.termChain = readTermChain(r)
	b.stamp = clock.ReadStamp(r)
	if err := r.Close(); err != nil {
		return appliedState{}, fmt.Errorf("bookmark: %w", err)
	}
	return b, nil
}

func (b appliedState) snapshot() *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(b.Index), Term: new(b.Term), ConfState: b.members}}
}
