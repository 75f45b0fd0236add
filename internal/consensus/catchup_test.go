package consensus

import (
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/consensus/flow"
	"kestrelsound.coop/islandline/internal/consensus/raftlog"
)

func TestReadsDoNotMultiplyWhatAReturningNodeIsSent(t *testing.T) {
	t.Parallel()
	const missed = 200
	r := newRegion(t, 1, withRunDir)
	leader, away, _, _, _ := r.settle()
	away.kill()
	for i := range missed {
		leader.commit(fmt.Sprint(i))
	}
	// The disk is slow, so that many heartbeats are answered before the first append.
	r.diskMs = 60
	sent := 0
	r.tamper = func(_ NodeID, m *Message) bool {
		if m.To == away.id && m.raft.GetType() == pb.MsgApp {
			sent += len(m.raft.GetEntries())
		}
		return true
	}
	away.start()
	for range 1000 {
		leader.read()
		r.run(1)
	}
	r.await("the node to catch up", func() bool { return ready(away) })
	if sent > 4*missed {
		t.Errorf("it missed %d entries, and was sent %d", missed, sent)
	}
}

// busyFor has a node propose a line of 100 bytes every millisecond.
func (n *member) busyFor(ms int) {
	for range ms {
		n.offer(strings.Repeat("x", 100), Urgent)
		n.run(1)
	}
}

func withSmallBatches(r *region) { r.tuning.BatchBytes = 4 << 10 }

func TestABusyLeaderRationsArrears(t *testing.T) {
	t.Parallel()
	t.Run("in small batches", func(t *testing.T) {
		expectLimitedCatchUp(t, newRegion(t, 2, withRunDir, withSmallBatches))
	})
	// Here a piece is more than a round earns, so one granted wrongly would show.
	t.Run("in slow rounds", func(t *testing.T) {
		expectLimitedCatchUp(t, newRegion(t, 2, withRunDir, func(r *region) { r.tuning.BatchBytes, r.diskMs = 64<<10, 2*flow.QuickRoundMs }))
	})
}

func expectLimitedCatchUp(t *testing.T, r *region) {
	leader, away, other, _, _ := r.settle()
	away.kill()
	leader.busyFor(3000)
	sent := map[NodeID]int{}
	r.tamper = func(_ NodeID, m *Message) bool {
		sent[m.To] += sizeOf(m.raft.GetEntries())
		return true
	}
	away.start()
	began := r.now
	leader.busyFor(400)
	// One batch may have been saved up. If that would hide the rate, look again after it.
	if r.tuning.BatchBytes > sent[other.id] {
		if sent[away.id] > flow.CatchUpShare*sent[other.id]+r.tuning.BatchBytes {
			t.Errorf("it was first sent %d bytes while another was sent %d", sent[away.id], sent[other.id])
		}
		clear(sent)
		leader.busyFor(400)
		if sent[away.id] > flow.CatchUpShare*sent[other.id]+r.tuning.BatchBytes/flow.PiecesInBatch {
			t.Errorf("it was then sent %d bytes while another was sent %d", sent[away.id], sent[other.id])
		}
	}
	if most := (flow.CatchUpShare + 1) * sent[other.id]; sent[away.id] > most {
		t.Errorf("it was sent %d bytes while another was sent %d", sent[away.id], sent[other.id])
	}
	if leader.busyFor(int(began + 3000 - r.now)); !ready(away) {
		t.Errorf("it has not caught up, in as long as it was away:\n%s", r)
	}
}

func TestTwoNodesThatReturnTogetherCatchUpInLessTimeThanTheyWereAway(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 2, withRunDir, func(r *region) { r.tuning.BatchBytes, r.diskMs = 64<<10, 2*flow.QuickRoundMs })
	leader, a, b, _, _ := r.settle()
	a.kill()
	b.kill()
	leader.busyFor(6000)
	a.start()
	b.start()
	if leader.busyFor(4500); !ready(a, b) {
		t.Errorf("they have not caught up:\n%s", r)
	}
}

func TestQuickRoundsLeaveRoomForMoreArrears(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 7, withRunDir, func(r *region) { r.tuning.BatchBytes, r.diskMs = 64<<10, 1 })
	leader, away, _, _, _ := r.settle()
	away.kill()
	leader.busyFor(6000)
	away.start()
	if leader.busyFor(1000); !ready(away) {
		t.Errorf("it has not caught up, in a sixth of the time that it was away:\n%s", r)
	}
}

