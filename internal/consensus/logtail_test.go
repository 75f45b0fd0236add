package consensus

import (
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/lab/knownbug"
)

// writeUncommitted has every node in the leader's reach write each line by itself, while the leader hears of none of them.
func (n *member) writeUncommitted(lines ...string) {
	n.tamper = func(_ NodeID, m *Message) bool { return m.raft.GetType() != pb.MsgAppResp }
	for _, line := range lines {
		n.offer(line, Urgent)
		n.run(30)
	}
	n.tamper = nil
}

func withDeepPipeline(r *region) { r.tuning.Pipeline = 8 }

func TestANodeThatIsBehindThreeRottenLogsTakesTheirLastEntries(t *testing.T) {
	r := newRegion(t, 1, withWitnessDir, withDeepPipeline)
	leader, a, b, c, d := r.settle()
	leader.commitPayments(30)
	r.run(500)
	r.isolate(c, d)
	leader.writeUncommitted("the first", "the second", "the third")
	r.cutAllPower()
	r.heal()
	leader.corruptEntry("the first")
	a.corruptEntry("the first")
	b.corruptEntry("the second")
	startEach(r.nodes[1:]...)
	r.wantAllToRecover("the third")
}

// afterCorruptionInTheLastWrites is a seed's story of up to four logs that are corrupted at once, three times over.
func afterCorruptionInTheLastWrites(t *testing.T, seed uint64) {
	s := &storm{region: newRegion(t, seed, randomSettings, withWitnessDir)}
	s.loss = 0
	s.stray = 0
	s.settle()
	for range 3 {
		s.trade(s.about(500))
		spared := s.any()
		for _, n := range s.nodes[1:] {
			n.cutPower()
			if n != spared {
				for range s.rand.IntN(3) {
					n.corruptIfHeld(fmt.Sprint("line ", s.lines-s.rand.IntN(pick(s.region, 5, 40, 100))))
				}
			}
			n.start()
		}
		s.await("all to be ready", func() bool { return ready(s.nodes[1:]...) })
	}
}

func TestARegionRecoversInTheSeedsWhoseSoundLogsWereBehind(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{211, 602, 842, 1310} {
		afterCorruptionInTheLastWrites(t, seed)
	}
}

func TestFiveLogsWithGapsAmongTheirUncommittedEntriesMendEachOther(t *testing.T) {
	r := newRegion(t, 1, withWitnessDir, withDeepPipeline)
	leader, a, b, c, d := r.settle()
	leader.commitPayments(30)
	r.run(500)
	leader.writeUncommitted("the first", "the second", "the third")
	r.cutAllPower()
	for _, n := range []*member{leader, a, b} {
		n.corruptEntry("the first")
	}
	c.corruptEntry("the second")
	d.corruptEntry("the second")
	startEach(r.nodes[1:]...)
	r.wantAllToRecover("the third")
}

func TestNodesThatFollowedADeposedLeaderTakeTheLastEntriesOfThreeRottenLogs(t *testing.T) {
	r := newRegion(t, 1, withWitnessDir, withDeepPipeline)
	old, a, b, c, d := r.settle()
	old.commitPayments(30)
	r.run(500)
	r.isolate(old, d)
	old.offer("never committed", Urgent)
	a.commit("in its place")
	leader := r.leader()
	r.run(500)
	leader.writeUncommitted("the first", "the second", "the third")
	r.cutAllPower()
	r.heal()
	a.corruptEntry("the first")
	b.corruptEntry("the first")
	c.corruptEntry("the second")
	startEach(r.nodes[1:]...)
	r.wantAllToRecover("the third")
}

// A leader's heartbeat may commit only what the node has seen to be that leader's own.
func TestEntriesFromNoLeaderAreNotTakenToMatchTheLeaders(t *testing.T) {
	r := newRegion(t, 1, withWitnessDir)
	leader, n, _, _, _ := r.settle()
	r.isolate(n)
	r.await("it to give its leader up", func() bool { return n.core.leader == 0 })
	end, _ := n.core.extendableEnd()
	matched := n.core.election.matched
	entry := &pb.Entry{Index: new(end.Index + 1), Term: new(leader.core.term)}
	n.step(func(c *Core) { c.takeTail(&Message{end: end, entries: []*pb.Entry{entry}}) })
	if c := n.core; c.last != end.Index+1 || c.election.matched != matched || c.commit > end.Index {
		t.Errorf("after entry %d it holds %d, has matched %d and committed %d", end.Index, c.last, c.election.matched, c.commit)
	}
}

// replaceFounder sees a replacement through to its end.
func (n *member) replaceFounder(leaver *member) (newcomer *member) {
	newcomer = n.addNode()
	newcomer.start()
	kept := without([]NodeID{1, 2, 3, 4, 5}, []NodeID{leaver.id})
	n.commit(fmt.Sprintf("[%d,%d,%d,%d,%d]", kept[0], kept[1], kept[2], kept[3], newcomer.id))
	n.await("the replacement", func() bool { return !n.core.isMember(leaver.id) })
	n.run(500)
	return newcomer
}

func TestNodesThatMissedAReplacementElectNobodyWithItsRottenLeaver(t *testing.T) {
	r := newRegion(t, 1, withWitnessDir)
	leader, _, a, b, leaver := r.settle()
	leader.commitPayments(30)
	r.run(500)
	a.cutPower()
	b.cutPower()
	leader.replaceFounder(leaver)
	leaver.cutPower()
	leaver.corruptEntry("payment 29")
	r.isolate(a, b, leaver)
	startEach(a, b, leaver)
	leader.commit("paid")
	r.stalls(a, b)
	r.heal()
	if a.commit("later"); !a.has("paid") {
		t.Error("a committed line was lost")
	}
}

