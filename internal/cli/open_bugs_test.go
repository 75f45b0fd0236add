package cli_test

import (
	"testing"

	"kestrelsound.coop/islandline/internal/lab/knownbug"
)

func TestAForwarderTellsOfWhatAReplacedPurseIsPaid(t *testing.T) {
	if knownbug.StillFails(t, "webhooks-end-when-a-purse-is-replaced", "no match for .late. found in heard") {
		return
	}
	runScripts(t, "testdata/open/webhooks")
}
