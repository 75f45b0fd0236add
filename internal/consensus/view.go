package consensus

import "kestrelsound.coop/islandline/internal/consensus/flow"

// A view is all that package flow sees of a Core.
type view struct{ core *Core }

func (v view) Self() flow.Node       { return v.of(v.core.self) }
func (v view) Nodes() int            { return len(v.core.peers) }
func (v view) Node(i int) flow.Node  { return v.of(v.core.peers[i]) }
func (v view) Voters() int           { return len(v.core.members.Voters) }
func (v view) Voter(i int) flow.Node { return v.of(v.core.peer(v.core.members.Voters[i])) }

func (v view) of(p *peer) flow.Node {
	c := v.core
	n := flow.Node{
		Peer: &p.Peer, Trusted: p.trust == Clean, Applied: p.applied,
		Present: c.heardWithin(p, presentTicks), Active: c.heardWithin(p, c.leaseTicks()),
		Serving: c.heardWithin(p, heartbeatTicks) && p.Load != flow.Load{},
	}
	if p == c.self {
		n.Applied = c.applying.at.Index
	}
	n.CatchingUp = n.Applied+flow.MaxLagEntries < c.applying.at.Index
	return n
}
