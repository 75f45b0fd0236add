package losses

import (
	"testing"

	"kestrelsound.coop/islandline/internal/lab/knownbug"
)

func TestSearchOrdersSignedAfresh(t *testing.T) {
	if knownbug.StillFails(t, "a-forgotten-export-signed-afresh-is-paid-again", `one id has paid twice`) {
		return
	}
	search(t, "afresh")
}

func TestSearchRoomUnderTheCap(t *testing.T) {
	if knownbug.StillFails(t, "corrections-filled-a-cap-with-balanced-trade", `forgotten trade has used room`) {
		return
	}
	search(t, "balanced")
}
