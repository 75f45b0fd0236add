package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/consensus/raftlog"
)

// More old disks than rule 2 tolerates, or an operator's false word, can make a region
// commit a second history in place of the first. Raft assumes that this never happens, and
// would mix the two, or replace the first by a snapshot of the second. A node that kept the
// first may be the only record of payments that the others have forgotten.
//
// So nodes whose histories differ do not listen to each other, which is rule 8 of doc.go.
// The side with a quorum goes on. The other has no leader, answers nothing, and keeps its disk.

// A history is what one node can show of all that it knows to be committed.
type history struct {
	end raftlog.Point
	// rejoins has at least each member's latest run, in log order. It may go on past the end.
	rejoins []rejoin
}

// excludes reports whether an entry cannot be in any log that holds this history.
// Terms never fall along a log, so that shows even where the log has been trimmed.
func (h history) excludes(entry raftlog.Point) bool {
	return entry.Index <= h.end.Index && entry.Term > h.end.Term ||
		entry.Index >= h.end.Index && entry.Term < h.end.Term
}

// lacksRunOf reports whether the other history has a run that this one should have, and has not.
// Disks go back only between runs, so a second history begins with rejoin entries that the first
// lacks. They tell the two apart even where terms cannot, having been used twice or long passed.
func (h history) lacksRunOf(other history) bool {
	own := h.committedRejoins()
	theirs := other.committedRejoins()
	return slices.ContainsFunc(theirs, func(w rejoin) bool {
		if w.index > h.end.Index || w != latestRun(theirs, w.node) {
			return false
		}
		// A node that has no run here may have left the region since.
		latest := latestRun(own, w.node)
		return latest.index != 0 && latest.index <= w.index && latest.run != w.run
	})
}

func (h history) committedRejoins() []rejoin {
	if end := slices.IndexFunc(h.rejoins, func(w rejoin) bool { return w.index > h.end.Index }); end >= 0 {
		return h.rejoins[:end]
	}
	return h.rejoins
}

// contradicts reports whether it is certain that neither history continues the other.
func (h history) contradicts(other history) bool {
	return h.excludes(other.end) || h.lacksRunOf(other) || other.lacksRunOf(h)
}

// logExcludes reports whether a log has committed entries that rule out another's committed entry.
func logExcludes(log *raftlog.Log, entry raftlog.Point) bool {
	if entry.Index == 0 {
		return false
	}
	index := min(entry.Index, log.State().Commit)
	term, err := log.Term(index)
	return err == nil && history{end: raftlog.Point{Index: index, Term: term}}.excludes(entry)
}

var errDivergedLog = errors.New("this node's log has committed another history, and may be its only record: keep the disk as it is")

// checkOneHistory compares a log with an applied state's term chain, at the last entry that both have committed.
func checkOneHistory(log *raftlog.Log, at appliedState) error {
	end := min(at.Index, log.State().Commit)
	if term, err := log.Term(end); err == nil && at.termChain.deniesTerm(end, term) {
		return errDivergedLog
	}
	first, _ := log.FirstIndex()
	last := at.termChain.lastAt(end)
	if last.index < first || !at.termChain.reaches(last.index-1) {
		return nil
	}
	entries, err := log.Entries(last.index, last.index+1, 0)
	if err == nil && at.termChain.lastAt(last.index-1).next(entries[0]) != last {
		return errDivergedLog
	}
	return err
}

// keepLog is for a log that does not adjoin its Machine. What the peers send will replace it, and
// neither their logs nor their term chains can always show that they have all that it has committed.
func (d *Disk) keepLog(at appliedState) error {
	state := d.log.State()
	if d.config.KeptPrefix == "" || state.Commit <= at.Index {
		return nil
	}
	return d.log.Keep(cmp.Or(d.config.KeptFS, d.config.FS), d.config.keptPath(state))
}

func (c DiskConfig) keptPath(state raftlog.State) string {
	return fmt.Sprint(c.KeptPrefix, state.Commit)
}

func (b appliedState) history() history { return history{b.Point, b.runs} }

