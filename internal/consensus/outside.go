package consensus

import (
	"slices"

	"kestrelsound.coop/islandline/internal/consensus/flow"
	"kestrelsound.coop/islandline/internal/consensus/raftlog"
)

// A machine that is rolled back with its witness seems clean, and with two nodes that heard nothing it makes a
// quorum that lacks committed entries. A reader outside the region may know better, which is rule 9 of doc.go.
// Raft elects no candidate that lacks a committed entry anyway, so a true word delays no election among current disks.

// lostEntryTicks is how long all voters must be in touch, and elect nobody, before none is taken to have the entry.
const lostEntryTicks = 5000 / flow.TickMs

// An outsideWord is forgotten once there is a leader.
type outsideWord struct {
	committed raftlog.Point
	// absentAt is the last tick at which a voter that may have that entry was out of touch.
	absentAt int64
	// excused are the silent voters of which an operator has given up hope. Unlike a peer's excuse, this changes no quorum.
	excused []NodeID
}

func (w outsideWord) isHeard() bool { return w.committed != raftlog.Point{} }

// HearOfCommit takes the word of a reader outside the region that an entry was committed. The caller has checked that it is true.
func (c *Core) HearOfCommit(entry Cursor) {
	if word := &c.election.outside; entry.ClusterID == c.pin.ClusterID && c.leader == 0 && word.committed.Before(entry.point()) {
		*word = outsideWord{committed: entry.point(), absentAt: c.now}
	}
}

// HearOfCommit is as in Core.
func (r *Runner) HearOfCommit(entry Cursor) { r.step(func(c *Core) { c.HearOfCommit(entry) }) }

func (c *Core) tickOutsideWord() {
	if c.leader != 0 {
		c.election.outside = outsideWord{}
	} else if c.absentHolder() != 0 {
		c.election.outside.absentAt = c.now
	}
}

// absentHolder returns a silent voter that may have the entry and has not been excused, or 0.
func (c *Core) absentHolder() NodeID {
	if word := c.election.outside; word.isHeard() {
		for _, id := range c.members.Voters {
			if !c.heardWithin(c.peer(id), presentTicks) && !c.peer(id).excused && !slices.Contains(word.excused, id) {
				return id
			}
		}
	}
	return 0
}

// awaitedHolder is absentHolder once a quorum has had time to elect one of its own that has the entry.
func (c *Core) awaitedHolder() NodeID {
	if !c.ownLogLacksKnownCommit() || !c.isQuorum(c.trustAtBest) || c.tooSoonToVouch() {
		return 0
	}
	return c.absentHolder()
}

// lacksKnownCommit reports whether a log that ends so may not lead.
func (c *Core) lacksKnownCommit(end raftlog.Point) bool {
	word := c.election.outside
	return end.Before(word.committed) && c.now-word.absentAt <= lostEntryTicks
}

func (c *Core) ownLogLacksKnownCommit() bool {
	if !c.election.outside.isHeard() {
		return false
	}
	term, err := c.storage.Term(c.last)
	return err == nil && c.lacksKnownCommit(raftlog.Point{Index: c.last, Term: term})
}
