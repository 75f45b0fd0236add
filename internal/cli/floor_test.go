package cli_test

import (
	"fmt"
	"testing"

	"kestrelsound.coop/islandline/internal/bundled"
	"kestrelsound.coop/islandline/internal/lab/releasetest"
)

// The first release had no follower, so 0.3 gives its network one.
func TestDataOfLevel1ComesOverTheFloor(t *testing.T) {
	comeOverTheFloor(t, 1, bundled.Name)
}

func TestDataOfLevel2ComesOverTheFloor(t *testing.T) {
	comeOverTheFloor(t, 2, releasetest.ProgramOf(t, 2))
}

// comeOverTheFloor runs stories in which $OLD is the program that was released at $LEVEL, and $FOLLOWED one that has a follower.
func comeOverTheFloor(t *testing.T, level int, followed string) {
	releasetest.Bundle(t)
	runScripts(t, "testdata/floor", fmt.Sprint("LEVEL=", level), "OLD="+releasetest.ProgramOf(t, level), "FOLLOWED="+followed)
}
