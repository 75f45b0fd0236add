package consensus

import (
	"fmt"
	"strings"
	"testing"
)

// regionNeedingSnapshot has one node that was emptied after the log had moved on, and whose
// snapshots take fetchMs to come.
func regionNeedingSnapshot(t *testing.T, fetchMs int64) (r *region, emptied *member) {
	r = newRegion(t, 1, withShortLog, func(r *region) { r.disk.KeepBytes = 4 << 10 })
	leader, emptied, _, _, _ := r.settle()
	emptied.swapDisk(emptyDisk)
	for i := range 300 {
		leader.commit(fmt.Sprint("before ", i))
	}
	emptied.extraFetchMs = fetchMs
	emptied.start()
	r.await("it to fetch a snapshot", func() bool { return emptied.fetching })
	return r, emptied
}

func TestOneSnapshotIsEnoughThoughTheLogMovesOnAndTheLeaderChanges(t *testing.T) {
	t.Parallel()
	r, emptied := regionNeedingSnapshot(t, 4000)
	r.run(1100)
	for i := range 150 {
		r.leader().commit(fmt.Sprint("meanwhile ", i))
	}
	former := r.leader()
	former.kill()
	r.await("it to be ready", func() bool { return ready(emptied) })
	if got := emptied.core.counts.SnapshotsReceived; got != 1 || !emptied.has("meanwhile 149") {
		t.Errorf("it took %d snapshots:\n%s", got, r)
	}
}

func TestTheLeaderIsTheLastNodeAskedForASnapshot(t *testing.T) {
	t.Parallel()
	r, emptied := regionNeedingSnapshot(t, 10_000)
	for range 5 {
		r.leader().step(func(c *Core) { c.HandOver() })
		r.run(1500)
		if donors := emptied.core.Need().Donors; len(donors) != 4 || donors[3] != r.leader().id {
			t.Fatalf("it would ask %v, and node %d leads", donors, r.leader().id)
		}
	}
}

func TestANodeThatNeedsASnapshotSaysBusyAtOnce(t *testing.T) {
	r, emptied := regionNeedingSnapshot(t, 10_000)
	for _, n := range r.nodes[1:] {
		if n != emptied {
			n.kill()
		}
	}
	r.run(1000) // It no longer knows how far it is behind any leader.
	for _, o := range []*outcome{emptied.offer("a payment", Urgent), emptied.read()} {
		if o.err != ErrBusy {
			t.Errorf("the answer is %+v", o)
		}
	}
}

func TestALostNodeThatLacksHistoryCountsForNothingUntilItMayRejoin(t *testing.T) {
	r := newRegion(t, 1)
	leader, restored, _, _, _ := r.settle()
	restored.swapDisk(emptyDisk)
	restored.incomplete = true
	restored.start()
	leader.commit("meanwhile")
	r.run(10_000)
	if status := restored.core.Status(); status.Trust != Lost || !strings.Contains(status.Waiting, "history") {
		t.Fatalf("it says %+v", status)
	}
	restored.step((*Core).MayRejoin)
	r.await("it to be ready", func() bool { return ready(restored) })
}

func TestANodeThatHasJustStartedDoesNotTakeTheLeaderForItsOnlyDonor(t *testing.T) {
	r := newRegion(t, 1, withShortLog)
	leader, emptied, _, _, _ := r.settle()
	for i := range 50 {
		leader.commit(fmt.Sprint("line ", i))
	}
	for range 10 {
		emptied.swapDisk(emptyDisk)
		r.run(330)
		emptied.start()
		r.await("a donor", func() bool { return len(emptied.core.Need().Donors) > 0 })
		if donors := emptied.core.Need().Donors; len(donors) < 4 {
			t.Fatalf("it would ask only %v", donors)
		}
	}
}

// longCopyRegion empties a node whose snapshots take eleven minutes, as 30 GB do at 48 MB a second.
func longCopyRegion(t *testing.T) (r *region, payer, emptied *member) {
	const keepBytes = 48 << 10
	r = newRegion(t, 1, withRunDir, func(r *region) {
		r.disk.SegmentBytes = keepBytes / 16
		r.disk.KeepBytes = keepBytes
		r.tuning.FlushBytes = keepBytes / 16
	})
	_, payer, _, _, emptied = r.settle()
	for range 100 {
		payer.commit(strings.Repeat("x", keepBytes/64))
	}
	emptied.swapDisk(emptyDisk)
	emptied.extraFetchMs = 11 * 60_000
	emptied.start()
	r.await("it to fetch a snapshot", func() bool { return emptied.fetching })
	return r, payer, emptied
}

func (r *region) wantOneSnapshotToBeEnough(payer, emptied *member) {
	r.t.Helper()
	for end := r.now + 13*60_000; !ready(emptied) && r.now < end; {
		payer.pay(10_000, 500)
	}
	if got := emptied.core.counts.SnapshotsReceived; got != 1 || !ready(emptied) {
		r.t.Errorf("it took %d snapshots:\n%s", got, r)
	}
}

func TestALongCopyOutlastsTwoChangesOfLeaderUnderLoad(t *testing.T) {
	t.Parallel()
	r, payer, emptied := longCopyRegion(t)
	term := payer.core.term
	for _, minutes := range []int64{5, 10} {
		r.in(minutes*60_000, func() { r.leader().step(func(c *Core) { c.HandOver() }) })
	}
	r.wantOneSnapshotToBeEnough(payer, emptied)
	if payer.core.term < term+2 {
		t.Error("the lead did not move twice")
	}
}

