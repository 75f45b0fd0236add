package cli_test

import (
	"testing"

	"kestrelsound.coop/islandline/internal/lab/releasetest"
)

func TestNoWaitLetsARestoredRegionSpendWhileItsOldMachinesAreUnaccountedFor(t *testing.T) {
	releasetest.Bundle(t)
	runScripts(t, "testdata/unaccounted", "LEVEL=2", "PREVIOUS="+releasetest.ProgramOf(t, 2))
}
