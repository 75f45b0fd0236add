package consensus

import (
	"cmp"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/consensus/raftlog"
)

// Corruption can leave a gap between a node's Machine and its log: it destroys an entry that was not
// applied yet, or the Machine itself. Such a node has forgotten no promise, since its log still gives
// its term, its vote and its last entry. If the newest records are corrupt, its witness gives the same.
// So it keeps its trust level. It hides the tail of its log, beyond the gap, and starts again from its
// Machine, as a follower that is behind.
//
// That last entry is the log's former end. Until the log reaches it again, the node is missing its
// tail. It does not stand for election, and votes only for a log that reaches the former end. That is
// a vote which it could have given with its log whole, so one sound node can repair all the others.
//
// It may be that no other log reaches so far, and yet the last entries may have been acknowledged. So a
// node that has long had no leader crosses the gap without one. It applies the committed entries
// that it has before the gap, fetches a snapshot from any peer that has got further, and then has its whole log.

// gapRepair is how far a node has got across the gaps in its log.
type gapRepair struct {
	wanted  uint64        // the least index of a snapshot that would help, or zero
	fetched *appliedState // of one that the Machine has, and raft has not been shown
	// replayTo ends the entries from before a gap. No others are taken until they are applied.
	replayTo uint64
}

func (c *Core) missingTail() bool { return c.storage.FormerEnd() != raftlog.Point{} }

// reachesFormerEnd reports whether a candidate's log is as up to date as this node's once was.
func (c *Core) reachesFormerEnd(request *pb.Message) bool {
	return !endOfLog(request).Before(c.storage.FormerEnd())
}

// endOfLog returns the last entry of the candidate that asks for a vote.
func endOfLog(request *pb.Message) raftlog.Point {
	return raftlog.Point{Index: request.GetIndex(), Term: request.GetLogTerm()}
}

func (c *Core) replaying() bool { return c.applying.at.Index < c.gapRepair.replayTo }

func (c *Core) tickGapRepair() {
	m := &c.gapRepair
	if m.fetched != nil && !c.mayCrossTo(*m.fetched) {
		c.showSnapshot(*m.fetched)
		m.fetched = nil
	}
	at := *cmp.Or(m.fetched, &c.applying.at)
	if !c.mayCrossTo(at) || m.fetched == nil && c.detector.SilentTicks(c.now) <= presentTicks {
		m.wanted = 0
		return
	}
	if c.writer.busy || c.writer.next.needed || len(c.applying.queue) > 0 {
		return // Raft is started again, so none of its work may be under way.
	}
	m.wanted = c.storage.NextEntries(at.Index)
	if m.fetched != nil || m.wanted == at.Index && !c.mustCopy() {
		c.uncover(at)
	}
}

func (c *Core) mayCrossTo(at appliedState) bool {
	return c.leader == 0 && c.storage.LeadsToHidden(at.Point)
}

// uncover starts raft again, with as much of the log as follows from the Machine's state.
func (c *Core) uncover(at appliedState) {
	c.advance(at)
	c.storage.Uncover(at.Point)
	if err := c.startRaft(); err != nil {
		c.storage.err = err
		return
	}
	c.gapRepair = gapRepair{replayTo: c.commit}
	c.logger.Info("more of the rotten log is of use", "applied", at.Index, "last", c.last)
}

// peerMissingTail returns a node in touch that is missing its tail, or 0.
func (c *Core) peerMissingTail() NodeID {
	for _, p := range c.peers {
		if p != c.self && p.missingTail && c.heardWithin(p, presentTicks) {
			return p.id
		}
	}
	return 0
}

// ignoresCandidate reports whether some node stands with a log that does not reach this log's former end.
func (c *Core) ignoresCandidate() bool {
	return slices.ContainsFunc(c.peers, func(p *peer) bool { return p.logTooShort })
}
