package consensus

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/knownbug"
)

// resumeSnapshot puts one machine back whole, disk and mark together, to a moment in its present
// run. It has since helped to acknowledge a payment, and comes back to the two nodes that missed it.
func resumeSnapshot(t *testing.T, marks func(*region), meanwhile func(leader *member)) {
	r := newRegion(t, 1, marks)
	leader, a, resumed, b, c := r.settle()
	snapshot := machine{fs: resumed.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: r.rand}), diary: resumed.diary.reopened()}
	meanwhile(leader)
	r.isolate(b, c)
	leader.commit("paid")

	resumed.kill()
	r.heal()
	r.isolate(leader, a)
	resumed.moveTo(snapshot)
	r.run(20_000)
	for _, n := range []*member{resumed, b, c} {
		if ready(n) && !n.has("paid") {
			t.Fatalf("node %d is ready, under node %d, and the acknowledged payment is gone", n.id, n.core.leader)
		}
	}
	if resumed.core.Status().CanVouch || resumed.vouch() == nil {
		t.Fatalf("a vouch is asked for, or taken:\n%s", r)
	}
	r.heal()
	if resumed.commit("later"); !resumed.has("paid") {
		t.Fatal("a committed line was lost")
	}
}

func TestAResumedSnapshotIsExposedByAPeerThatHeardItsLaterWrites(t *testing.T) {
	for name, marks := range map[string]func(*region){"a run directory": withRunDir, "a second device": withMarkDir} {
		t.Run(name, func(t *testing.T) {
			resumeSnapshot(t, marks, func(leader *member) {
				for range 10 {
					leader.commit("in everyone's sight")
				}
				leader.run(2000)
			})
		})
	}
}

func TestAResumedSnapshotLosesNoPaymentThoughNobodyHeardItsLaterWrites(t *testing.T) {
	if knownbug.StillFails(t, "resumed-snapshot-among-nodes-that-heard-nothing", `the acknowledged payment is gone`) {
		return
	}
	resumeSnapshot(t, withMarkDir, func(*member) {})
}

// An operator mounts a copy by mistake, tries it a few times, and then puts the right disk back.
func TestWhatANodeWroteWhileItWasLostIsNotHeldAgainstItsRightDisk(t *testing.T) {
	r := newRegion(t, 1, withMarkDir)
	leader, a, n, _, _ := r.settle()
	copied := n.image()
	leader.commit("paid")
	r.run(100)
	r.cutAllPower()
	right := n.image()
	n.swapDisk(copied)
	startEach(leader, a)
	for range 10 {
		n.kill()
		n.start()
		r.run(200)
	}
	if n.core.self.standing != Lost {
		t.Fatalf("the story has gone astray:\n%s", r)
	}
	n.swapDisk(right)
	n.start()
	n.commit("later")
}

func TestAnOldDiskIsNotCalledCleanUntilThatWouldOutlastACrash(t *testing.T) {
	r := newRegion(t, 1)
	leader, n, _, _, _ := r.settle()
	old := n.image()
	leader.commitPayments(50)
	r.run(2000)
	n.swapDisk(old)
	n.start()
	r.await("it to be called clean", func() bool { return n.core.Status().Standing == Clean })
	n.cutPower()
	r.tamper = func(_ NodeID, m *Message) bool { return m.raft.GetType() != pb.MsgApp }
	n.start()
	r.run(2000)
	if err := n.vouch(); err != nil {
		t.Fatalf("its disk is current, and a vouch is refused: %v", err)
	}
}

// With two nodes down, the run without a mark is welcomed by only two others, on a true vouch.
func TestADiskThatComesBackWithItsMarkLosesNoPaymentMadeOnAVouch(t *testing.T) {
	if knownbug.StillFails(t, "a-stale-mark-outlives-a-vouch", `read 0 lines after 1 were applied|where another applied`) {
		return
	}
	r := newRegion(t, 1, withMarkDir)
	leader, a, n, b, c := r.settle()
	for _, stopped := range []*member{b, c, n} {
		stopped.kill()
	}
	old := n.image()
	n.startWithout(&r.disk.MarkDir)
	r.check(n.vouch())
	n.commit("paid")

	leader.kill()
	a.kill()
	n.swapDisk(old)
	startEach(n, b, c)
	r.stalls(n, b, c)
}
