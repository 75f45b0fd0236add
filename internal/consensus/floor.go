package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/consensus/raftlog"
)

// Rot can leave a gap between a node's Machine and its log: it takes an entry that was not
// applied yet, or the Machine itself. Such a node has forgotten no promise, for its log still
// gives its term, its vote and its last entry. So it keeps its standing, and starts again from
// its Machine, as a follower that is behind. If rot takes the newest records, its mark gives the same.
//
// That last entry is its floor. Until it holds as much again it does not stand for election, and
// its vote has its standing only for a log that reaches the floor. That is a vote which it could have
// given with its log whole, so one sound node can mend all the others. To any other candidate it is
// as a Lost node, since its last entries may never have been committed, and it cannot lead with them.
// But it ignores one that lacks what it knows to be committed, since it may be the last holder.

func (c *Core) belowFloor() bool { return c.storage.Floor() != raftlog.Point{} }

// reachesFloor reports whether a candidate's log is as up to date as this node's once was.
func (c *Core) reachesFloor(request *pb.Message) bool {
	return !endOfLog(request).Before(c.storage.Floor())
}

// endOfLog returns the last entry of the candidate that asks for a vote.
func endOfLog(request *pb.Message) raftlog.Point {
	return raftlog.Point{Index: request.GetIndex(), Term: request.GetLogTerm()}
}

// ignoresCandidate reports whether some node stands without an entry that is committed here.
func (c *Core) ignoresCandidate() bool {
	return slices.ContainsFunc(c.peers, func(p *peer) bool { return p.shortOfCommit })
}
