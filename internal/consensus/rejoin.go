package consensus

import (
	"encoding/binary"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/wire"
)

// A node's witness is a note of its last write, kept off its disk, by which it can tell
// that the disk has not been rolled back. It cannot show that the node has not since
// run on a spare, or from a shell with no witness. The log can, because the leader
// appends a rejoin entry for each start of a node. This is rule 6 of doc.go.
//
// A run is one boot of a node, together with any that follow it, by its witness,
// before it has applied its rejoin entry. A run that could not prove itself makes no
// promise alone until three other nodes have committed its rejoin entry. So any later
// majority includes one of those, and can elect only a leader whose log has that
// rejoin entry. The leader then knows that an earlier run's witness is stale.
//
// An operator's word for a disk is held to the same record. With no witness, a disk cannot
// say which run it was last in, so it keeps a name of its own for all its boots since it last
// applied a rejoin entry: its incarnation. A later rejoin entry of another incarnation was for another disk.

// A rejoin is the log's record that a run of a node has begun.
type rejoin struct {
	index       uint64
	node        NodeID
	run         uint64
	incarnation uint64
	// proven is set if the run was clean already, and so need not wait for this entry.
	proven bool
}

func (w rejoin) append(data []byte) []byte {
	data = binary.AppendUvarint(data, w.node)
	data = binary.BigEndian.AppendUint64(data, w.run)
	data = binary.BigEndian.AppendUint64(data, w.incarnation)
	return wire.AppendBool(data, w.proven)
}

func readRejoin(r *wire.Reader, index uint64) rejoin {
	return rejoin{index: index, node: r.Uvarint(), run: r.Uint64(), incarnation: r.Uint64(), proven: r.Bool()}
}

func appendRuns(data []byte, runs []rejoin) []byte {
	data = binary.AppendUvarint(data, uint64(len(runs)))
	for _, w := range runs {
		data = w.append(binary.AppendUvarint(data, w.index))
	}
	return data
}

func readRuns(r *wire.Reader) []rejoin {
	count := r.Count(maxMembers)
	runs := slices.Grow([]rejoin(nil), count)
	for range count {
		runs = append(runs, readRejoin(r, r.Uvarint()))
	}
	return runs
}

// upholds reports whether a claim stands, if w is its node's latest run.
func (w rejoin) upholds(c claim) bool {
	return c.rejoinIndex >= w.index || w.proven && c.run == w.run || c.vouched && c.incarnation == w.incarnation
}

// judge returns what a node's word on its own disk is worth, if w is its latest run.
func (w rejoin) judge(claimed Trust, evidence claim) Trust {
	if claimed == Clean && !w.upholds(evidence) {
		return Suspect
	}
	return claimed
}

// rulesOut reports whether a claim would fall even if an operator vouched for it.
func (w rejoin) rulesOut(c claim) bool {
	c.vouched = true
	return !w.upholds(c)
}

// latestRun returns the first rejoin entry of a node's last run, given rejoin entries in log order.
func latestRun(rejoins []rejoin, node NodeID) (latest rejoin) {
	for _, w := range rejoins {
		if w.node == node && w.run != latest.run {
			latest = w
		}
	}
	return latest
}

// A rejoinLog is the rejoin entries that still matter, in log order.
type rejoinLog struct {
	committed []rejoin // of each member's latest committed run
	all       []rejoin // those, and every later one in the log
}

func (l *rejoinLog) latest(node NodeID) rejoin { return latestRun(l.all, node) }

// reset starts again from an applied state's runs, with no entries after it.
func (l *rejoinLog) reset(runs []rejoin) {
	l.committed = runs
	l.all = slices.Clone(runs)
}

// appended follows entries that have just been appended, and may have replaced others.
func (l *rejoinLog) appended(entries []*pb.Entry) (changed bool) {
	kept := len(l.all)
	l.all = slices.DeleteFunc(l.all, func(w rejoin) bool { return w.index >= entries[0].GetIndex() })
	changed = len(l.all) < kept
	for _, entry := range entries {
		if !isRejoin(entry) {
			continue
		}
		// A malformed one stops the node if it is ever committed.
		if e, err := decodeEntry(entry); err == nil {
			l.all = append(l.all, e.rejoin)
			changed = true
		}
	}
	return changed
}

