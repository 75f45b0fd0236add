package consensus

// Machines that apply one log can still come to differ. Finding that out is up to their
// owners, who then restrain them. None of this bears on the log's safety: to raft, a
// restrained node is only one that is slow to stand or to apply, or that loses messages.

// RunStride makes Machines comparable however busy they are: every node ends a Run at each multiple of it.
const RunStride = 32

// barred is the highest Penalty. It tells the others not to hand this node the lead.
const barred Penalty = 1 << 7

// A Restraint is what a node must not do, because Machines differ.
type Restraint struct {
	// Barred says that this node's Machine may be wrong. The node still votes and follows the log,
	// but fails every proposal and barrier, and gives up the lead. It carries the log only while no
	// other node can, since a node that comes back must catch up before it can break a tie.
	Barred bool
	// Frozen keeps the Machine as it is, until Replace.
	Frozen bool
}

// Following reports whether the node takes its log from another. One that does not may
// have committed another history, and hold what the others lack.
func (s Status) Following() bool {
	return s.Leader != 0 && s.Leader != s.ID && len(s.DivergedPeers) == 0
}

// Restrain replaces the last Restraint.
func (c *Core) Restrain(restraint Restraint) {
	if restraint.Barred && !c.restraint.Barred {
		c.effects.Answers = c.Abandon()
	}
	c.restraint = restraint
	c.SetPenalty(c.self.penalty &^ barred)
}

// frozen makes way for a node that needs a snapshot anyway, which must first apply what it has.
func (c *Core) frozen() bool { return c.restraint.Frozen && !c.needsSnapshot() && !c.missingTail() }

// leaveIfBarred reports whether the leader is, and passes the lead on as soon as it can.
func (c *Core) leaveIfBarred() bool {
	mayLead := func(p *peer) bool { return p.trust == Clean && p.penalty < barred }
	if l := c.leading; c.restraint.Barred && c.now >= l.retryAt && c.handOverAmong(mayLead) {
		l.retryAt = c.now + 2*quorumTicks
	}
	return c.restraint.Barred
}

// Replace is Restore for a Machine that is wrong, and so also takes a snapshot that is no newer.
func (a *Applier) Replace(snapshotState []byte, install func() error) (Restored, error) {
	return a.restore(snapshotState, a.at.Index, install)
}

// Restrain is as in Core.
func (r *Runner) Restrain(restraint Restraint) { r.step(func(c *Core) { c.Restrain(restraint) }) }

// Replace is as in Applier, and otherwise like Restore.
func (r *Runner) Replace(snapshotState []byte, install func() error) error {
	return r.restore(r.applier.Replace, snapshotState, install)
}
