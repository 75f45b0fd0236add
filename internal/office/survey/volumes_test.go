package survey

import (
	"fmt"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/client"
)

// These are five ways to stand towards volume 1.
var (
	first     = []client.Volumes{{First: 1, Last: 1}}
	holding   = answerOf(client.Status{})
	lacking   = answerOf(client.Status{LackedVolumes: first})
	secure    = answerOf(client.Status{ArchivedVolumes: first})
	unread    = answerOf(client.Status{ArchivedVolumes: first, ShortVolumes: []client.VolumeCopies{{Volumes: first[0]}}})
	unmounted = answerOf(client.Status{ArchivedVolumes: first, UnreachableVolumes: first})
)

func answerOf(status client.Status) NodeAnswer {
	status.Ready, status.Full, status.Volumes = true, true, 1
	return NodeAnswer{Status: status}
}

func TestAVolumeCountsOnlyCopiesThatWereReadBackAndAreInReach(t *testing.T) {
	for _, c := range []struct {
		nodes  []NodeAnswer
		copies int
		absent Absence
	}{
		{[]NodeAnswer{holding, holding, lacking}, 2, Absence{}},
		{[]NodeAnswer{holding, secure, secure, unread}, 4, Absence{}},
		{[]NodeAnswer{lacking, unmounted, unread}, 0, Absence{Unread: []uint64{1}}},
		{[]NodeAnswer{lacking, unmounted}, 0, Absence{Away: []uint64{1}}},
		{[]NodeAnswer{lacking, {}}, 0, Absence{Lacked: []uint64{1}}},
	} {
		if copies, absent := CopiesOf(1, c.nodes), AbsenceOf(1, c.nodes); copies != c.copies || fmt.Sprint(absent) != fmt.Sprint(c.absent) {
			t.Errorf("got %d and %+v, want %d and %+v", copies, absent, c.copies, c.absent)
		}
	}
}

func TestARegionIsNotHealthyWhileOnlyAMinorityCanReadItsArchive(t *testing.T) {
	for readers, healthy := range []bool{true, false, false, true, true, true} {
		nodes := slices.Concat(slices.Repeat([]NodeAnswer{secure}, readers), slices.Repeat([]NodeAnswer{unmounted}, 5-readers))
		if status := (RegionStatus{Nodes: nodes}).Judged(); status.Healthy != healthy {
			t.Errorf("with %d nodes that can read it, the region %s", readers, status.Verdict)
		}
	}
}
