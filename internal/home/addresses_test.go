package home

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
)

func TestARegionThatOthersCanReachIsNoRehearsalUnlessItsSettingsSaySo(t *testing.T) {
	for _, node := range []struct {
		peer          string
		setting, want bool
	}{
		{"10.1.0.11:7401", false, false},
		{"skerry1.kestrel.internal:7401", false, false},
		{"10.1.0.11:7401", true, true},
		{"127.0.0.1:7401", false, true},
	} {
		region := &charter.Region{Nodes: []charter.Node{{Peer: node.peer}}}
		if got := (Config{Rehearsal: node.setting}).IsRehearsal(region); got != node.want {
			t.Errorf("%+v is a rehearsal: %v", node, got)
		}
	}
}
