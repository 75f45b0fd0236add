package consensus

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

func (r *region) cutAllPower() {
	for _, n := range r.nodes[1:] {
		n.cutPower()
	}
	r.run(100)
	r.heal()
}

func startEach(nodes ...*member) {
	for _, n := range nodes {
		n.start()
	}
}

// excuse tells every node, and returns how many agreed.
func (r *region) excuse(silent *member) (agreed int) {
	for _, n := range r.nodes[1:] {
		n.step(func(c *Core) {
			if c.Excuse(silent.id) == nil {
				agreed++
			}
		})
	}
	return agreed
}

func TestFourThatGoOnWithoutTheFifthSurviveOneOldDisk(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		r := newRegion(t, seed, withRunDir)
		dead, holder, forgetful, c, d := r.settle()
		old := forgetful.image()
		r.isolate(c, d)
		dead.commit("paid")
		r.cutAllPower()
		forgetful.swapDisk(old)
		startEach(holder, forgetful, c, d)
		r.stalls(holder, forgetful, c, d)
		for _, n := range []*member{holder, forgetful, c, d} {
			if status := n.core.Status(); status.CanExcuse != dead.id || status.CanVouch {
				t.Fatalf("node %d does not ask for the dead node to be excused, and for that alone:\n%s", n.id, r)
			}
		}
		if r.excuse(holder) > 0 || r.excuse(dead) != 4 {
			t.Fatalf("the wrong node was excused:\n%s", r)
		}
		if c.commit("later"); !c.has("paid") {
			t.Fatalf("seed %d: a committed line was lost", seed)
		}
		if r.run(2000); c.core.peer(dead.id).excused {
			t.Fatal("the word outlasted the need")
		}
	}
}

func TestTwoOldDisksWaitForTheLastHolder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		r := newRegion(t, seed, withRunDir)
		holder, a, b, c, d := r.settle()
		oldA, oldB := a.image(), b.image()
		r.isolate(c, d)
		holder.commit("paid")
		r.cutAllPower()
		a.swapDisk(oldA)
		b.swapDisk(oldB)
		startEach(a, b, c, d)
		r.stalls(a, b, c, d)
		holder.start()
		if c.commit("later"); !c.has("paid") {
			t.Fatalf("seed %d: a committed line was lost", seed)
		}
	}
}

func TestTwoOldDisksDoNotOutvoteTheLastHolder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) { // It depends on who stands first.
		r := newRegion(t, seed, withRunDir)
		holder, a, b, c, d := r.settle()
		oldA, oldB := a.image(), b.image()
		r.isolate(c, d)
		holder.commit("paid")
		r.cutAllPower()
		a.swapDisk(oldA)
		b.swapDisk(oldB)
		startEach(a, b, c, d, holder)
		if c.commit("later"); !c.has("paid") {
			t.Fatalf("seed %d: a committed line was lost", seed)
		}
	}
}

func TestThreeNodesCannotExcuseTheOtherTwo(t *testing.T) {
	r := newRegion(t, 1)
	dead, alsoDead, a, b, c := r.settle()
	r.cutAllPower()
	startEach(a, b, c)
	r.run(3000)
	if r.excuse(dead)+r.excuse(alsoDead) > 0 {
		t.Fatal("a node was excused")
	}
	r.stalls(a, b, c)
}

// A copy of the books may take hours, so this one never arrives.
func TestARegionRestartsBeforeItsEmptiedFifthHasCaughtUp(t *testing.T) {
	r := newRegion(t, 1, withShortLog)
	leader, emptied, _, _, _ := r.settle()
	for i := range 100 {
		leader.commit(fmt.Sprint(i))
	}
	r.cutAllPower()
	emptied.swapDisk(emptyDisk)
	emptied.extraFetchMs = hourMs
	startEach(r.nodes[1:]...)
	leader.commit("later")
}

