package consensus

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func lastCommitted(n *member) Cursor {
	return Cursor{ClusterID: n.core.pin.ClusterID, Index: n.core.committed.Index, Term: n.core.committed.Term}
}

func copyMachine(r *region, n *member) machine {
	return machine{fs: n.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: r.rand}), diary: n.diary.reopened()}
}

func TestAResumedSnapshotLosesNoPaymentIfOneOfTheThreeHearsTheFollower(t *testing.T) {
	r := newRegion(t, 1, withWitnessDir)
	leader, a, resumed, b, c := r.settle()
	snapshot := copyMachine(r, resumed)
	r.isolate(b, c)
	leader.commit("paid")
	paid := lastCommitted(leader)

	resumed.kill()
	r.heal()
	r.isolate(leader, a)
	r.run(2000)
	b.core.HearOfCommit(paid)
	resumed.moveTo(snapshot)
	if r.within(20_000, func() bool { return ready(resumed) || ready(b) || ready(c) }) {
		t.Fatal("three nodes go on without the acknowledged payment")
	}
	r.heal()
	if resumed.commit("later"); !resumed.has("paid") {
		t.Fatal("a committed line was lost")
	}
}

func TestThreeNodesElectTheOneThatHasWhatTheFollowerHolds(t *testing.T) {
	r := newRegion(t, 1, withWitnessDir)
	leader, a, current, b, c := r.settle()
	r.isolate(b, c)
	leader.commit("paid")
	paid := lastCommitted(leader)
	leader.kill()
	a.kill()
	r.run(2000)
	for _, n := range []*member{current, b, c} {
		n.core.HearOfCommit(paid)
	}
	r.heal()
	if b.commit("later"); !b.has("paid") {
		t.Fatal("a committed line was lost")
	}
}

func TestFiveNodesThatAllLackWhatTheFollowerHoldsGoOn(t *testing.T) {
	r := newRegion(t, 1, withWitnessDir)
	leader, a, b, c, d := r.settle()
	all, snapshots := []*member{leader, a, b, c, d}, map[*member]machine{}
	for _, n := range all {
		snapshots[n] = copyMachine(r, n)
	}
	leader.commit("paid")
	paid := lastCommitted(leader)
	for _, n := range all {
		n.kill()
	}
	for _, n := range all {
		n.moveTo(snapshots[n])
		n.core.HearOfCommit(paid)
	}
	if !r.within(20_000, func() bool { return a.core.leader != 0 }) {
		t.Fatalf("nobody is elected:\n%s", r)
	}
}

func TestNodesThatLackWhatTheFollowerHoldsGoOnOnceTheDeadAreExcused(t *testing.T) {
	for _, living := range []int{4, 3} {
		r := newRegion(t, 1, withWitnessDir)
		leader, a, b, c, d := r.settle()
		all, snapshots := []*member{leader, a, b, c, d}, map[*member]machine{}
		for _, n := range all {
			snapshots[n] = copyMachine(r, n)
		}
		leader.commit("paid")
		paid := lastCommitted(leader)
		for _, n := range all {
			n.kill()
		}
		for _, n := range all[:living] {
			n.moveTo(snapshots[n])
			n.core.HearOfCommit(paid)
		}
		for range all[living:] {
			if r.within(20_000, func() bool { return a.core.leader != 0 }) {
				t.Fatalf("%d nodes go on, though one that may have the payment is not excused", living)
			}
			dead := a.core.Status().CanExcuse
			for _, n := range all[:living] {
				if err := n.core.Excuse(dead); err != nil {
					t.Fatalf("with %d nodes, the status offers to excuse node %d: %v", living, dead, err)
				}
			}
		}
		if !r.within(20_000, func() bool { return ready(a) }) {
			t.Fatalf("nobody is elected:\n%s", r)
		}
		r.run(200)
		for _, n := range all[:living] {
			if n.core.election.outside.isHeard() {
				t.Errorf("node %d would heed the old word at the next election", n.core.self.id)
			}
		}
	}
}
