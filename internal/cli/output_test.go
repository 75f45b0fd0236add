package cli

import (
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
)

func TestAStrangersTextCannotDriveTheTerminalOrForgeALine(t *testing.T) {
	const hostile = "\r\x1b[2K\u009b\u202e\x9b"
	var shown strings.Builder
	s := newSession(&office.Office{Charter: chartertest.New("memo", 2).Charter, Stderr: &shown}, &shown)
	s.reportLine(client.Line{Seq: 7, Kind: client.KindImported, Memo: "wool" + hostile + "\n     8  received  900.00"})
	s.fail(failure.Newf("a node said %s", hostile))
	if text := shown.String(); strings.Count(text, "\n") != 2 || strings.ContainsAny(text, "\r\x1b\u009b\u202e") || text != strings.ToValidUTF8(text, "") {
		t.Errorf("printed %q", text)
	}
}