func TestALongCopyOutlastsARestartOfEveryOtherNode(t *testing.T) {
	t.Parallel()
	r, payer, emptied := longCopyRegion(t)
	for _, n := range r.nodes[1:] {
		if n != emptied {
			r.in(9*60_000+int64(n.id)*10_300, func() {
				n.kill()
				n.start()
			})
		}
	}
	r.wantOneSnapshotToBeEnough(payer, emptied)
}

func TestALongCopyOutlastsItsNodesConnectionsBreakingForAMoment(t *testing.T) {
	t.Parallel()
	r, payer, emptied := longCopyRegion(t)
	r.in(9*60_000, func() {
		r.isolate(emptied)
		for _, n := range r.nodes[1:] {
			n.step(func(c *Core) { c.Disconnected(emptied.id) })
		}
		r.in(3000, r.heal)
	})
	r.wantOneSnapshotToBeEnough(payer, emptied)
}

// A node that needs a snapshot needs room for a second ledger, which its disk may not have.
func TestANodeThatIsKilledForAMomentNeedsNoSnapshot(t *testing.T) {
	t.Parallel()
	for _, leads := range []bool{false, true} {
		r, payer, killed := regionWithAKilledNode(t, leads)
		killed.start()
		for _, line := range []string{"a snapshot may hold this", "but not this"} {
			payer.commit(line)
			r.await("it to follow", func() bool { return ready(killed) && killed.has(line) })
		}
		if got := killed.core.counts.SnapshotsReceived; got > 0 {
			t.Errorf("it took %d snapshots, and it led: %v", got, leads)
		}
	}
}

func TestTheLogIsNotKeptForANodeThatStaysDead(t *testing.T) {
	t.Parallel()
	r, payer, killed := regionWithAKilledNode(t, false)
	r.run(absentTicks * TickInterval.Milliseconds())
	payer.commit("afterwards")
	r.run(100)
	killed.start()
	r.await("it to take a snapshot", func() bool { return killed.core.counts.SnapshotsReceived == 1 })
}

// regionWithAKilledNode has written three times what its log keeps, since it lost the node a moment ago.
func regionWithAKilledNode(t *testing.T, leads bool) (r *region, payer, killed *member) {
	const keepBytes = 48 << 10
	r = newRegion(t, 1, withRunDir, func(r *region) {
		r.disk.SegmentBytes = keepBytes / 4
		r.disk.KeepBytes = keepBytes
		r.tuning.FlushBytes = keepBytes / 4
	})
	leader, payer, _, _, killed := r.settle()
	if leads {
		killed = leader
	}
	killed.kill()
	r.run(1000)
	for range 12 {
		payer.commit(strings.Repeat("x", keepBytes/4))
		r.run(100)
	}
	return r, payer, killed
}

func TestADiskThatMayHaveGoneBackIsNotWelcomedWhileItLacksScarceHistory(t *testing.T) {
	r := newRegion(t, 1)
	leader, n, _, _, _ := r.settle()
	refilling := n.image()
	leader.commit("meanwhile")
	n.swapDisk(refilling)
	n.incomplete = true
	n.start()
	r.run(10_000)
	if status := n.core.Status(); status.Trust == Clean || !strings.Contains(status.Waiting, "history") {
		t.Fatalf("it says %+v", status)
	}
	n.step((*Core).MayRejoin)
	r.await("it to be ready", func() bool { return ready(n) })
}

// straddleASnapshot sets up what chance seldom does: a job that begins before a snapshot's end, and goes past it.
func straddleASnapshot(t *testing.T) {
	r := newRegion(t, 1)
	leader, slow, _, _, _ := r.settle()
	slow.extraApplyMs = 1000
	leader.commit("keeps its Machine busy")
	r.run(100)
	leader.commit("in the snapshot")
	state := leader.diary.snapshot()
	leader.commit("after the snapshot")
	r.await("a job with both", func() bool { return slow.core.applying.running > 1 })
	_, err := slow.applier.Restore(state.AppliedState, slow.diary.installer(state))
	r.check(err)
	r.await("the job to end", func() bool { return slow.has("after the snapshot") })
	if lines := slow.diary.lines(); len(lines) != 3 {
		t.Fatalf("its lines are %q", lines)
	}
}

func TestALeaderTakesProposalsAfterASnapshotOvertookOne(t *testing.T) {
	for _, lane := range []Lane{Urgent, Bulk} {
		r := newRegion(t, 1)
		leader, donor, _, _, _ := r.settle()
		term := leader.core.term
		leader.extraApplyMs = 30
		overtaken := leader.offer("overtaken", lane)
		r.await("another node to apply it", func() bool { return donor.has("overtaken") })
		if leader.has("overtaken") {
			t.Fatal("the leader applied it first")
		}
		state := donor.diary.snapshot()
		restored, err := leader.applier.Restore(state.AppliedState, leader.diary.installer(state))
		r.check(err)
		leader.step(func(c *Core) { c.Restored(restored) })
		leader.extraApplyMs = 0

		r.run(2 * resendTicks[Bulk] * TickInterval.Milliseconds())
		later := donor.offer("later", Urgent)
		r.run(1000)
		if !overtaken.ok() || !overtaken.resent || !later.ok() || leader.core.term != term {
			t.Errorf("in lane %d the overtaken proposal got %+v, and a later one %+v:\n%s", lane, overtaken, later, r)
		}
	}
}
