package consensus

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/consensus/flow"
)

// The times here are the fake clock's: they count ticks and round trips.
func TestProposalsResumeSoonAfterTheLeaderFails(t *testing.T) {
	t.Parallel()
	oneWay := func(outwards bool) func(*member) {
		return func(leader *member) {
			for _, n := range leader.nodes[1:] {
				leader.cut[[2]NodeID{leader.id, n.id}], leader.cut[[2]NodeID{n.id, leader.id}] = outwards, !outwards
			}
		}
	}
	for name, story := range map[string]struct {
		fail     func(leader *member)
		withinMs int64
	}{
		"killed":       {(*member).kill, 250},
		"paused":       {func(n *member) { n.pausedUntil = n.now + 5000 }, 850},
		"deaf":         {oneWay(false), 950},
		"mute":         {oneWay(true), 850},
		"handing over": {func(n *member) { n.step(func(c *Core) { c.HandOver() }) }, 30},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var gaps []int64
			for seed := range uint64(200) {
				r := newRegion(t, seed)
				leader, _, n, _, _ := r.settle()
				for range r.about(200) {
					n.offer("load", Urgent)
					r.run(1)
				}
				story.fail(leader)
				began, o := r.now, n.offer("paid", Urgent)
				if !r.within(story.withinMs, o.ok) {
					t.Fatalf("seed %d: no answer:\n%s", seed, r)
				}
				gaps = append(gaps, r.now-began)
			}
			slices.Sort(gaps)
			t.Logf("gap: median %d ms, p90 %d ms, longest %d ms", gaps[len(gaps)/2], gaps[len(gaps)*9/10], gaps[len(gaps)-1])
		})
	}
}

func TestSlowDisksAndBrokenConnectionsCauseNoElection(t *testing.T) {
	r := newRegion(t, 1, func(r *region) { r.diskMs = 600 })
	leader, a, _, _, _ := r.settle()
	term := leader.core.term
	for i := range 20 {
		a.commit(fmt.Sprint(i))
		r.nodes[1+i%5].step(func(c *Core) { c.Disconnected(leader.id) })
	}
	if leader.core.term != term {
		t.Fatalf("the term went from %d to %d", term, leader.core.term)
	}
}

func TestALeaderWithAStuckDiskHandsOver(t *testing.T) {
	r := newRegion(t, 2)
	leader, a, _, _, _ := r.settle()
	leader.diskStuck = true
	a.commit("without the leader's disk")
	r.await("another leader", func() bool { return ready(a) && a.core.leader != leader.id })
}

func TestBusyMeansThatNothingHappened(t *testing.T) {
	r := newRegion(t, 3, func(r *region) { r.tuning.QueueBytes = 1000 })
	_, n, _, _, _ := r.settle()
	r.isolate(n)
	sent, overflowing := n.offer("sent", Urgent), n.offer(string(make([]byte, 900)), Urgent)
	r.await("the leader to be missed", func() bool { return n.core.leader == 0 })
	unsent, read := n.offer("unsent", Urgent), n.read()
	r.await("answers", func() bool { return sent.done && unsent.done && read.done })
	if !errors.Is(sent.err, ErrUnknown) || unsent.err != ErrBusy || overflowing.err != ErrBusy || read.err != ErrBusy {
		t.Fatalf("sent: %v; unsent: %v; overflowing: %v; read: %v", sent.err, unsent.err, overflowing.err, read.err)
	}
	r.heal()
	if n.commit("later"); len(r.history) != 1 {
		t.Fatalf("applied %q", r.history)
	}
}

func TestAProposalThatIsAppliedTwiceWasAnsweredAsResent(t *testing.T) {
	r := newRegion(t, 3)
	leader, n, _, _, _ := r.settle()
	prompt := n.offer("prompt", Urgent)
	r.await("an answer", prompt.ok)

	// The node does not hear that its proposal is committed, and sends it again.
	r.cut[[2]NodeID{leader.id, n.id}] = true
	unheard := n.offer("unheard", Urgent)
	r.await("the leader to be missed", func() bool { return n.core.leader == 0 })
	leader.kill()
	r.heal()
	r.await("a second copy", func() bool { return slices.Equal(r.history, []string{"prompt", "unheard", "unheard"}) })
	r.await("an answer", unheard.ok)
	if prompt.resent || !unheard.resent {
		t.Fatalf("sent once: %+v; applied twice: %+v", prompt, unheard)
	}
}

func TestAnUrgentProposalOvertakesAllButAWindowOfBulk(t *testing.T) {
	r := newRegion(t, 4, func(r *region) { r.applyMs = 10 })
	_, a, b, dead, _ := r.settle()
	dead.cutPower()
	var last *outcome
	for range 100 {
		last = a.offer("bulk", Bulk)
	}
	r.await("the flood to begin", func() bool { return len(b.diary.lines()) > 10 })
	before := len(b.diary.lines())
	b.commit("urgent")
	if waitedFor := slices.Index(r.history, "urgent") - before; waitedFor > 2 {
		t.Fatalf("it waited for %d bulk proposals", waitedFor)
	}
	r.await("the flood to end", last.ok)
}

