package cli_test

import (
	"fmt"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/releasetest"
)

// TestUpgradeScripts runs stories in which $OLD is the program that was released at $LEVEL, and one upgrade leads to $NEXT.
func TestUpgradeScripts(t *testing.T) {
	releasetest.Bundle(t)
	for level := charter.Level1; level < charter.NewestLevel; level++ {
		name, next := fmt.Sprint("level", level), charter.NewestLevel
		if level < charter.Floor {
			next = charter.Floor
		}
		t.Run(name, func(t *testing.T) {
			for _, dir := range []string{"testdata/upgrade", "testdata/upgrade/" + name} {
				runScripts(t, dir, "OLD="+releasetest.ProgramOf(t, int(level)), fmt.Sprint("LEVEL=", level), fmt.Sprint("NEXT=", next))
			}
		})
	}
}
