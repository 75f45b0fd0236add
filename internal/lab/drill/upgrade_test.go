package drill

import (
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/lab/releasetest"
)

func TestAnUpgradeFromTheLastReleaseKeepsEveryPromise(t *testing.T) { rehearseUpgradeFrom(t, 2) }

func TestAnUpgradeFromLevel1KeepsEveryPromise(t *testing.T) { rehearseUpgradeFrom(t, 1) }

func rehearseUpgradeFrom(t *testing.T, level int) {
	rehearse(t, "upgrade", Options{Scale: 0.03, For: 12 * time.Second, Old: releasetest.ProgramOf(t, level)}, "replicas_differed", "credited_from_old_cargo", "credited_by_drive")
}

func TestAnUpgradeInAFloodKeepsEveryPromise(t *testing.T) {
	rehearse(t, "flood", Options{Scale: 0.005, Old: releasetest.ProgramOf(t, 2)}, "replicas_differed", "activated_at_percent")
}
