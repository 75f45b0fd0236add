package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

const maxMembers = 64

func (c *Core) setMembers(members *pb.ConfState) {
	c.members = members
	for _, id := range slices.Concat(members.Voters, members.VotersOutgoing, members.Learners) {
		c.peer(id)
	}
}

func (c *Core) isMember(id NodeID) bool {
	m := c.members
	return slices.Contains(m.Voters, id) || slices.Contains(m.Learners, id) || slices.Contains(m.VotersOutgoing, id)
}

// converge takes one step towards the members that the Machine wants. Newcomers
// learn until they are clean and caught up, and then take the leavers' places in
// one joint change, so that a region of five never votes as four or six.
func (c *Core) converge() {
	l, m, wanted := c.leading, c.members, c.applying.wanted
	if c.applying.at.Index < l.changing || c.self.standing != Clean {
		return
	}
	if len(m.VotersOutgoing) > 0 {
		if slices.Contains(m.Voters, c.self.id) || !c.HandOver() {
			c.change(&pb.ConfChangeV2{})
		}
		return
	}
	if len(wanted) == 0 {
		return
	}
	joining, leaving := without(wanted, m.Voters), without(m.Voters, wanted)
	if unwanted := without(m.Learners, wanted); len(unwanted) > 0 {
		c.change(&pb.ConfChangeV2{Changes: changes(pb.ConfChangeRemoveNode, unwanted[0])})
	} else if unknown := without(joining, m.Learners); len(unknown) > 0 {
		c.change(&pb.ConfChangeV2{Changes: changes(pb.ConfChangeAddLearnerNode, unknown[0])})
	} else if len(joining)+len(leaving) > 0 && c.canTakeOver(wanted, joining) {
		c.change(&pb.ConfChangeV2{
			Transition: pb.ConfChangeTransitionJointExplicit.Enum(),
			Changes:    append(changes(pb.ConfChangeAddNode, joining...), changes(pb.ConfChangeRemoveNode, leaving...)...),
		})
	}
}

// canTakeOver reports whether the wanted voters could commit at once.
func (c *Core) canTakeOver(wanted, joining []NodeID) bool {
	current := func(p *peer) Standing {
		if p.standing == Clean && c.heardWithin(p, 2*heartbeatTicks) && p.acked >= c.leading.earlierCommit {
			return Clean
		}
		return Lost
	}
	lagging := slices.ContainsFunc(joining, func(id NodeID) bool { return current(c.peer(id)) != Clean })
	return !lagging && c.isQuorumOf(wanted, current)
}

func (c *Core) change(change *pb.ConfChangeV2) {
	if c.propose(changeEntry(change)) && c.leading != nil {
		c.leading.changing = c.last
	}
}

func changes(kind pb.ConfChangeType, ids ...NodeID) (list []*pb.ConfChangeSingle) {
	for _, id := range ids {
		list = append(list, &pb.ConfChangeSingle{Type: &kind, NodeId: &id})
	}
	return list
}

func without(ids, others []NodeID) (rest []NodeID) {
	for _, id := range ids {
		if !slices.Contains(others, id) {
			rest = append(rest, id)
		}
	}
	return rest
}
