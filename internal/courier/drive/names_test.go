package drive

import (
	"testing"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

// An older statement counts fewer cancels, so exports would pass one that is damaged.
func TestARegionsOwnStatementIsNotTakenFromOneWhoseNumberBeginsAlike(t *testing.T) {
	network := chartertest.New("names", 256)
	drive, err := Open(t.TempDir(), network.Charter)
	check(t, err)
	for loader, number := range map[charter.RegionID]uint64{256: 2, 2560: 1} {
		statement := &certificate.Statement{Network: network.Charter.Network, Region: 256, Number: number}
		check(t, drive.writeNotices(loader, cargo.FrameNotice(statement.Seal(certificatetest.Sign(network, 256, statement)))))
	}
	if left := drive.statementLeftBy(256); left == nil || left.Number != 2 {
		t.Errorf("region 256 left statement 2, and is said to have left %+v", left)
	}
}
