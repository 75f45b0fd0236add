package consensus

import (
	"encoding/binary"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/wire"
)

// A node's mark is a note of its last write, kept off its disk, by which it can tell
// that the disk has not been rolled back. It cannot show that the node has not since
// run on a spare, or from a shell with no mark. The log can, because the leader
// appends an entry, a welcome, for each start of a node. This is rule 6 of doc.go.
//
// A run is one boot of a node, together with any that follow it, by its mark,
// before it has applied its welcome. A run that could not prove itself makes no
// promise alone until three other nodes have committed its welcome. So any later
// majority includes one of those, and can elect only a leader whose log has that
// welcome. The leader then knows that an earlier run's mark is stale.
//
// An operator's word for a disk is held to the same record. With no mark, a disk cannot
// say which run it was last in, so it keeps a name of its own for all its boots since it last
// applied a welcome: its stint. A later welcome of another stint was for another disk.

// A claim is the ground on which a node calls itself clean.
type claim struct {
	run      uint64
	stint    uint64
	welcomed uint64 // the index of the last welcome of its own that it applied
	vouched  bool   // by an operator, since that welcome
}

func (c claim) append(data []byte) []byte {
	data = binary.BigEndian.AppendUint64(data, c.run)
	data = binary.BigEndian.AppendUint64(data, c.stint)
	data = binary.AppendUvarint(data, c.welcomed)
	return wire.AppendBool(data, c.vouched)
}

func readClaim(r *wire.Reader) claim {
	return claim{run: r.Uint64(), stint: r.Uint64(), welcomed: r.Uvarint(), vouched: r.Bool()}
}

// A welcome is the log's record that a run of a node has begun.
type welcome struct {
	index uint64
	node  NodeID
	run   uint64
	stint uint64
	// proven is set if the run was clean already, and so need not wait for this entry.
	proven bool
}

func (w welcome) append(data []byte) []byte {
	data = binary.AppendUvarint(data, w.node)
	data = binary.BigEndian.AppendUint64(data, w.run)
	data = binary.BigEndian.AppendUint64(data, w.stint)
	return wire.AppendBool(data, w.proven)
}

func readWelcome(r *wire.Reader, index uint64) welcome {
	return welcome{index: index, node: r.Uvarint(), run: r.Uint64(), stint: r.Uint64(), proven: r.Bool()}
}

func appendRuns(data []byte, runs []welcome) []byte {
	data = binary.AppendUvarint(data, uint64(len(runs)))
	for _, w := range runs {
		data = w.append(binary.AppendUvarint(data, w.index))
	}
	return data
}

func readRuns(r *wire.Reader) []welcome {
	count := r.Count(maxMembers)
	runs := slices.Grow([]welcome(nil), count)
	for range count {
		runs = append(runs, readWelcome(r, r.Uvarint()))
	}
	return runs
}

// upholds reports whether a claim stands, if w is its node's latest run.
func (w welcome) upholds(c claim) bool {
	return c.welcomed >= w.index || w.proven && c.run == w.run || c.vouched && c.stint == w.stint
}

// rulesOut reports whether a claim would fall even if an operator vouched for it.
func (w welcome) rulesOut(c claim) bool {
	c.vouched = true
	return !w.upholds(c)
}

// latestRun returns the first welcome of a node's last run, given welcomes in log order.
func latestRun(welcomes []welcome, node NodeID) (latest welcome) {
	for _, w := range welcomes {
		if w.node == node && w.run != latest.run {
			latest = w
		}
	}
	return latest
}

// noteWelcomes follows entries that have just been appended, and may have replaced others.
func (c *Core) noteWelcomes(entries []*pb.Entry) {
	kept := len(c.welcomes)
	c.welcomes = slices.DeleteFunc(c.welcomes, func(w welcome) bool { return w.index >= entries[0].GetIndex() })
	changed := len(c.welcomes) < kept
	for _, entry := range entries {
		if !isWelcome(entry) {
			continue
		}
		// A malformed one stops the node if it is ever committed.
		if e, err := decodeEntry(entry); err == nil {
			c.welcomes = append(c.welcomes, e.welcome)
			changed = true
		}
	}
	if changed {
		c.judgeClaims()
	}
}

// recallWelcomes reads, when the node starts, the welcomes that are in the log and
// that the Machine has not applied.
func (c *Core) recallWelcomes() error {
	c.resetWelcomes(c.applying.at.runs)
	for index := c.applying.at.Index + 1; index <= c.last; {
		entries, err := c.storage.Log.Entries(index, c.last+1, uint64(c.tuning.BatchBytes))
		if err != nil {
			return fmt.Errorf("reading entry %d: %w", index, err)
		}
		c.noteWelcomes(entries)
		index += uint64(len(entries))
	}
	return nil
}

