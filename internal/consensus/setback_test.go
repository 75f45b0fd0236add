package consensus

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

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
