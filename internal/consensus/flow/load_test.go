package flow

import (
	"testing"

	"kestrelsound.coop/islandline/internal/wire"
)

func TestALevel1PeersHintsAreReadAsAPauseForACollection(t *testing.T) {
	const next = 42
	want := Load{busyPercent: 80, limited: true, sparePerSecond: 300, WantsPause: true, Collecting: true}
	data := want.Append(nil)
	r := wire.NewReader(append(data[:len(data)-2], 1, 1, next))
	if got := ReadLoad(r); got != want || r.Byte() != next {
		t.Errorf("it is read as %+v", got)
	}
}
