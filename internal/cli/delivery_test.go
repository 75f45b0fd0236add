package cli

import (
	"strings"
	"testing"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/courier/drive"
	"kestrelsound.coop/islandline/internal/office"
)

func TestADuplicateThatMayBeTheCommandsOwnIsMarkedInJSONToo(t *testing.T) {
	network := chartertest.New("repeats", 1)
	for _, repeated := range []bool{false, true} {
		var shown strings.Builder
		s := newSession(&office.Office{Charter: network.Charter}, &shown)
		s.JSON = true
		err := s.reportHandedIn(1, client.Delivery{Duplicates: 1, Repeated: repeated})
		if err != nil || strings.Contains(shown.String(), `"repeated"`) != repeated {
			t.Errorf("repeated %t, it ends with %v and shows %s", repeated, err, &shown)
		}
	}
}

func TestAMountPointThatFillsIsNotSaidToBeFitToSail(t *testing.T) {
	for _, unmounted := range []bool{false, true} {
		said := loadFailure(drive.ErrFull, "media", unmounted).Error()
		if strings.Contains(said, "can sail") == unmounted || strings.Contains(said, "own disk") != unmounted {
			t.Errorf("unmounted %t, it says: %s", unmounted, said)
		}
	}
}

func TestAnUnloadDoesNotClaimThatItsDuplicatesCameByAnotherCourier(t *testing.T) {
	for _, duplicates := range []uint64{0, 60000} {
		said := describeDelivery(cargo.Delivery{Credited: 1, Duplicates: duplicates})
		if strings.Contains(said, "this unload may have brought") != (duplicates > 0) {
			t.Errorf("of %d duplicates it says: %s", duplicates, said)
		}
	}
}
