package drive

import (
	"bytes"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

// Each region's file of notices holds every amendment ever made. Forty regions that
// rotate their keys yearly, and change an officer now and then, make 1,200 in five years.
func TestASoundDriveKeepsItsNoticesAfterFiveYearsOfAmendments(t *testing.T) {
	const regions, amendments = 40, 1250
	network := chartertest.New("five years", regions)
	drive, err := Open(t.TempDir(), network.Charter)
	check(t, err)
	current := network.Charter
	var frames, newest []byte
	amend := func(region charter.RegionID) {
		entry := *current.Region(region)
		entry.Operators = []charter.Key{network.Secret("operator", "next", current.Number).Key()}
		newest = network.Sign(current.Next(charter.Amendment{Region: &entry, Reason: "a new operator"}).Draft())
		current, err = current.Amend(newest)
		check(t, err)
		frames = append(frames, cargo.FrameNotice(newest)...)
	}
	for i := range amendments {
		amend(charter.RegionID(i%regions + 1))
	}
	for region := charter.RegionID(1); region < regions; region++ {
		check(t, drive.writeNotices(region, frames))
	}
	amend(regions) // Made during a split, and so known to this region alone.
	check(t, drive.writeNotices(regions, frames))

	notices, skipped := drive.Notices()
	carried := slices.ContainsFunc(notices, func(notice []byte) bool { return bytes.Equal(notice, newest) })
	if skipped.Damaged > 0 || !carried {
		t.Errorf("%d distinct notices of %d bytes in all: %d pieces are called damaged, and that the newest is carried is %v",
			amendments+1, len(frames), skipped.Damaged, carried)
	}
}