func TestANodeThatMissedAReplacementDoesNotUndoAPaymentWithARottenLog(t *testing.T) {
	r := newRegion(t, 1, withWitnessDir)
	leader, d, corrupted, a, leaver := r.settle()
	leaver.cutPower()
	leader.commitPayments(30)
	r.run(500)
	a.cutPower()
	newcomer := leader.replaceFounder(leaver)
	corrupted.cutPower()
	leader.commit("paid")
	r.cutAllPower()
	corrupted.corruptEntry("payment 29")
	startEach(a, leaver, corrupted)
	r.stalls(a, leaver, corrupted)
	startEach(d, leader, newcomer)
	if a.commit("later"); !a.has("paid") {
		t.Error("a committed line was lost")
	}
}

func TestANodeThatIsBehindThreeRottenLogsTakesTheStepOfAReplacementInThem(t *testing.T) {
	r := newRegion(t, 1, withWitnessDir, withDeepPipeline)
	leader, a, b, c, d := r.settle()
	leader.commitPayments(30)
	r.run(500)
	r.isolate(c, d)
	leader.writeUncommitted("the first")
	leader.step(func(c *Core) { c.change(&pb.ConfChangeV2{Changes: changes(pb.ConfChangeRemoveNode, 6)}) })
	leader.writeUncommitted("the second", "the third")
	r.cutAllPower()
	r.heal()
	leader.corruptEntry("the first")
	a.corruptEntry("the first")
	b.corruptEntry("the second")
	startEach(r.nodes[1:]...)
	r.wantAllToRecover("the third")
}

// The second step shows that the first was committed, but the three can apply neither, and a tail says nothing of commits.
func TestANodeThatIsBehindThreeRottenLogsTakesTwoStepsOfAReplacementInThem(t *testing.T) {
	if knownbug.StillFails(t, "rot-at-the-end-of-all-five-logs-stops-the-region", `with all five up the region is stopped`) {
		return
	}
	r := newRegion(t, 1, withWitnessDir, withDeepPipeline)
	leader, a, b, c, d := r.settle()
	leader.commitPayments(30)
	r.run(500)
	r.isolate(c, d)
	leader.writeUncommitted("the first", "the second", "the third")
	for range 2 {
		leader.step(func(c *Core) { c.change(&pb.ConfChangeV2{Changes: changes(pb.ConfChangeRemoveNode, 6)}) })
		r.run(500)
	}
	r.cutAllPower()
	r.heal()
	leader.corruptEntry("the first")
	a.corruptEntry("the first")
	b.corruptEntry("the second")
	startEach(r.nodes[1:]...)
	r.wantAllToRecover("the third")
}

func TestFiveLogsWhoseGapsNoOnePeerCanCloseMendEachOther(t *testing.T) {
	if knownbug.StillFails(t, "rot-at-the-end-of-all-five-logs-stops-the-region", `with all five up the region is stopped`) {
		return
	}
	r := newRegion(t, 1, withWitnessDir, withDeepPipeline)
	leader, _, _, _, _ := r.settle()
	leader.commitPayments(30)
	r.run(500)
	lines := []string{"the first", "the second", "the third"}
	leader.writeUncommitted(append(lines, "the fourth")...)
	r.cutAllPower()
	for i, n := range r.nodes[1:] {
		n.corruptEntry(lines[i%3])
		n.corruptEntry(lines[(i+1)%3])
	}
	startEach(r.nodes[1:]...)
	r.wantAllToRecover("the fourth")
}

// Logs are corrupted while nodes are replaced, and those that missed it meet those that are corrupt. The region
// may then stop, but it must never apply two histories, or have two leaders in a term.
func TestAgreementSurvivesRotDuringReplacements(t *testing.T) {
	t.Parallel()
	for seed := range eachSeed {
		if (seed-*firstSeed)%4 != 0 {
			continue // These stories are long.
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &storm{
				region: newRegion(t, seed, randomSettings, withWitnessDir), wanted: []NodeID{1, 2, 3, 4, 5},
				images: map[*member][]image{}, damaged: map[*member]bool{},
			}
			s.found()
			s.replaceAmidCorruption()
			s.replaceAmidCorruption()
		})
	}
}

// replaceAmidCorruption has two nodes miss some or all of a replacement. Others' logs are then corrupted, most often
// about where those two left off, and the two are cut off with some of the rest.
func (s *storm) replaceAmidCorruption() {
	var nodes []*member
	for _, id := range s.wanted {
		nodes = append(nodes, s.nodes[id])
	}
	s.rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	s.trade(s.about(500))
	s.isolate(nodes[:2]...)
	missed := s.lines
	leaver := s.replace()
	for end := s.now + pick(s.region, s.about(1500), 6000, 6000); s.now < end && s.leader().core.isMember(leaver.id); {
		s.leader().offer(s.amendment(), Urgent)
		s.trade(200)
	}
	s.trade(s.about(200))
	pick(s.region, s.blackOut, func() {})()
	for _, n := range nodes[2 : 3+s.rand.IntN(3)] {
		n.cutPower()
		for range 1 + s.rand.IntN(3) {
			n.corruptIfHeld(fmt.Sprint("line ", pick(s.region, missed, missed, s.lines)-s.rand.IntN(pick(s.region, 3, 10))))
		}
		n.start()
	}
	s.heal()
	s.isolate(slices.Concat(nodes[:3], []*member{pick(s.region, leaver, nodes[0], nodes[0], s.any())})...)
	s.trade(s.about(5000))
	s.heal()
	s.trade(s.about(2000))
}
