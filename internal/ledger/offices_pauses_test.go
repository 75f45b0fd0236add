package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
)

func TestAPauseDeliveredTwiceCannotUndoItsResumption(t *testing.T) {
	s := tell(t)
	s.skerry.SetPaused(0, true, nil)
	s.skerry.SetPaused(1, false, []charter.RegionID{2})
	if s.skerry.SetPaused(0, true, nil) {
		t.Error("the pause was taken twice")
	}
	s.skerry.Restart(s.skerry.Books)
	if pauses := s.skerry.Pauses(); pauses.Covers(2) || !pauses.Covers(3) {
		t.Errorf("all but region 2 should be paused: %+v", pauses)
	}
}