func TestTwoWrongClocksDoNotMoveAnEntrysTime(t *testing.T) {
	r := newRegion(t, 5)
	leader, a, _, _, _ := r.settle()
	leader.skew, a.skew = 1e9, 2e9
	r.run(200)
	a.commit("paid")
	if off := r.times[0] - r.now; off > 0 || off < -50 {
		t.Fatalf("the entry's time is %d ms off", off)
	}
}

func TestTheLogIsKeptUntilTheMachineIsDurable(t *testing.T) {
	r := newRegion(t, 6, withShortLog, withRunDir, func(r *region) { r.tuning.FlushBytes = 1 << 30 })
	leader, n, _, _, _ := r.settle()
	for i := range 100 {
		n.commit(fmt.Sprint(i))
	}
	n.kill()
	if n.start(); n.core.self.trust != Clean {
		t.Fatal(n.store.reason)
	}
	before := leader.core.Status().LogBytes
	leader.diary.Flush()
	for range 3 {
		leader.commit("more")
	}
	if after := leader.core.Status().LogBytes; after > before/2 {
		t.Fatalf("the log went from %d to %d bytes", before, after)
	}
}

func TestADeadNodeIsReplacedWhileAnotherComesBackOld(t *testing.T) {
	r := newRegion(t, 7, withShortLog)
	dead, a, b, c, forgetful := r.settle()
	old := forgetful.image()
	for i := range 100 {
		a.commit(fmt.Sprint(i))
	}
	dead.cutPower()
	newcomer := r.addNode()
	wanted := []NodeID{a.id, b.id, c.id, forgetful.id, newcomer.id}
	a.commit(fmt.Sprintf("[%d,%d,%d,%d,%d]", a.id, b.id, c.id, forgetful.id, newcomer.id))
	r.run(5000)
	if s := a.core.Status(); !slices.Contains(s.Voters, dead.id) || !slices.Equal(s.Learners, []NodeID{newcomer.id}) {
		t.Fatalf("before the newcomer has started: %+v", s)
	}
	forgetful.swapDisk(old)
	forgetful.start()
	newcomer.start()
	slices.Sort(wanted)
	r.await("the change", func() bool { return ready(forgetful) && slices.Equal(newcomer.core.Status().Voters, wanted) })
	a.kill()
	b.kill()
	if newcomer.commit("with the newcomer's vote"); !newcomer.has("0") {
		t.Fatal("the newcomer lacks the start of the history")
	}
}

func TestALeaderCanReplaceItself(t *testing.T) {
	r := newRegion(t, 8)
	leader, a, b, c, d := r.settle()
	newcomer := r.addNode()
	newcomer.start()
	leader.commit(fmt.Sprintf("[%d,%d,%d,%d,%d]", a.id, b.id, c.id, d.id, newcomer.id))
	r.await("the change", func() bool { return !slices.Contains(a.core.Status().Voters, leader.id) })
	leader.kill()
	newcomer.commit("later")
}

func TestASlowLogIsNotFilledWithRepeats(t *testing.T) {
	r := newRegion(t, 9)
	_, n, _, _, _ := r.settle()
	r.diskMs = 1500
	n.commit("once")
	if r.run(10_000); len(r.history) != 1 {
		t.Fatalf("applied %q", r.history)
	}
}

// By its own stale count the node has three clean voters with it, one of whom
// has left, or else too few even if it were vouched for.
func TestANodeThatMissedAReplacementStillOffersToBeVouchedFor(t *testing.T) {
	for _, tooFew := range []bool{false, true} {
		r := newRegion(t, 10)
		leader, a, n, b, replaced := r.settle()
		n.kill()
		newcomer := r.addNode()
		newcomer.start()
		leader.commit(fmt.Sprintf("[%d,%d,%d,%d,%d]", leader.id, a.id, n.id, b.id, newcomer.id))
		r.await("the change", func() bool { return !slices.Contains(a.core.Status().Voters, replaced.id) })
		r.run(500)
		if b.kill(); tooFew {
			a.kill()
			replaced.kill()
		} else {
			newcomer.kill()
		}
		r.run(2000)

		n.start()
		r.await("the status to offer it", func() bool { return n.core.Status().CanVouch })
		r.check(n.vouch())
		n.commit("later")
	}
}

func TestANodeThatIsFarBehindSaysBusyAtOnce(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 11, withRunDir)
	leader, n, _, _, _ := r.settle()
	n.kill()
	for i := range 2 * flow.MaxLagEntries {
		leader.commit(fmt.Sprint(i))
	}
	n.start()
	r.await("it to hear the leader", func() bool { return n.core.leader != 0 })
	if o := n.offer("too soon", Urgent); o.err != ErrBusy || n.core.Status().Ready {
		t.Fatalf("it answered %+v, with the status %+v", o, n.core.Status())
	}
	n.commit("later")
}

