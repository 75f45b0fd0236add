package consensus

import (
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Replay one with -run AnyStepOfAReplacement -first SEED -seeds 1.
func TestARegionSurvivesLosingTwoDisksAtAnyStepOfAReplacement(t *testing.T) {
	t.Parallel()
	for seed := range eachSeed {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newStorm(t, seed)
			s.found()
			for range pick(s.region, 1, 1, 2) {
				s.wreckReplacement()
				s.clearUp()
				delete(s.damaged, s.drowned)
				s.spared, s.drowned = nil, nil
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
	if s.rand.IntN(3) == 0 {
		leaver.cutPower()
		leaver.retired, s.damaged[leaver], s.drowned = true, true, leaver
	}
	index := s.hamperStep(step)
	for timeout := 100; *index == 0 && timeout > 0; timeout-- {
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
	s.switchOff(leaver)
	for _, n := range []*member{pick(s.region, s.leader(), s.leader(), s.any()), s.any(), s.any(), s.any()} {
		pick(s.region, s.empty, s.empty, s.rollBack)(n)
	}
	pick(s.region, s.leader().kill, s.leader().cutPower, s.blackOut, func() {})()
	s.trade(pick[int64](s.region, 0, 0, 100, 1500))
	s.tamper = nil
	for range pick(s.region, 0, 0, 6) { // Recovery has its own troubles.
		if s.drowned != nil {
			s.dismiss(s.drowned)
		}
		s.trade(s.about(700))
		s.strike(false)
	}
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

// switchOff ends the leaver's days if a sound node says that it no longer votes. One
// that has drowned need only have a successor who does. That sound node is spared.
func (s *storm) switchOff(leaver *member) {
	wanted := slices.Sorted(slices.Values(s.wanted))
	for _, n := range s.nodes[1:] {
		if n.core == nil || n == leaver || s.damaged[n] || s.rand.IntN(4) == 0 {
			continue
		}
		if slices.Equal(n.core.Status().Voters, wanted) || leaver == s.drowned && n.hasDurably(wanted) {
			leaver.cutPower()
			leaver.retired, s.spared = true, n
			delete(s.damaged, leaver)
			return
		}
	}
}

func (n *member) hasDurably(voters []NodeID) bool {
	return slices.Equal(n.core.members.Voters, voters) && n.store.log.State().Commit >= n.core.changedAt
}

// dismissIfAsked is an operator who does what a status says, if it is true.
func (s *storm) excuseIfAsked() {
	asks := func(n *member) bool { return n.core != nil && n.core.Status().CanExcuse == s.drowned.id }
	if s.drowned != nil && slices.ContainsFunc(s.nodes[1:], asks) {
		s.excuse(s.drowned)
	}
}

func (s *storm) dismissIfAsked() {
	asks := func(n *member) bool { return n.core != nil && n.core.Status().CanDismiss == s.drowned.id }
	if s.drowned != nil && slices.ContainsFunc(s.nodes[1:], asks) {
		s.dismiss(s.drowned)
	}
}

// dismiss tells every node, and returns how many agreed.
func (r *region) dismiss(gone *member) (agreed int) {
	for _, n := range r.nodes[1:] {
		n.step(func(c *Core) {
			if c.Dismiss(gone.id) == nil {
				agreed++
			}
		})
	}
	return agreed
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

// replaceHalfway starts a newcomer, and returns once a knows that it votes beside
// the node that it replaces: the one not named.
func (r *region) replaceHalfway(newcomer, leader, other, a, b *member) {
	newcomer.start()
	leader.commit(fmt.Sprintf("[%d,%d,%d,%d,%d]", leader.id, other.id, a.id, b.id, newcomer.id))
	r.await("the second step", func() bool { return len(a.core.leavers()) > 0 })
}

func TestARegionThatLosesTwoDisksWhileReplacingADeadNodeWaitsForItsDismissal(t *testing.T) {
	r := newRegion(t, 3)
	leader, emptied, a, b, dead := r.settle()
	leader.commit("paid")
	dead.kill()
	newcomer := r.addNode()
	r.replaceHalfway(newcomer, leader, emptied, a, b)
	if r.dismiss(dead) > 0 {
		t.Fatal("it was dismissed from a region that has a leader")
	}
	for _, n := range []*member{leader, emptied} {
		n.swapDisk(emptyDisk)
		n.start()
	}
	r.stalls(a, b, newcomer)
	if s := a.core.Status(); s.CanDismiss != dead.id || !s.Replacing {
		t.Fatalf("the status does not ask for the operator: %+v", s)
	}
	if r.dismiss(emptied) > 0 || r.dismiss(dead) != 3 {
		t.Fatalf("the wrong node was dismissed:\n%s", r)
	}
	if emptied.commit("later"); !emptied.has("paid") {
		t.Fatal("a committed line was lost")
	}
	r.await("the last step", func() bool { return !emptied.core.Status().Replacing })
}

// The dismissed node's word completes the old five's quorum, but never the new's.
func TestADismissedNodeElectsNobodyWithoutThreeOfTheNewVoters(t *testing.T) {
	r := newRegion(t, 4)
	leader, other, a, b, dead := r.settle()
	dead.kill()
	newcomer := r.addNode()
	r.replaceHalfway(newcomer, leader, other, a, b)
	r.isolate(a, b)
	if r.run(5000); r.dismiss(dead) < 2 {
		t.Fatalf("the story has gone astray:\n%s", r)
	}
	r.stalls(a, b)
}

func TestADismissedNodeThatWasOnlyCutOffSpeaksForItselfAgain(t *testing.T) {
	r := newRegion(t, 4)
	leader, other, a, b, silent := r.settle()
	newcomer := r.addNode()
	r.isolate(silent)
	r.replaceHalfway(newcomer, leader, other, a, b)
	r.isolate(a, b)
	if r.run(5000); r.dismiss(silent) < 2 {
		t.Fatalf("the story has gone astray:\n%s", r)
	}
	r.heal()
	r.isolate(a, b, silent)
	r.await("its voice to end the dismissal", func() bool { return !a.core.peer(silent.id).dismissed })
}

// A flood takes nodes 4 and 5. Both amendments come on one boat, but only one new machine.
func TestASuccessorThatIsReadyVotesThoughAnotherIsLate(t *testing.T) {
	r := newRegion(t, 1, withRunDir, withWitnessDir)
	r.settle()
	for _, drowned := range r.nodes[4:6] {
		drowned.cutPower()
		drowned.retired = true
	}
	six := r.addNode()
	r.addNode()
	r.nodes[1].commit("[1,2,3,6,5]")
	r.nodes[1].commit("[1,2,3,6,7]")
	six.start()
	r.await("node 6 to vote among five", func() bool {
		voters := six.core.Status().Voters
		return len(voters) == 5 && slices.Contains(voters, six.id)
	})
	r.nodes[3].kill()
	r.nodes[1].commit("bread")
}

// Node 5 is dead and node 4 is only behind, so it is 5 whose vote the region can spare.
func TestTheFirstSuccessorTakesTheVoteOfTheLeaverThatIsDead(t *testing.T) {
	r := newRegion(t, 1, withRunDir, withWitnessDir)
	r.settle()
	behind, dead := r.nodes[4], r.nodes[5]
	behind.kill()
	dead.cutPower()
	dead.retired = true
	six := r.addNode()
	r.addNode()
	r.nodes[1].commit("[1,2,3,4,6]")
	behind.start()
	r.await("node 4 to be ready", func() bool { return ready(behind) })
	behind.diskStuck = true
	r.nodes[1].commit("[1,2,3,7,6]")
	r.run(200)
	six.start()
	r.await("node 6 to vote among five", func() bool {
		voters := six.core.Status().Voters
		return len(voters) == 5 && slices.Contains(voters, six.id)
	})
	if voters := six.core.Status().Voters; slices.Contains(voters, dead.id) {
		t.Errorf("the voters are %v", voters)
	}
}

// Both leavers are silent, and the one that is only restarting has been silent for longer.
func TestASuccessorTakesTheVoteOfTheNodeThatItWasNamedToReplace(t *testing.T) {
	r := newRegion(t, 1, withRunDir, withWitnessDir)
	leader, a, b, restarting, dead := r.settle()
	restarting.kill()
	r.run(200)
	dead.cutPower()
	dead.retired = true
	late := r.addNode()
	prompt := r.addNode()
	leader.commit(fmt.Sprintf("[%d,%d,%d,%d,%d]", leader.id, a.id, b.id, late.id, dead.id))
	leader.commit(fmt.Sprintf("[%d,%d,%d,%d,%d]", leader.id, a.id, b.id, late.id, prompt.id))
	prompt.start()
	r.await("the successor to vote among five", func() bool {
		voters := prompt.core.Status().Voters
		return len(voters) == 5 && slices.Contains(voters, prompt.id)
	})
	if voters := prompt.core.Status().Voters; slices.Contains(voters, dead.id) {
		t.Fatalf("node %d is dead, and the voters are %v", dead.id, voters)
	}
	restarting.start()
	r.await("the restart", func() bool { return ready(restarting) })
	a.kill()
	b.kill()
	prompt.commit("with two more nodes down")
}

// overlappingReplacements has node 6 succeed node 5, which drowned a minute ago. Node 4 is to
// vote until node 7 comes, in some weeks.
func overlappingReplacements(t *testing.T) (r *region, living, dead, six *member) {
	r = newRegion(t, 1, withWitnessDir)
	r.settle()
	living, dead = r.nodes[4], r.nodes[5]
	dead.cutPower()
	dead.retired = true
	six = r.addNode()
	r.addNode()
	r.nodes[1].commit("[1,2,3,4,6]")
	r.nodes[1].commit("[1,2,3,7,6]")
	r.run(60_000)
	return r, living, dead, six
}

func (n *member) awaitVoteOf(dead *member) {
	n.t.Helper()
	n.await("the successor to vote among five", func() bool {
		voters := n.core.Status().Voters
		return len(voters) == 5 && slices.Contains(voters, n.id)
	})
	if voters := n.core.Status().Voters; slices.Contains(voters, dead.id) {
		n.t.Fatalf("node %d is dead, and the voters are %v", dead.id, voters)
	}
}

func TestALeaverThatRestartsKeepsItsVoteAndSavesTheRegionFromTwoLostDisks(t *testing.T) {
	r, living, dead, six := overlappingReplacements(t)
	living.kill()
	six.start()
	six.awaitVoteOf(dead)
	living.start()
	r.run(5000)

	two := r.nodes[2]
	two.swapDisk(emptyDisk)
	six.swapDisk(emptyDisk)
	two.start()
	six.start()
	r.await("the region to recover", func() bool { return ready(r.nodes[1], two, r.nodes[3], six) })
}

func TestALeaverThatIsSlowToBootAfterABlackoutKeepsItsVote(t *testing.T) {
	t.Parallel()
	r, living, dead, six := overlappingReplacements(t)
	for _, n := range r.nodes[1:5] {
		n.cutPower()
	}
	for _, n := range []*member{r.nodes[1], r.nodes[2], r.nodes[3], six} {
		n.start()
	}
	r.run(5000)
	living.start()
	six.awaitVoteOf(dead)
}

// Node 7 succeeds node 4, which runs. The successor of node 5, which has drowned, is weeks away.
func TestTheSuccessorOfALivingNodeTakesTheVoteOfADeadOne(t *testing.T) {
	t.Parallel()
	for name, offMs := range map[string]int64{"at work": 0, "restarting": 5000} {
		t.Run(name, func(t *testing.T) {
			r, living, dead, six := overlappingReplacements(t)
			seven := r.nodes[7]
			if offMs > 0 {
				living.kill()
			}
			seven.start()
			if offMs > 0 {
				r.run(offMs)
				living.start()
			}
			seven.awaitVoteOf(dead)
			r.await("the others to hear of it", func() bool { return len(living.core.Status().Voters) == 5 })

			r.nodes[1].kill()
			r.nodes[2].kill()
			seven.commit("with two more nodes down")

			six.start()
			r.await("the late successor to take the vote that is left", func() bool {
				return slices.Equal(six.core.Status().Voters, []NodeID{1, 2, 3, 6, 7})
			})
		})
	}
}

// Both leavers are at work when the first successor catches up, as far as the leader knows.
func TestASuccessorTakesTheVoteOfAnotherLeaverThatHasOnlyJustDied(t *testing.T) {
	r := newRegion(t, 1, withWitnessDir)
	leader, a, b, living, dying := r.settle()
	late := r.addNode()
	prompt := r.addNode()
	leader.commit(fmt.Sprintf("[%d,%d,%d,%d,%d]", leader.id, a.id, b.id, living.id, late.id))
	leader.commit(fmt.Sprintf("[%d,%d,%d,%d,%d]", leader.id, a.id, b.id, prompt.id, late.id))
	dying.cutPower()
	dying.retired = true
	prompt.start()
	prompt.awaitVoteOf(dying)
}

// The leader still has a fresh answer from the successor's own leaver, and none from the other.
func TestALeaverThatHasOnlyJustDiedIsNotTakenForALivingOne(t *testing.T) {
	r := newRegion(t, 1, withWitnessDir)
	leader, a, b, restarting, dying := r.settle()
	late := r.addNode()
	prompt := r.addNode()
	leader.commit(fmt.Sprintf("[%d,%d,%d,%d,%d]", leader.id, a.id, b.id, late.id, dying.id))
	leader.commit(fmt.Sprintf("[%d,%d,%d,%d,%d]", leader.id, a.id, b.id, late.id, prompt.id))
	restarting.kill()
	r.run(5000)
	prompt.start()
	r.await("the successor to catch up", func() bool { return len(leader.core.workingAmong([]NodeID{prompt.id})) > 0 })
	dying.cutPower()
	dying.retired = true
	prompt.awaitVoteOf(dying)
}

// The successor is ready for a moment, and then away for a minute. The living leaver is restarting when it returns.
func TestALeaderWaitsAfreshForLeaversWhenASuccessorComesBack(t *testing.T) {
	t.Parallel()
	r, living, dead, _ := overlappingReplacements(t)
	if r.leader() == living {
		living.step(func(c *Core) { c.HandOver() })
		r.run(2000)
	}
	leader, seven := r.leader(), r.nodes[7]
	seven.start()
	r.await("the leader to begin choosing", func() bool { return leader.core.leading.choosingSince != 0 })
	seven.kill()
	r.run(60_000)
	living.kill()
	seven.start()
	r.run(5000)
	living.start()
	seven.awaitVoteOf(dead)
}

func TestTheFirstOfThreeSuccessorsTakesTheDeadLeaversVote(t *testing.T) {
	t.Parallel()
	for _, order := range [][]int{{6, 7, 8}, {6, 8, 7}, {7, 6, 8}, {7, 8, 6}, {8, 6, 7}, {8, 7, 6}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			r, _, dead, _ := overlappingReplacements(t)
			r.addNode()
			r.nodes[1].commit("[1,2,8,7,6]")
			for _, id := range order {
				r.nodes[id].start()
				r.nodes[id].awaitVoteOf(dead)
			}
			r.await("the wanted voters", func() bool {
				return slices.Equal(r.nodes[1].core.Status().Voters, []NodeID{1, 2, 6, 7, 8})
			})
		})
	}
}