// The last holder knows that its disk is damaged, but the payment is before the damage.
func TestALostNodeThatIsTheLastHolderIsNotOutvoted(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		r := newRegion(t, seed, withWitnessDir)
		holder, a, b, c, d := r.settle()
		oldA, oldB := a.image(), b.image()
		r.isolate(c, d)
		holder.commit("paid")
		r.run(100)
		kept := holder.image()
		for range 3 {
			holder.step(func(c *Core) { c.writer.next.needed = true })
			r.run(20)
		}
		r.cutAllPower()
		holder.swapDisk(kept)
		a.swapDisk(oldA)
		b.swapDisk(oldB)
		for _, n := range []*member{a, b, c, d} {
			r.check(n.fs.RemoveAll("/second"))
		}
		if startEach(r.nodes[1:]...); holder.core.self.trust != Lost {
			t.Fatalf("the story has gone astray:\n%s", r)
		}
		if c.commit("later"); !c.has("paid") {
			t.Fatalf("seed %d: a committed line was lost", seed)
		}
	}
}

// The deposed leader last heard the fifth as lost. It has since caught up and helped
// to commit, and is now the only one that remembers.
func TestWhatTheFifthSaidBeforeAnEntryWasMadeDoesNotCountForIt(t *testing.T) {
	r := newRegion(t, 2)
	deposed, a, b, c, fifth := r.settle()
	r.tamper = func(_ NodeID, m *Message) bool { return m.To != fifth.id || m.raft.GetType() != pb.MsgApp }
	fifth.swapDisk(emptyDisk)
	fifth.start()
	r.run(100)
	old := []image{a.image(), b.image(), c.image()}
	r.isolate(deposed)
	deposed.pausedUntil = r.now + 10_000
	r.tamper = nil
	fifth.commit("paid")

	r.run(deposed.pausedUntil - r.now - 10)
	r.heal()
	r.isolate(fifth)
	for i, n := range []*member{a, b, c} {
		n.swapDisk(old[i])
		n.start()
	}
	r.stalls(deposed, a, b, c)
	r.heal()
	if a.commit("later"); !a.has("paid") {
		t.Fatal("a committed line was lost")
	}
}

// Replay one with -run AnyNumberOfOldDisks -first SEED -seeds 1.
func TestAnyNumberOfOldDisksLoseNothingThatOneNodeKeeps(t *testing.T) {
	t.Parallel()
	for seed := range eachSeed {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newStorm(t, seed)
			s.found()
			for range 6 {
				s.backUp()
				s.isolate(s.any(), s.any())
				paused := s.any()
				paused.pausedUntil = s.now + pick[int64](s.region, 0, 1500)
				s.trade(s.about(1500))
				var keeper *member
				s.within(3000, func() bool { keeper = s.bestLog(); return keeper != nil })
				s.rollBackAllBut(keeper)
				s.isolate(s.any())
				s.trade(s.about(2000))
				s.heal()
				s.trade(s.about(1000))
			}
			s.clearUp()
		})
	}
}

// bestLog returns a node whose disk has all that any node's memory has, if there is one.
func (s *storm) bestLog() *member {
	for _, i := range s.rand.Perm(5) {
		n := s.nodes[1+i]
		last, _ := n.store.log.LastIndex()
		term, _ := n.store.log.Term(last)
		better := func(other *member) bool {
			return other.core.leading != nil && other.core.term > term || other.core.commit > last ||
				other.core.leading != nil && other.core.term == term && other.core.last > last ||
				other.core.writer.busy || other.core.applying.at.Term > term || other.hasLaterTerm(term)
		}
		if !s.damaged[n] && !slices.ContainsFunc(s.nodes[1:], better) {
			return n
		}
	}
	return nil
}

func (n *member) hasLaterTerm(than uint64) bool {
	last, _ := n.store.log.LastIndex()
	term, _ := n.store.log.Term(last)
	return term > than
}

// rollBackAllBut is a blackout of most of the others, who lose their witnesses too.
func (s *storm) rollBackAllBut(keeper *member) {
	s.heal()
	for _, n := range s.nodes[1:] {
		if keeper == nil || n == keeper || s.rand.IntN(5) == 0 {
			continue
		}
		n.cutPower()
		s.check(n.fs.RemoveAll("/second"))
		n.swapDisk(pick(s.region, s.images[n][1:]...))
		s.damaged[n] = true
		n.start()
	}
}

