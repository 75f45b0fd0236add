package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// When the entries that a node needs have been compacted from the leader's log, it must
// get a snapshot of some other node's Machine. A snapshot is committed state, so
// it is as good from one node as from another, and no election makes it worse.
//
// The leader therefore sends none. It only tells the node how far its log is compacted, and the
// Machine's owner fetches one in its own way: see [Runner.Need] and [Runner.Restore].

// A Need is the snapshot that a node must fetch.
type Need struct {
	// Index is the least that the snapshot must have applied, or zero if none is needed.
	Index uint64
	// Donors are the nodes in touch that have applied so much, the best to ask first.
	Donors []NodeID
	// Excused are the silent nodes that an operator has told the region to go on without.
	Excused []NodeID
	// Voters are the nodes that have a vote, as far as this one knows. No other can be excused.
	Voters []NodeID
}

// ampleDonors are the rest of a region of five.
const ampleDonors = 4

// sendCompacted answers raft's wish to send a snapshot. Told that it has arrived, raft probes the
// node's log again at the next heartbeat, and either finds its place or comes back here.
func (c *Core) sendCompacted(snapshot *pb.Message) {
	first, _ := c.storage.FirstIndex()
	notice := c.envelope(compactedMessage, snapshot.GetTo())
	notice.dropped = first - 1
	c.send(notice)
	c.raft.ReportSnapshot(snapshot.GetTo(), raft.SnapshotFinish)
}

// hearCompacted takes a leader's notice. A former leader may have asked for more than any node
// that is left has applied, and they cannot commit that without this one. Then less must do.
func (c *Core) hearCompacted(dropped uint64) {
	if dropped > c.needed || c.lacksDonor() {
		c.needed = dropped
	}
}

func (c *Core) needsSnapshot() bool { return c.commit < c.needed }

func (c *Core) lacksDonor() bool { return c.needsSnapshot() && len(c.donors(c.needed)) == 0 }

// Need says whether this node needs a snapshot. The leader is the last donor, since
// every payment passes through it, and a majority hides a follower that is busy.
func (c *Core) Need() Need {
	var need Need
	switch {
	case c.gapRepair.fetched != nil:
	case c.gapRepair.wanted != 0 && len(c.donors(c.gapRepair.wanted)) > 0:
		need.Index = c.gapRepair.wanted
	case c.needsSnapshot():
		need.Index = c.needed
	}
	need.Donors = c.donors(need.Index)
	need.Excused = c.excused()
	need.Voters = slices.Concat(c.members.Voters, c.members.VotersOutgoing)
	if c.now <= reportTicks+2 && len(need.Donors) < ampleDonors {
		need.Donors = nil // The leader is heard first, and the others have yet to report.
	}
	if need.Index != 0 && c.applying.at.Index < c.commit {
		need.Donors = nil // A snapshot is checked against the Machine, which must first hold all that is committed here.
	}
	slices.SortStableFunc(need.Donors, func(a, b NodeID) int { return cmp.Compare(c.burden(a), c.burden(b)) })
	return need
}

func (c *Core) donors(index uint64) (ids []NodeID) {
	for _, p := range c.peers {
		if p != c.self && c.heardWithin(p, presentTicks) && p.applied >= index {
			ids = append(ids, p.id)
		}
	}
	return ids
}

func (c *Core) burden(id NodeID) int {
	switch {
	case id == c.leader:
		return 2
	case c.peer(id).Unfit:
		return 1
	}
	return 0
}

// wantedByPeers returns the index after which other nodes still need the log. For one that
// is fetching a snapshot, that is all of it. Followers keep it too while they have room,
// since any of them may lead by the time that the snapshot has arrived.
func (c *Core) wantedByPeers() uint64 {
	wanted := uint64(math.MaxUint64)
	for _, p := range c.peers {
		switch {
		case p == c.self || !c.isMember(p.id):
		case p.boot == 0 && c.now <= presentTicks && c.self.room == Ample:
			return 0 // This node has just started, and the peer has yet to report.
		case !c.heardWithin(p, absentTicks) && c.now > p.awaitedUntil:
		case c.leading != nil:
			wanted = min(wanted, p.acked)
		case c.self.room == Ample:
			wanted = min(wanted, p.applied)
		}
	}
	return wanted
}

// MayRejoin says that whatever history the Machine lacks is safe on other nodes. Until then a
// node that started Incomplete takes no entries, and so does not rejoin, unless it is clean already.
// A Suspect's disk may have gone back to before it fetched what others count on it to have.
func (c *Core) MayRejoin() { c.incomplete = false }

func (c *Core) heldBack() bool { return c.incomplete && c.self.trust != Clean || c.mustCopy() }

func (c *Core) mustCopy() bool { return c.config.Disk.config.MustCopy && c.applying.at.Index == 0 }

