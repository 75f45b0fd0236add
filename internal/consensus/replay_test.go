package consensus

import (
	"fmt"
	"testing"
)

// salvage replays the log of a node that is down into a new Machine.
func (n *member) salvage() (*diary, Replayed) {
	n.t.Helper()
	salvaged := &diary{onApply: func(int, string, int64) {}}
	replayed, err := Replay(n.diskConfig(), salvaged, true)
	n.check(err)
	return salvaged, replayed
}

func TestASalvageGivesThePaymentsBeforeARottenRecord(t *testing.T) {
	r := newRegion(t, 1, withRunDir)
	leader, n, _, _, _ := r.settle()
	leader.commitPayments(60)
	r.run(500)
	n.kill()
	n.corruptEntry("payment 55")

	salvaged, replayed := n.salvage()
	lines := salvaged.lines()
	if len(lines) != 55 || !replayed.Incomplete {
		t.Fatalf("55 payments lie before the rot. It gives %d, and says %+v", len(lines), replayed)
	}
	for i, line := range lines {
		if want := fmt.Sprintf("payment %02d", i); line != want {
			t.Fatalf("it has %q in place of %q", line, want)
		}
	}
}

func TestALogIsResumedFromEveryBackupOfItsOwnHistory(t *testing.T) {
	r := newRegion(t, 1, withRunDir)
	var backups [][]byte
	for range 4 {
		leader, a, _, _, _ := r.settle()
		backups = append(backups, a.diary.AppliedState())
		leader.commitPayments(3)
		backups = append(backups, leader.diary.AppliedState())
		leader.kill()
		r.run(2000)
		leader.start()
	}
	behind := r.nodes[1]
	behind.kill()
	r.run(2000)
	r.nodes[2].commit("beyond its log")
	for _, backup := range append(backups, r.nodes[2].diary.AppliedState()) {
		r.check(behind.diskConfig().CheckResumable(backup))
	}
}

func TestALogIsNotResumedFromABackupOfAnotherHistory(t *testing.T) {
	for _, fresh := range []int{2, 100} {
		_, old, survivor := twoHistories(t, 40, fresh)
		other := old[0].diary.AppliedState()
		if survivor.diskConfig().CheckResumable(other) == nil {
			t.Errorf("a backup with %d other payments is taken, and the next start would discard the log", fresh)
		}
		survivor.check(survivor.diskConfig().CheckResumable(survivor.diary.AppliedState()))
	}
}

func TestAMarkProvesTheSalvageOfASoundLog(t *testing.T) {
	r := newRegion(t, 1, withRunDir)
	leader, n, _, _, _ := r.settle()
	leader.commitPayments(3)
	n.kill()
	if _, replayed := n.salvage(); replayed.Incomplete || replayed.Unproved {
		t.Errorf("it says %+v", replayed)
	}
}