func TestArrearsAreNotRationedWhenNothingElseIsMoving(t *testing.T) {
	t.Parallel()
	for _, needed := range []bool{false, true} {
		r := newRegion(t, 3, withRunDir, withSmallBatches)
		leader, away, _, c, d := r.settle()
		away.kill()
		leader.busyFor(1000)
		r.run(100)
		if needed {
			c.kill()
			d.kill()
			leader.offer("this waits for it", Urgent)
		}
		term := leader.core.term
		away.start()
		caughtUp := func() bool { return away.core.applying.at.Index == leader.core.last }
		if !r.within(2000, caughtUp) || leader.core.term != term {
			t.Errorf("needed for a majority: %v; it has not caught up under the same leader:\n%s", needed, r)
		}
	}
}

func TestAFollowerInArrearsSaysBusyAtOnce(t *testing.T) {
	r := newRegion(t, 4, withSmallBatches)
	leader, away, _, _, _ := r.settle()
	r.sever(away, leader)
	leader.busyFor(400)
	r.heal()
	r.await("it to hear of its arrears", func() bool { return away.core.gap() > flow.MaxMissedEntries })
	if paid := away.offer("too soon", Urgent); paid.err != ErrBusy {
		t.Errorf("it answered %+v", paid)
	}
	away.commit("later")
}

func TestBulkThatWaitsForAFollowerDoesNotKeepItsArrearsFromIt(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 5, withRunDir, withSmallBatches)
	leader, away, _, c, d := r.settle()
	r.sever(away, leader)
	leader.busyFor(1000)
	r.run(100)
	// Two nodes help to fill the window, and die before they have said that they applied it.
	before := leader.core.last
	r.tamper = func(from NodeID, m *Message) bool {
		if from == c.id || from == d.id {
			m.applied = raftlog.Point{}
		}
		return true
	}
	var last *outcome
	for range leader.core.tuning.BulkWindow + 1 {
		last = leader.offer("bulk", Bulk)
	}
	r.await("the window to be committed", func() bool { return leader.core.commit == before+uint64(leader.core.tuning.BulkWindow) })
	c.kill()
	d.kill()
	r.heal()
	if !r.within(3000, last.ok) {
		t.Errorf("the last was answered %+v:\n%s", last, r)
	}
}

func TestALeaderThatMustHandOverToAFollowerSendsItsArrears(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 6, withRunDir, withSmallBatches)
	leader, away, b, c, d := r.settle()
	for _, other := range []*member{b, c, d} {
		other.core.latency.StandAside(0)
	}
	r.sever(away, leader)
	leader.busyFor(3000)
	r.heal()
	leader.busyFor(200)
	leader.core.leading.matchTooHigh = true
	if leader.busyFor(3000); leader.core.leading != nil {
		t.Errorf("it neither commits nor has handed over:\n%s", r)
	}
}

func TestAFollowerThatTheQuorumNeedsGetsItsArrearsInWholeBatches(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 7, withRunDir, withSmallBatches)
	leader, away, _, c, d := r.settle()
	away.kill()
	leader.busyFor(2000)
	c.kill()
	d.kill()
	r.diskMs = 10
	appends, sent := 0, 0
	r.tamper = func(_ NodeID, m *Message) bool {
		if size := sizeOf(m.raft.GetEntries()); m.To == away.id && size > 0 {
			appends, sent = appends+1, sent+size
		}
		return true
	}
	away.start()
	if leader.commit("this waits for it"); sent/appends < r.tuning.BatchBytes/2 {
		t.Errorf("it was sent %d bytes in %d appends", sent, appends)
	}
}

func TestANewLeaderDoesNotRationTheFollowerThatItNeeds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		r := newRegion(t, seed, withRunDir, withSmallBatches)
		leader, a, _, away, dead := r.settle()
		dead.kill()
		r.sever(away, leader)
		leader.busyFor(300)
		leader.kill()
		paid := a.offer("this waits for it", Urgent)
		r.await("a new leader", func() bool { return a.core.leader != 0 && a.core.leader != leader.id })
		if !r.within(flow.LeaseTicks*TickInterval.Milliseconds()/2, paid.ok) {
			t.Errorf("seed %d: the payment is %+v:\n%s", seed, paid, r)
		}
	}
}
