package node

import (
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
)

func TestAMixOfProgramsIsAWarningAndThenAnAlarm(t *testing.T) {
	own, old := Program{"new", charter.Level2}, Program{Level: charter.Level1}
	start := time.Unix(1_800_000_000, 0)
	var m mix
	for _, step := range []struct {
		at    time.Duration
		heard map[charter.NodeID]Program
		want  string
	}{
		{0, map[charter.NodeID]Program{1: own}, ""},
		{2 * mixedGrace, map[charter.NodeID]Program{1: own, 2: old}, "warning"},
		{3*mixedGrace - time.Second, map[charter.NodeID]Program{1: own}, "warning"},
		{3 * mixedGrace, map[charter.NodeID]Program{1: own, 2: old}, "alarm"},
		{4 * mixedGrace, map[charter.NodeID]Program{1: own, 2: own}, ""},
	} {
		now, got := start.Add(step.at), ""
		m = m.after(now, own, []consensus.NodeID{1, 2}, step.heard)
		m.report(now, own, func(string, string, ...any) { got += "warning" }, func(string, string, ...any) { got += "alarm" })
		if got != step.want {
			t.Errorf("after %v there is %q, want %q", step.at, got, step.want)
		}
	}
}

func TestTheRegionsMaxLevelIsThatOfItsOldestProgram(t *testing.T) {
	own, patched, old := Program{"new", charter.Level2}, Program{"newer", charter.Level2}, Program{Level: charter.Level1}
	var m mix
	if got := m.maxLevel(charter.Level1); got != charter.Level1 {
		t.Errorf("before any member is asked it is %d", got)
	}
	for _, step := range []struct {
		heard map[charter.NodeID]Program
		want  charter.Level
	}{
		{map[charter.NodeID]Program{1: own, 2: old}, charter.Level1},
		{map[charter.NodeID]Program{1: own}, charter.Level1},
		{map[charter.NodeID]Program{1: own, 2: patched}, charter.Level2},
		{map[charter.NodeID]Program{1: own}, charter.Level2},
		{map[charter.NodeID]Program{1: own, 2: old}, charter.Level1},
	} {
		m = m.after(time.Time{}, own, []consensus.NodeID{1, 2}, step.heard)
		if got := m.maxLevel(charter.Level1); got != step.want {
			t.Errorf("on hearing %v it is %d, want %d", step.heard, got, step.want)
		}
	}
}
