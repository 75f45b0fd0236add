package cli_test

import (
	"testing"

	"kestrelsound.coop/islandline/internal/lab/releasetest"
)

// TestUpgradeScripts runs stories in which $OLD is the program of the previous release.
func TestUpgradeScripts(t *testing.T) {
	runScripts(t, "testdata/upgrade", "OLD="+releasetest.Program(t), "LEVEL=1")
}
