package cli_test

import (
	"testing"

	"kestrelsound.coop/islandline/internal/lab/knownbug"
)

func TestAResentRecallLeavesALaterLoadThatWasForgottenToo(t *testing.T) {
	if knownbug.StillFails(t, "a-resent-recall-takes-a-forgotten-load", "unexpected match for .carried it out again") {
		return
	}
	runScripts(t, "testdata/forgotten-load")
}
