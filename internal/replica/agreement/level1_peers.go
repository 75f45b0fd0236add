package agreement

import "slices"

// A node of the first release only raises an alarm when it differs. It goes on answering, so the others must keep it from that.

// level1Digests is how many that release gives, and expects.
const level1Digests = 256

// Recent returns the digests that such a node asks for.
func (t *Tally) Recent() []Digest {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.own.newest(level1Digests))
}

// Shunned returns those of them that differ and must get no quorum from this replica: because no
// majority agrees, or because one does that will all shun them. Fewer could not depose a leader, and
// would only cut themselves off. A node that no longer reports what differed may have been mended, and is heard again.
func (t *Tally) Shunned() []NodeID {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.those(func(odd *peer) bool {
		if odd.Build != "" || !odd.differs() || !slices.ContainsFunc(odd.Digests, odd.dissentedWith) || t.isToBeCopied(odd) {
			return false
		}
		allies := t.those(func(p *peer) bool { return p.Build != "" && !p.differs() && p.compared >= odd.differsSince })
		return t.Verdict().State == Undecided || t.isMajority(allies)
	})
}

// isToBeCopied reports whether some replica waits for a copy of a state that a peer is in.
// Those who are in it must then follow the log again, or they would never have a copy that is new enough.
func (t *Tally) isToBeCopied(odd *peer) bool {
	donors := t.donors()
	for _, p := range t.peers {
		donors = slices.Concat(donors, p.Donors)
	}
	return slices.ContainsFunc(donors, func(id NodeID) bool {
		return t.peers[id] != nil && slices.ContainsFunc(t.peers[id].dissent, odd.dissentedWith)
	})
}
