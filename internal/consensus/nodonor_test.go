package consensus

import (
	"fmt"
	"strings"
	"testing"
)

var longLine = strings.Repeat("x", 2000)

// regionWithoutADonor has three nodes left. The laggard was told to fetch a snapshot of entries
// that the other two hold, and that only the dead leader knew to be committed.
func regionWithoutADonor(t *testing.T, options ...func(*region)) (r *region, laggard *member) {
	r = newRegion(t, 1, append(options, withShortLog, func(r *region) { r.tuning.Pipeline = 2 })...)
	leader, a, b, laggard, other := r.settle()
	laggard.kill()
	other.kill()
	r.run(absentTicks * TickInterval.Milliseconds())
	for i := range 50 {
		leader.commit(fmt.Sprint("before ", i))
	}
	r.run(500)

	a.extraNetworkMs, b.extraNetworkMs = 100, 100
	known := leader.core.commit
	leader.offer(longLine, Urgent)
	r.run(20)
	r.cut[[2]NodeID{leader.id, a.id}], r.cut[[2]NodeID{leader.id, b.id}] = true, true
	r.await("the leader to apply it", func() bool { return leader.core.applying.durable > known })
	for _, letter := range []string{"y", "z"} { // The log is compacted only as it is written.
		leader.offer(strings.Repeat(letter, 2000), Urgent)
		r.run(60)
	}
	r.await("the leader to compact its log", func() bool {
		first, _ := leader.core.storage.FirstIndex()
		return first-1 > known
	})
	laggard.start()
	r.await("it to be told", func() bool { return laggard.core.needed > known })
	leader.kill()
	if max(a.core.commit, b.core.commit) > known {
		t.Fatalf("another node can be its donor:\n%s", r)
	}
	a.extraNetworkMs, b.extraNetworkMs = 0, 0
	r.heal()
	return r, laggard
}

func TestThreeNodesGoOnThoughOnlyTheDeadLeaderHadTheSnapshotThatOneNeeded(t *testing.T) {
	t.Parallel()
	_, laggard := regionWithoutADonor(t, withRunDir)
	laggard.commit("later")
	if !laggard.has(longLine) {
		t.Error("it lacks what the dead leader committed")
	}
}

func TestANodeWhoseSnapshotNobodyHasAsksForAVouch(t *testing.T) {
	t.Parallel()
	r, laggard := regionWithoutADonor(t)
	r.await("the status to offer it", func() bool { return laggard.core.Status().CanVouch })
	r.check(laggard.vouch())
	laggard.commit("later")
}