// CheckSnapshot refuses the applied state of a snapshot of another cluster, or of another history than
// the log has committed beyond a gap. It may run beside writes.
func (d *Disk) CheckSnapshot(snapshotState []byte) error {
	at, err := decodeAppliedState(snapshotState)
	if err != nil {
		return err
	}
	if err := (Pin{ClusterID: d.clusterID()}).Check("a snapshot", at.clusterID); err != nil {
		return err
	}
	// Further corruption in the hidden entries must not keep the node from being repaired.
	if hidden := d.log.Hidden(); hidden != nil && errors.Is(checkOneHistory(hidden, at), errDivergedLog) {
		return errDivergedLog
	}
	return nil
}

// Restored is where a snapshot has left the Machine.
type Restored struct{ at appliedState }

// Restore has install replace the Machine's state by the snapshot with this applied state, unless
// the Machine has all that it holds. Install must be atomic and durable, and leave the old
// state if it fails. Disk.CheckSnapshot is due before, and Core.Restored after.
func (a *Applier) Restore(snapshotState []byte, install func() error) (Restored, error) {
	return a.restore(snapshotState, a.at.Index+1, install)
}

func (a *Applier) restore(snapshotState []byte, least uint64, install func() error) (Restored, error) {
	offered, err := decodeAppliedState(snapshotState)
	if err != nil || offered.Index < least {
		return Restored{a.at}, err
	}
	if err := a.at.checkContinuedBy(offered); err != nil {
		return Restored{}, err
	}
	if err := install(); err != nil {
		return Restored{}, err
	}
	a.at, err = decodeAppliedState(a.machine.AppliedState())
	if err != nil || a.at.Point != offered.Point {
		panic(fmt.Sprintf("consensus: a snapshot of %v restored the machine to %v (%v)", offered.Point, a.at.Point, err))
	}
	return Restored{a.at}, nil
}

// Restored tells the Core that the Machine has a snapshot.
func (c *Core) Restored(restored Restored) {
	c.drain()
	if at := restored.at; at.Index > c.commit && c.mayCrossTo(at) {
		c.gapRepair.fetched = &at // Raft would discard the hidden entries: see corruption.go.
		return
	}
	c.showSnapshot(restored.at)
}

// showSnapshot shows raft a snapshot as if the leader had sent it.
//
// That leader may have been deposed, and may take the acknowledgement for one of entries
// that it alone holds. It still cannot commit them: they were overwritten only if a
// quorum without them moved on to a later term, and none of those will answer it.
func (c *Core) showSnapshot(at appliedState) {
	commit := c.commit
	if at.Index <= commit {
		return
	}
	from, term := c.leader, c.term
	if at.Term > term {
		from, term = raft.None, at.Term
	}
	c.applying.offered = at
	c.step(&pb.Message{Type: pb.MsgSnap.Enum(), From: &from, To: &c.self.id, Term: &term, Snapshot: at.snapshot()})
	c.drain()
	if c.last == at.Index {
		c.noteStamp(at.stamp, c.config.Steady())
		c.time.followed = false
	}
	c.logger.Info("a snapshot arrived", "index", at.Index, "was", commit)
	c.counts.SnapshotsReceived++
}

// adopt runs when raft replaces its log by a snapshot, which the Machine has.
func (c *Core) adopt(at appliedState) {
	c.last = at.Index
	c.setMembers(at.members)
	c.resetRejoins(at.runs)
	c.noteCommitted(at.Point)
	c.termChain = at.termChain
	c.advance(at)
}

// Need is as in Core.
func (r *Runner) Need() Need {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.core.Need()
}

// MayRejoin is as in Core.
func (r *Runner) MayRejoin() { r.step((*Core).MayRejoin) }

// CheckSnapshot is as in Disk. It also refuses what Restore would, to spare fetching it.
func (r *Runner) CheckSnapshot(snapshotState []byte) error {
	if err := r.disk.CheckSnapshot(snapshotState); err != nil {
		return err
	}
	offered, err := decodeAppliedState(snapshotState)
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.core.applying.at.checkContinuedBy(offered)
}

// Restore is as in Applier, and install runs between two calls of Machine.Apply.
func (r *Runner) Restore(snapshotState []byte, install func() error) error {
	return r.restore(r.applier.Restore, snapshotState, install)
}

func (r *Runner) restore(by func([]byte, func() error) (Restored, error), snapshotState []byte, install func() error) error {
	if err := r.CheckSnapshot(snapshotState); err != nil {
		return err
	}
	r.machineMu.Lock()
	restored, err := by(snapshotState, install)
	r.machineMu.Unlock()
	if err == nil {
		r.step(func(c *Core) { c.Restored(restored) })
	}
	return err
}