// rulesOut reports whether the term chain shows that this history never came to an index by way of a link.
func (b appliedState) rulesOut(index uint64, last chainLink) bool {
	return 0 < index && index <= b.Index && b.termChain.reaches(index) && b.termChain.lastAt(index) != last
}

var errDivergedSnapshot = errors.New("the snapshot is of another history than this node has committed")

// checkContinuedBy returns an error if a later state is known not to hold all that this one does.
func (b appliedState) checkContinuedBy(later appliedState) error {
	if b.Index > 0 && (b.history().contradicts(later.history()) || later.rulesOut(b.Index, b.termChain.last())) {
		return errDivergedSnapshot
	}
	return nil
}

// CheckContinues returns an error if one applied state of a Machine is known not to hold all that an earlier one does.
func CheckContinues(earlierState, laterState []byte) error {
	earlier, err := decodeAppliedState(earlierState)
	if err != nil {
		return err
	}
	later, err := decodeAppliedState(laterState)
	if err != nil {
		return err
	}
	return earlier.checkContinuedBy(later)
}

// CanCompare reports whether a snapshot's term chain goes back as far as a Machine's applied state. If not,
// Restore may take another history for a continuation, so the Machine's state must first be kept elsewhere.
func CanCompare(machineState, snapshotState []byte) (bool, error) {
	held, err := decodeAppliedState(machineState)
	if err != nil {
		return false, err
	}
	offered, err := decodeAppliedState(snapshotState)
	if err != nil {
		return false, err
	}
	return held.Index == 0 || offered.termChain.reaches(held.Index), nil
}

// A divergence is the last sign that a peer's committed log conflicts with this node's.
type divergence struct {
	boot, term uint64 // the peer's
	heard      int64  // tick
	// divergedBoot is that boot, if this node's term chain rules it out. It is behind, and must be told.
	divergedBoot uint64
}

// detectDivergence reports whether a message is from a node with another history. Not every
// message shows that, so one that does is remembered for the rest of its sender's term.
func (c *Core) detectDivergence(from NodeID, m *Message) bool {
	last, known := c.divergences[from]
	remembered := known && last.boot == m.boot && last.term == m.term
	ruledOut := c.applying.at.rulesOut(m.applied.Index, m.chainLink) || logExcludes(c.storage.Log, m.hidden)
	if !remembered && !ruledOut && !c.isContradictedBy(m) {
		return false
	}
	if !known || last.boot != m.boot {
		c.logger.Error("another node has committed a different history: keep every disk as it is",
			"peer", from, "committed", c.committed.Index, "term", c.committed.Term)
	}
	latest := divergence{boot: m.boot, term: m.term, heard: c.now}
	if ruledOut {
		latest.divergedBoot = m.boot
	}
	c.divergences[from] = latest
	return true
}

func (c *Core) isContradictedBy(m *Message) bool {
	own := history{c.committed, c.rejoins.all}
	if m.divergedBoot == c.self.boot && m.divergedBoot != 0 || own.contradicts(history{m.applied, m.runs}) {
		return true
	}
	// A leader has all that was committed before its term, even if it has applied none of it.
	if m.raft.GetType() != pb.MsgApp || m.raft.GetTerm() < c.term {
		return false
	}
	return own.excludes(raftlog.Point{Index: m.raft.GetIndex(), Term: m.raft.GetLogTerm()}) ||
		slices.ContainsFunc(m.raft.Entries, func(e *pb.Entry) bool {
			return own.excludes(raftlog.Point{Index: e.GetIndex(), Term: e.GetTerm()})
		})
}

// noteCommitted follows the commit index, and adds its term.
func (c *Core) noteCommitted(entry raftlog.Point) {
	if entry.Index > c.committed.Index {
		c.committed = entry
	}
}

// divergedPeers returns the running nodes whose histories differ from this one's.
func (c *Core) divergedPeers() (ids []NodeID) {
	for id, last := range c.divergences {
		if c.now-last.heard <= presentTicks {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}
