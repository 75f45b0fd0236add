package drill

import (
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/lab/releasetest"
)

func TestAnUpgradeFromTheLastReleaseKeepsEveryPromise(t *testing.T) {
	rehearse(t, "upgrade", Options{Scale: 0.03, For: 12 * time.Second, Old: releasetest.ProgramOf(t, 4)}, "replicas_differed", "credited_from_old_cargo", "credited_by_drive")
}

func TestAnUpgradeFromLevel3KeepsEveryPromise(t *testing.T) {
	rehearse(t, "upgrade", Options{Scale: 0.03, For: 12 * time.Second, Old: releasetest.ProgramOf(t, 3)}, "replicas_differed", "credited_from_old_cargo", "credited_by_drive")
}

// The new program hands over, so this ends at level 3.
func TestAnUpgradeFromLevel1KeepsEveryPromise(t *testing.T) {
	releasetest.Bundle(t)
	rehearse(t, "upgrade", Options{Scale: 0.03, For: 12 * time.Second, Old: releasetest.ProgramOf(t, 1)}, "replicas_differed", "credited_from_old_cargo", "credited_by_drive")
}

func TestAnUpgradeInAFloodKeepsEveryPromise(t *testing.T) {
	rehearse(t, "flood", Options{Scale: 0.005, Old: releasetest.ProgramOf(t, 4)}, "replicas_differed", "activated_at_percent")
}
