package cli

import (
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/office"
)

func TestVerifyTellsARivalFromATrueAmendmentEvenAfterAMend(t *testing.T) {
	network := chartertest.New("mended", 1)
	held := network.Charter
	genuine := network.Sign(held.Next(charter.Amendment{Reason: "true"}).Draft())
	rival := network.Sign(held.Next(charter.Amendment{Reason: "rival"}).Draft())
	held, err := held.Amend(genuine)
	if err != nil {
		t.Fatal(err)
	}
	held, err = held.Amend(network.Sign(held.Next(charter.Amendment{Mends: true}).Draft()))
	if err != nil {
		t.Fatal(err)
	}
	for document, isRival := range map[string]bool{string(genuine): false, string(rival): true} {
		var shown strings.Builder
		s := newSession(&office.Office{Charter: held}, &shown)
		if err := s.verify([]byte(document)); err != nil || strings.Contains(shown.String(), "But ") != isRival {
			t.Errorf("of a rival: %t. Verifying gives %v, and says:\n%s", isRival, err, &shown)
		}
	}
}
