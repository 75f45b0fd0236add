package consensus

import (
	"context"
	"errors"
	"log/slog"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/consensus/flow"
	"kestrelsound.coop/islandline/internal/consensus/raftlog"
)

// storage is the log as raft sees it.
type storage struct {
	*raftlog.Log
	applied *appliedState
	pin     *Pin
	catchUp flow.CatchUpLimit
	err     error // why the node must stop
}

func (s *storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	state := s.State()
	return &pb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}, s.applied.members, nil
}

// Snapshot only describes one: see snapshots.go. A founder's first state is none until it is relabelled.
func (s *storage) Snapshot() (*pb.Snapshot, error) {
	if s.applied.Index == 0 || s.applied.clusterID != s.pin.ClusterID {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return s.applied.snapshot(), nil
}

// Entries turns a failed read, at which raft would panic, into an orderly stop.
// Raft gets a blank entry, and no effect of it leaves the Core.
func (s *storage) Entries(from, to, maxBytes uint64) ([]*pb.Entry, error) {
	entries, err := s.limitedEntries(from, to, maxBytes)
	if err != nil && !errors.Is(err, raft.ErrCompacted) {
		s.err = err
		return []*pb.Entry{{Index: &from}}, nil
	}
	return entries, err
}

// limitedEntries applies the catch-up limit. Entries that this node has applied can only be for a
// follower's backlog. Given none, raft sends an empty append, and asks again with the next.
func (s *storage) limitedEntries(from, to, maxBytes uint64) ([]*pb.Entry, error) {
	if from > s.applied.Index {
		return s.Log.Entries(from, to, maxBytes)
	}
	if s.catchUp.Allowance() <= 0 {
		return nil, nil
	}
	entries, err := s.Log.Entries(from, to, min(maxBytes, uint64(s.catchUp.Allowance())))
	s.catchUp.Spend(sizeOf(entries))
	return entries, err
}

// raftLogger passes on the library's commentary at debug level. Its panics
// remain panics.
func raftLogger(logger *slog.Logger) raft.Logger {
	full := &raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}
	if logger.Enabled(context.Background(), slog.LevelDebug) {
		return full
	}
	return quietLogger{full}
}

// A quietLogger saves formatting what nobody will read.
type quietLogger struct{ *raft.DefaultLogger }

func (quietLogger) Infof(string, ...any)    {}
func (quietLogger) Warningf(string, ...any) {}

// A writer commits in groups: one write is at the disk, and all that comes up
// meanwhile joins the next.
type writer struct {
	current, next pendingWrite
	busy          bool
	since         int64 // the tick at which current began
	silent        bool  // raft's acknowledgements are to be dropped
}

func (c *Core) writingFor(ticks int64) bool { return c.writer.busy && c.now-c.writer.since > ticks }

type pendingWrite struct {
	needed  bool
	reset   *raftlog.Point
	entries []*pb.Entry
	// replies are promises, and leave only once the write is durable.
	replies []Message
}

func (c *Core) queueWrite(m *pb.Message) {
	w := &c.writer.next
	if at := m.GetSnapshot().GetMetadata(); at.GetIndex() > 0 {
		w.needed, w.entries, w.reset = true, nil, &raftlog.Point{Index: at.GetIndex(), Term: at.GetTerm()}
	}
	if len(m.Entries) > 0 {
		for len(w.entries) > 0 && w.entries[len(w.entries)-1].GetIndex() >= m.Entries[0].GetIndex() {
			w.entries = w.entries[:len(w.entries)-1]
		}
		w.needed, w.entries = true, append(w.entries, m.Entries...)
	}
	for _, reply := range m.Responses {
		toLeader := reply.GetTerm() == c.term && reply.GetTo() != raft.None
		if reply.GetType() == pb.MsgAppResp && !reply.GetReject() && toLeader {
			c.election.matched = max(c.election.matched, reply.GetIndex())
		}
		switch {
		case reply.GetTo() == raft.None: // It answers learnCommit or takeTail.
		case reply.GetType() == pb.MsgAppResp && c.writer.silent:
		case reply.GetType() == pb.MsgPreVoteResp: // It promises nothing.
			c.release(c.envelop(reply))
		case w.needed:
			w.replies = append(w.replies, c.envelop(reply))
		case c.writer.busy:
			c.writer.current.replies = append(c.writer.current.replies, c.envelop(reply))
		default:
			c.release(c.envelop(reply))
		}
	}
}

// startWrite makes no write for a new commit index alone: raft can learn that
// again, and the next write carries it.
func (c *Core) startWrite() {
	w := &c.writer
	if w.busy || !w.next.needed {
		return
	}
	w.current, w.next = w.next, pendingWrite{replies: w.current.replies[:0]}
	w.busy = true
	w.since = c.now
	c.latency.Writes.Start(c.config.Steady())
	run, incarnation := c.self.toResume()
	state := raftlog.State{
		Term: c.term, Vote: c.vote, Commit: c.commit, Lost: c.self.trust == Lost,
		RejoinIndex: c.self.claim.rejoinIndex, Incarnation: incarnation, ClusterID: uint64(c.pin.ClusterID),
		WitnessPlace: c.config.Disk.witnessPlace(c.self.staleWitnessPossible),
	}
	c.effects.Write = &Write{clean: c.self.claimed == Clean, run: run, log: raftlog.Write{
		State: state,
		Reset: w.current.reset, Entries: w.current.entries,
		Durable: min(c.applying.durable, c.applying.at.Index), Wanted: c.wantedByPeers(),
	}}
}

// Persisted tells the Core that its Write is durable.
func (c *Core) Persisted() {
	c.writer.busy = false
	c.self.noteWritten(c.storage.Log)
	c.latency.Writes.Stop(c.config.Steady())
	for _, reply := range c.writer.current.replies {
		c.release(reply)
	}
}

// release delivers a reply that no longer waits for the disk. The node's own
// votes and acknowledgements pass the same rules as anyone's.
func (c *Core) release(reply Message) {
	switch {
	case reply.To != c.self.id:
		c.send(reply)
	case reply.raft.GetType() == pb.MsgStorageAppendResp:
		c.step(reply.raft)
	default:
		c.admit(c.self, reply)
	}
}