// resetWelcomes starts again from a bookmark's runs, with no entries after it.
func (c *Core) resetWelcomes(runs []welcome) {
	c.runs = runs
	c.welcomes = slices.Clone(runs)
	c.judgeClaims()
}

// commitWelcomes brings c.runs up to a committed index, and keeps only what is
// needed: the latest run of each member.
func (c *Core) commitWelcomes(index uint64) {
	split := slices.IndexFunc(c.welcomes, func(w welcome) bool { return w.index > index })
	if split < 0 {
		split = len(c.welcomes)
	}
	committed := c.welcomes[:split]
	c.runs = nil
	for _, w := range committed {
		if c.isMember(w.node) && w == latestRun(committed, w.node) {
			c.runs = append(c.runs, w)
		}
	}
	c.welcomes = slices.Concat(c.runs, c.welcomes[split:])
}

// judge returns what a node's word on its own standing is worth, by this node's log.
func (c *Core) judge(node NodeID, claimed Standing, grounds claim) Standing {
	if claimed == Clean && !latestRun(c.welcomes, node).upholds(grounds) {
		return Suspect
	}
	return claimed
}

// judgeClaims judges this node too, since its log may have caught up with another run.
func (c *Core) judgeClaims() {
	for _, p := range c.peers {
		if !p.dismissed {
			p.standing = c.judge(p.id, p.claimed, p.claim)
		}
	}
}

// hearClaim notes what a message says of its sender, and corrects its standing.
func (c *Core) hearClaim(p *peer, m *Message) {
	p.claimed = max(p.claimed, m.standing)
	if m.claim.welcomed > p.claim.welcomed || m.claim.welcomed == p.claim.welcomed && !p.claim.vouched {
		p.claim = m.claim
	}
	p.standing = c.judge(p.id, p.claimed, p.claim)
	m.standing = c.judge(p.id, m.standing, m.claim)
}

// welcome proposes the welcomes that are due, which is rule 3.
// A boot is welcomed once it has acknowledged an entry made
// since it was met: that tests its log, and keeps the late messages of a dead boot
// from ending its successor's run. One that a snapshot carried past its welcome
// gets another.
func (c *Core) welcome() {
	for _, p := range c.peers {
		if p.dismissed || !c.heardWithin(p, leaseTicks) || !c.isMember(p.id) {
			continue
		}
		if p.metAt == c.last {
			c.propose(&pb.Entry{})
		}
		applied := p.applied
		if p == c.self {
			applied = c.applying.at.Index
		}
		if p.acked <= p.metAt || applied < p.welcome || c.hasBeenWelcomed(p) {
			continue
		}
		if c.propose(welcomeEntry(p.boot, welcome{node: p.id, run: p.claim.run, stint: p.claim.stint, proven: p.standing == Clean})) {
			p.welcome = c.last
		}
	}
}

func (c *Core) hasBeenWelcomed(p *peer) bool {
	latest := latestRun(c.welcomes, p.id)
	return p.standing == Clean && !p.claim.vouched && latest.run == p.claim.run && p.claim.welcomed >= latest.index
}

// applyWelcome runs when this boot has applied a welcome of its own.
func (c *Core) applyWelcome(index uint64) {
	c.welcomed = true
	c.markLeft = false
	c.becomeClean(claim{run: c.self.claim.run, stint: c.self.claim.stint, welcomed: index}, "it has applied its welcome")
}

// runToResume returns the run that the next boot should carry on, or zero if
// it must begin its own. It is kept in the mark.
func (c *Core) runToResume() uint64 {
	if c.welcomed {
		return 0
	}
	return c.self.claim.run
}

// stintToResume is likewise for the stint, which is kept on the disk.
func (c *Core) stintToResume() uint64 {
	if c.welcomed {
		return 0
	}
	return c.self.claim.stint
}

// objectionTo returns zero, unless this node's log shows that a peer has run on another
// disk since it last wrote the one that it has. It then returns the term of that welcome, or a later one.
func (c *Core) objectionTo(p *peer) uint64 {
	latest := latestRun(c.welcomes, p.id)
	if p.boot == 0 || !latest.rulesOut(p.claim) {
		return 0
	}
	if term, err := c.storage.Term(latest.index); err == nil {
		return term
	}
	return c.term
}

// objector returns a node whose log shows that this one has run on another disk, or 0.
// A welcome that this node's log lacks, though it goes on to a later term, was never committed.
func (c *Core) objector() NodeID {
	if latestRun(c.welcomes, c.self.id).rulesOut(c.self.claim) {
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
