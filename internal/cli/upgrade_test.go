package cli_test

import (
	"fmt"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/releasetest"
)

// TestUpgradeScripts runs stories in which $OLD is the program that was released at $LEVEL.
func TestUpgradeScripts(t *testing.T) {
	for level := 1; level < int(charter.NewestLevel); level++ {
		name := fmt.Sprint("level", level)
		t.Run(name, func(t *testing.T) {
			for _, dir := range []string{"testdata/upgrade", "testdata/upgrade/" + name} {
				runScripts(t, dir, "OLD="+releasetest.ProgramOf(t, level), fmt.Sprint("LEVEL=", level))
			}
		})
	}
}
