package drill

import (
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/sky"
)

func TestAFireLosesOnlyWhatWasNotCopiedAndItsSurvivorsAreStopped(t *testing.T) {
	report := rehearse(t, "fire", Options{Scale: 0.03, For: 3 * time.Second, Payments: 100_000, Marks: true, Survivors: true},
		"backup_lag_p99_ms", "lost_payments", "reopened_s", "audit_exact", "survivors_stopped_ms")
	if report.Figures.Get("survivors_took") == 0 {
		t.Error("the old machines took nothing, so nothing showed that they were not believed")
	}
}

func TestNodesInThreeBuildingsKeepEveryPromiseOverLossyLinks(t *testing.T) {
	if !sky.IsIsolated() {
		rerunIsolated(t)
		return
	}
	report := rehearse(t, "steady", Options{Scale: 0.02, For: 3 * time.Second, Sites: true, RTT: 10 * time.Millisecond, Loss: 0.01}, "elections")
	if report.Figures.Get("packets_lost") == uint64(0) {
		t.Error("no packet between the buildings was lost")
	}
}
