package consensus

import (
	"fmt"
	"strings"
	"testing"
)

// strandedRegion has one node that was emptied after the log had moved on, and whose
// snapshots take fetchMs to come.
func strandedRegion(t *testing.T, fetchMs int64) (r *region, emptied *member) {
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
	r, emptied := strandedRegion(t, 4000)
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
	r, emptied := strandedRegion(t, 10_000)
	for range 5 {
		r.leader().step(func(c *Core) { c.HandOver() })
		r.run(1500)
		if donors := emptied.core.Need().Donors; len(donors) != 4 || donors[3] != r.leader().id {
			t.Fatalf("it would ask %v, and node %d leads", donors, r.leader().id)
		}
	}
}

func TestANodeThatNeedsASnapshotSaysBusyAtOnce(t *testing.T) {
	r, emptied := strandedRegion(t, 10_000)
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
	if status := restored.core.Status(); status.Standing != Lost || !strings.Contains(status.Waiting, "history") {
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
