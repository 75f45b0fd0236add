package consensus

import "testing"

func TestALeaderSaysThatItIsReplayingUntilItHasAppliedWhatWasCommitted(t *testing.T) {
	r := newRegion(t, 1, withRunDir)
	leader, a, b, c, d := r.settle()
	all := []*member{leader, a, b, c, d}
	leader.commitPayments(60)
	committed := leader.core.Status().Commit
	for _, n := range all {
		n.kill()
	}
	for _, n := range all {
		n.start()
	}
	replayed := false
	r.await("a leader that has replayed its log", func() bool {
		for _, n := range all {
			status := n.core.Status()
			replayed = replayed || status.Replaying
			if status.Leader == status.ID && !status.Replaying {
				if status.Applied <= committed {
					t.Errorf("the leader has applied %d entries, and %d were committed before its own", status.Applied, committed)
				}
				return true
			}
		}
		return false
	})
	if !replayed {
		t.Error("no leader said that it was replaying")
	}
}