// With no witness, a last record that has been corrupted looks like one that the power cut tore.
func TestRotInTheLastRecordsOfTwoLogsLosesNoPayment(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) { // It depends on who stands first.
		r := newRegion(t, seed)
		holder, a, b, c, d := r.settle()
		r.isolate(c, d)
		holder.commit("this one rots")
		r.cutAllPower()
		for _, n := range []*member{a, b} {
			disk := n.image()
			for name, data := range disk.files {
				disk.files[name] = bytes.ReplaceAll(data, []byte("rots"), []byte("rats"))
			}
			n.swapDisk(disk)
		}
		startEach(a, b, c, d, holder)
		if a.core.self.trust != Suspect || b.core.self.trust != Suspect {
			t.Fatalf("the story has gone astray:\n%s", r)
		}
		if c.commit("later"); !c.has("this one rots") {
			t.Fatalf("seed %d: a committed line was lost", seed)
		}
	}
}

// Two nodes take the word, and are at once cut off. The fifth is repaired, and trade goes on without them.
func TestAnExcuseDoesNotCoverDisksThatGoBackAfterIt(t *testing.T) {
	r := newRegion(t, 1, withRunDir)
	repaired, a, b, c, d := r.settle()
	oldA, oldB := a.image(), b.image()
	repaired.kill()
	c.cutPower()
	d.cutPower()
	startEach(c, d)
	r.run(5000)
	if r.excuse(repaired) != 4 {
		t.Fatalf("the story has gone astray:\n%s", r)
	}
	r.isolate(c, d)
	repaired.start()
	repaired.commit("paid")

	for _, n := range []*member{repaired, a, b} {
		n.cutPower()
	}
	a.swapDisk(oldA)
	b.swapDisk(oldB)
	r.run(100)
	r.heal()
	r.tamper = func(from NodeID, m *Message) bool { return m.raft.GetType() != pb.MsgPreVote || from == c.id }
	startEach(a, b)
	r.stalls(a, b, c, d)
	r.tamper = nil
	repaired.start()
	if c.commit("later"); !c.has("paid") {
		t.Fatal("a committed line was lost")
	}
}

func asksForAVouch(nodes ...*member) bool {
	return slices.ContainsFunc(nodes, func(n *member) bool { return n.core != nil && n.core.Status().CanVouch })
}

func TestNobodyAsksForAVouchOnceTheFifthIsBackOrExcused(t *testing.T) {
	for name, end := range map[string]func(fifth *member){
		"it is back":    (*member).start,
		"it is excused": func(fifth *member) { fifth.excuse(fifth) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRegion(t, 1)
			fifth, a, b, c, d := r.settle()
			r.cutAllPower()
			startEach(a, b, c, d)
			r.stalls(a, b, c, d)
			end(fifth)
			r.await("the four to be ready", func() bool { return ready(a, b, c, d) || asksForAVouch(r.nodes[1:]...) })
			if !ready(a, b, c, d) {
				t.Fatalf("a vouch is asked for:\n%s", r)
			}
		})
	}
}

func TestFourGoOnWithoutTheFifthThoughOneOfTheirLedgersHasRotted(t *testing.T) {
	r := newRegion(t, 1, withShortLog)
	dead, corrupted, b, c, d := r.settle()
	dead.commitPayments(90)
	r.run(500)
	r.cutAllPower()
	corrupted.loseMachine()
	startEach(corrupted, b, c, d)
	r.stalls(corrupted, b, c, d)
	if asksForAVouch(b, c, d) || r.excuse(dead) == 0 {
		t.Fatalf("a vouch is asked for, or the excuse is refused:\n%s", r)
	}
	if corrupted.commit("later"); !corrupted.has("payment 89") {
		t.Fatal("a committed line was lost")
	}
}
