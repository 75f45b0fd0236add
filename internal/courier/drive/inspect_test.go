package drive

import (
	"os"
	"testing"

	"kestrelsound.coop/islandline/charter/chartertest"
)

func TestAStatementInAnOlderFormatIsNotCalledForged(t *testing.T) {
	older, err := os.ReadFile("../../../cargo/testdata/v2/statement")
	if err != nil {
		t.Fatal(err)
	}
	contents := Contents{Charter: chartertest.New("inspect", 2).Charter}
	if contents.readNotices([][]byte{older}); contents.TooOld != 1 || contents.Forged != 0 {
		t.Errorf("%d are too old, and %d forged", contents.TooOld, contents.Forged)
	}
}
