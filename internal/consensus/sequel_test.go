package consensus

import (
	"fmt"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/knownbug"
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
	r := newRegion(t, 1, withMarkDir, withDeepPipeline)
	leader, a, b, c, d := r.settle()
	leader.commitPayments(30)
	r.run(500)
	r.isolate(c, d)
	leader.writeUncommitted("the first", "the second", "the third")
	r.cutAllPower()
	r.heal()
	leader.rotEntry("the first")
	a.rotEntry("the first")
	b.rotEntry("the second")
	startEach(r.nodes[1:]...)
	r.wantAllToRecover("the third")
}

// afterRotInTheLastWrites is a seed's story of up to four logs that rot at once, three times over.
func afterRotInTheLastWrites(t *testing.T, seed uint64) {
	s := &storm{region: newRegion(t, seed, randomSettings, withMarkDir)}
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
					n.rotIfHeld(fmt.Sprint("line ", s.lines-s.rand.IntN(pick(s.region, 5, 40, 100))))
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
		afterRotInTheLastWrites(t, seed)
	}
}

func TestFiveLogsWithGapsAmongTheirUncommittedEntriesMendEachOther(t *testing.T) {
	if knownbug.StillFails(t, "rot-at-the-end-of-all-five-logs-stops-the-region", `with all five up the region is stopped`) {
		return
	}
	r := newRegion(t, 1, withMarkDir, withDeepPipeline)
	leader, a, b, c, d := r.settle()
	leader.commitPayments(30)
	r.run(500)
	leader.writeUncommitted("the first", "the second", "the third")
	r.cutAllPower()
	for _, n := range []*member{leader, a, b} {
		n.rotEntry("the first")
	}
	c.rotEntry("the second")
	d.rotEntry("the second")
	startEach(r.nodes[1:]...)
	r.wantAllToRecover("the third")
}

func TestNodesThatFollowedADeposedLeaderTakeTheLastEntriesOfThreeRottenLogs(t *testing.T) {
	if knownbug.StillFails(t, "rot-at-the-end-of-all-five-logs-stops-the-region", `with all five up the region is stopped`) {
		return
	}
	r := newRegion(t, 1, withMarkDir, withDeepPipeline)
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
	a.rotEntry("the first")
	b.rotEntry("the first")
	c.rotEntry("the second")
	startEach(r.nodes[1:]...)
	r.wantAllToRecover("the third")
}

// A leader's heartbeat may commit only what the node has seen to be that leader's own.
func TestEntriesFromNoLeaderAreNotTakenToMatchTheLeaders(t *testing.T) {
	r := newRegion(t, 1, withMarkDir)
	leader, n, _, _, _ := r.settle()
	r.isolate(n)
	r.await("it to give its leader up", func() bool { return n.core.leader == 0 })
	end, _ := n.core.extendableEnd()
	matched := n.core.election.matched
	entry := &pb.Entry{Index: new(end.Index + 1), Term: new(leader.core.term)}
	n.step(func(c *Core) { c.takeSequel(&Message{end: end, entries: []*pb.Entry{entry}}) })
	if c := n.core; c.last != end.Index+1 || c.election.matched != matched || c.commit > end.Index {
		t.Errorf("after entry %d it holds %d, has matched %d and committed %d", end.Index, c.last, c.election.matched, c.commit)
	}
}