func TestALeaderThatCannotReadItsLogStopsWithoutSendingIt(t *testing.T) {
	r := newRegion(t, 12, func(r *region) { r.disk.KeepBytes = 1 << 10; r.tuning.FlushBytes = 1 << 30 })
	leader, n, _, _, _ := r.settle()
	r.isolate(n)
	for i := range 50 {
		leader.commit(fmt.Sprint(i))
	}
	r.check(leader.fs.RemoveAll("/data/log"))

	c, term := leader.core, leader.core.term
	c.raft.ReportUnreachable(n.id)
	probe := leader.reply(n.id, Clean, &pb.Message{Type: pb.MsgHeartbeatResp.Enum(), Term: &term})
	r.check(c.Receive(n.id, probe.Append(nil)))
	if effects, err := c.Effects(); err == nil || len(effects.Messages) > 0 {
		t.Fatalf("it went on with %d messages and the error %v", len(effects.Messages), err)
	}
}

// Its log is as good as any, so it can win; but it has seconds of applying to do.
func TestANodeThatIsFarBehindDoesNotKeepTheLead(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 13, withRunDir)
	leader, n, a, _, _ := r.settle()
	r.tuning.BatchBytes = 20
	n.kill()
	n.start()
	n.extraApplyMs = 200
	for i := range 2 * flow.MaxLagEntries {
		leader.commit(fmt.Sprint(i))
	}
	leader.kill()
	if o := a.offer("after the kill", Urgent); !r.within(250, o.ok) || a.core.leader == n.id {
		t.Fatalf("it did not stand back:\n%s", r)
	}
	r.nodes[a.core.leader].step(func(c *Core) { c.raft.TransferLeader(n.id) })
	r.await("it to lead", func() bool { return n.core.leading != nil })
	if !r.within(500, func() bool { return n.core.leading == nil }) {
		t.Fatalf("it did not hand over:\n%s", r)
	}
}

// Three of the new voters survive, but only two of the old.
func TestAFinishedReplacementIsNotUndoneByABlackout(t *testing.T) {
	r := newRegion(t, 14, withWitnessDir)
	leader, a, b, c, replaced := r.settle()
	newcomer := r.addNode()
	newcomer.start()
	leader.commit(fmt.Sprintf("[%d,%d,%d,%d,%d]", leader.id, a.id, b.id, c.id, newcomer.id))
	r.await("the change", func() bool { return !slices.Contains(a.core.Status().Voters, replaced.id) })
	for _, n := range r.nodes[1:] {
		n.cutPower()
	}
	r.run(100) // Messages still on their way would tell them.
	for _, n := range []*member{leader, a, newcomer} {
		n.start()
	}
	a.commit("later")
}

func TestANewcomerWithNoLeaderOffersToBeVouchedFor(t *testing.T) {
	r := newRegion(t, 13)
	leader, a, b, c, replaced := r.settle()
	replaced.kill() // So it will not know to greet the newcomer.
	newcomer := r.addNode()
	newcomer.start()
	leader.commit(fmt.Sprintf("[%d,%d,%d,%d,%d]", leader.id, a.id, b.id, c.id, newcomer.id))
	r.await("the newcomer to learn", func() bool { return newcomer.core.self.trust == Clean })
	for _, n := range []*member{leader, a, b, c} {
		n.kill()
	}
	r.run(200) // Its disk learns that it is clean.
	newcomer.kill()
	for _, n := range []*member{a, b, replaced, newcomer} {
		n.start()
	}
	r.run(1000)
	if status := newcomer.core.Status(); !slices.Contains(status.Learners, newcomer.id) {
		t.Fatalf("the newcomer is no learner: %+v", status)
	}
	r.await("the status to offer it", func() bool { return newcomer.core.Status().CanVouch })
}

func TestANodeThatIsBehindItsLearnerOffersToBeVouchedFor(t *testing.T) {
	r := newRegion(t, 14)
	leader, a, n, b, replaced := r.settle()
	newcomer := r.addNode()
	leader.commit(fmt.Sprintf("[%d,%d,%d,%d,%d]", leader.id, a.id, n.id, b.id, newcomer.id))
	r.await("a learner", func() bool { return len(n.core.Status().Learners) > 0 })
	n.commit("which makes that durable")
	n.kill()
	newcomer.start()
	r.await("the change", func() bool { return !slices.Contains(a.core.Status().Voters, replaced.id) })
	for _, down := range []*member{leader, a, b, replaced} {
		down.kill()
	}
	n.start()
	r.await("the status to offer it", func() bool { return n.core.Status().CanVouch })
}

func TestAProposalThatTheNetworkRepeatsIsLoggedOnce(t *testing.T) {
	r := newRegion(t, 11)
	leader, follower, _, _, _ := r.settle()
	var forward []byte
	r.tamper = func(_ NodeID, m *Message) bool {
		if m.kind == forwardMessage {
			forward = m.Append(nil)
		}
		return true
	}
	follower.commit("once")
	r.run(100)
	leader.step(func(c *Core) { r.check(c.Receive(follower.id, forward)) })
	r.run(1000)
	if len(r.history) != 1 {
		t.Errorf("applied %q", r.history)
	}
}
