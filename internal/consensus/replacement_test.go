package consensus

import (
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Replay one with -run AnyStepOfAReplacement -first SEED -seeds 1.
func TestARegionSurvivesLosingTwoDisksAtAnyStepOfAReplacement(t *testing.T) {
	for seed := range eachSeed {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newStorm(t, seed)
			s.await("all to be ready", func() bool { return ready(s.nodes[1:]...) })
			for range pick(s.region, 1, 1, 2) {
				s.wreckReplacement()
				s.clearUp()
				s.spared = nil
			}
		})
	}
}

// wreckReplacement replaces a node, and strikes while the nodes differ on one of
// its three steps. Each is over in a round trip, so a storm that strikes by the
// clock almost never does.
func (s *storm) wreckReplacement() {
	s.trade(s.about(200))
	s.backUp()
	leaver, step := s.replace(), pick(s.region, 1, 2, 2, 3, 3, 3, 3, 3)
	index := s.hamperStep(step)
	for patience := 100; *index == 0 && patience > 0; patience-- {
		s.leader().offer(s.amendment(), Urgent)
		s.within(200, func() bool { return *index > 0 })
	}
	s.trade(s.about(pick[int64](s.region, 1, 4, 8, 8) * (s.networkMs + s.diskMs + s.applyMs)))
	pick(s.region, s.backUp, func() {})()
	if s.rand.IntN(3) == 0 { // The strike comes under the next leader, or while it is sought.
		leader := s.leader()
		leader.kill()
		leader.start()
		s.trade(s.about(300))
	}
	s.dismiss(leaver)
	for _, n := range []*member{pick(s.region, s.leader(), s.leader(), s.any()), s.any(), s.any(), s.any()} {
		pick(s.region, s.empty, s.empty, s.rollBack)(n)
	}
	pick(s.region, s.leader().kill, s.leader().cutPower, s.blackOut, func() {})()
	s.trade(pick[int64](s.region, 0, 0, 100, 1500))
	s.tamper = nil
}

func (s *storm) backUp() {
	for _, n := range s.nodes[1:] {
		s.images[n] = append(s.images[n], n.image())
	}
}

// hamperStep waits for a step of a change to be proposed, and sets its index. Each
// node is then kept from the step, from what follows it, or from the news that it
// is committed. That only loses messages, as any network may.
func (s *storm) hamperStep(step int) (index *uint64) {
	index = new(uint64)
	type limit struct{ entries, commit uint64 }
	limits, seen := map[NodeID]limit{}, s.leader().knownCommit()
	s.tamper = func(from NodeID, m *Message) bool {
		for _, entry := range m.raft.GetEntries() {
			if at := entry.GetIndex(); step > 0 && at > seen && entry.GetType() == pb.EntryConfChangeV2 {
				if step, seen = step-1, at; step > 0 {
					continue
				}
				*index = at
				for _, n := range s.nodes[1:] {
					early, short, unaware := limit{at - 1, at - 1}, limit{at, at}, limit{at + 9, at - 1}
					limits[n.id] = pick(s.region, early, short, short, short, unaware, unaware, unaware, limit{at + 9, at + 9})
				}
				s.in(0, func() { s.nodes[from].offer("on its heels", Urgent) })
			}
		}
		limit, limited := limits[m.To]
		return !limited || m.raft.GetCommit() <= limit.commit && lastEntry(m) <= limit.entries
	}
	return index
}

func lastEntry(m *Message) uint64 {
	if entries := m.raft.GetEntries(); len(entries) > 0 {
		return entries[len(entries)-1].GetIndex()
	}
	return 0
}

func (n *member) knownCommit() uint64 {
	if n.core == nil {
		return 0
	}
	return n.core.commit
}

// dismiss switches the leaver off for good, if a sound node says that it is no
// longer a voter. That node is then spared.
func (s *storm) dismiss(leaver *member) {
	for _, n := range s.nodes[1:] {
		if n.core == nil || n == leaver || s.damaged[n] || s.damaged[leaver] || s.rand.IntN(4) == 0 {
			continue
		}
		if voters := n.core.Status().Voters; slices.Equal(voters, slices.Sorted(slices.Values(s.wanted))) {
			leaver.cutPower()
			leaver.retired, s.spared = true, n
			return
		}
	}
}

// The three sound voters need each other's votes. The one that knows that the
// replacement is over has the shortest log, and the others still count the old five.
func TestNodesThatMissedTheEndOfAReplacementLearnOfItWithoutALeader(t *testing.T) {
	r := newRegion(t, 1)
	leader, emptied, knowing, a, replaced := r.settle()
	newcomer := r.addNode()
	newcomer.start()
	var last uint64 // the index of the replacement's last step
	r.tamper = func(_ NodeID, m *Message) bool {
		for _, entry := range m.raft.GetEntries() {
			if entry.GetType() == pb.EntryConfChangeV2 && len(entry.Data) == 0 && last == 0 {
				last = entry.GetIndex()
				leader.later(0, func(c *Core) { c.propose(&pb.Entry{}) })
			}
		}
		if m.To == knowing.id {
			return last == 0 || lastEntry(m) <= last
		}
		return last == 0 || m.raft.GetCommit() < last
	}
	leader.commit(fmt.Sprintf("[%d,%d,%d,%d,%d]", leader.id, emptied.id, knowing.id, a.id, newcomer.id))
	r.await("the change", func() bool { return last > 0 && !slices.Contains(knowing.core.Status().Voters, replaced.id) })
	if a.core.commit >= last || a.core.last <= knowing.core.last {
		t.Fatalf("the story has gone astray:\n%s", r)
	}
	replaced.kill()
	for _, n := range []*member{leader, emptied} {
		n.swapDisk(emptyDisk)
		n.start()
	}
	r.tamper = nil
	leader.commit("later")
}

// One node hears all the others. The leader hears only that and a restarted node, which
// raft takes for a majority, and while the first stands by it the other two cannot elect.
func TestALeaderWhoseMajorityIsNoQuorumMakesWay(t *testing.T) {
	r := newRegion(t, 2)
	leader, _, b, c, restarted := r.settle()
	for _, n := range []*member{b, c} {
		r.cut[[2]NodeID{leader.id, n.id}], r.cut[[2]NodeID{n.id, leader.id}] = true, true
	}
	restarted.kill()
	restarted.start()
	b.commit("among the three that hear each other")
}
