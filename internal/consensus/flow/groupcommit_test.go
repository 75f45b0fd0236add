package flow

import "testing"

func TestThePauseAmidBulkIsShorterUnlessANodeIsFull(t *testing.T) {
	const leastMs = 2
	for busyPercent, want := range map[uint8]int64{0: leastMs, fullPercent: pauseAmidBulkMs, fullPercent + 1: LongestPauseMs} {
		cluster := five()
		cluster[3].Load.busyPercent = busyPercent
		if got := PauseAmidBulkMs(cluster, leastMs); got != want {
			t.Errorf("with a node %d%% busy the pause is %d ms, and not %d", busyPercent, got, want)
		}
	}
}