// commit advances to a committed index. Up to there it keeps only the latest run of each member.
func (l *rejoinLog) commit(index uint64, isMember func(NodeID) bool) {
	split := slices.IndexFunc(l.all, func(w rejoin) bool { return w.index > index })
	if split < 0 {
		split = len(l.all)
	}
	upToIndex := l.all[:split]
	l.committed = nil
	for _, w := range upToIndex {
		if isMember(w.node) && w == latestRun(upToIndex, w.node) {
			l.committed = append(l.committed, w)
		}
	}
	l.all = slices.Concat(l.committed, l.all[split:])
}

func (c *Core) noteRejoins(entries []*pb.Entry) {
	if c.rejoins.appended(entries) {
		c.judgeClaims()
	}
}

// loadRejoins reads, when the node starts, the rejoin entries that are in the log and
// that the Machine has not applied.
func (c *Core) loadRejoins() error {
	c.resetRejoins(c.applying.at.runs)
	for index := c.applying.at.Index + 1; index <= c.last; {
		entries, err := c.storage.Log.Entries(index, c.last+1, uint64(c.tuning.BatchBytes))
		if err != nil {
			return fmt.Errorf("reading entry %d: %w", index, err)
		}
		c.noteRejoins(entries)
		index += uint64(len(entries))
	}
	return nil
}

func (c *Core) resetRejoins(runs []rejoin) {
	c.rejoins.reset(runs)
	c.judgeClaims()
}

// judgeClaims judges this node too, since its log may have caught up with another run.
func (c *Core) judgeClaims() {
	for _, p := range c.peers {
		if !p.dismissed {
			p.judge(c.rejoins.latest(p.id))
		}
	}
}

// hearClaim notes what a message says of its sender, and corrects the trust that it claims.
func (c *Core) hearClaim(p *peer, m *Message) {
	latest := c.rejoins.latest(p.id)
	p.hearClaim(m.trust, m.claim, latest)
	m.trust = latest.judge(m.trust, m.claim)
}

// proposeRejoins proposes the rejoin entries that are due, which is rule 3.
// A boot gets one once it has acknowledged an entry made
// since it was met: that tests its log, and keeps the late messages of a dead boot
// from ending its successor's run. One that a snapshot carried past its rejoin entry
// gets another.
func (c *Core) proposeRejoins() {
	for _, p := range c.peers {
		if p.dismissed || !c.heardWithin(p, c.leaseTicks()) || !c.isMember(p.id) {
			continue
		}
		if p.metAt == c.last {
			c.propose(&pb.Entry{})
		}
		applied := p.applied
		if p == c.self {
			applied = c.applying.at.Index
		}
		if p.acked <= p.metAt || applied < p.rejoinProposedAt || p.hasRejoined(c.rejoins.latest(p.id)) {
			continue
		}
		if c.propose(rejoinEntry(p.boot, rejoin{node: p.id, run: p.claim.run, incarnation: p.claim.incarnation, proven: p.trust == Clean})) {
			p.rejoinProposedAt = c.last
		}
	}
}

// objectionTo returns zero, unless this node's log shows that a peer has run on another
// disk since it last wrote the one that it has. It then returns the term of that rejoin entry, or a later one.
func (c *Core) objectionTo(p *peer) uint64 {
	latest := c.rejoins.latest(p.id)
	if p.boot == 0 || !latest.rulesOut(p.claim) {
		return 0
	}
	if term, err := c.storage.Term(latest.index); err == nil {
		return term
	}
	return c.term
}

// objector returns a node whose log shows that this one has run on another disk, or 0.
// A rejoin entry that this node's log lacks, though it goes on to a later term, was never committed.
func (c *Core) objector() NodeID {
	if c.rejoins.latest(c.self.id).rulesOut(c.self.claim) {
		return c.self.id
	}
	last, _ := c.storage.LastIndex()
	lastTerm, _ := c.storage.Term(last)
	for _, p := range c.peers {
		if p.objection != 0 && p.objection >= lastTerm {
			return p.id
		}
	}
	return 0
}
