package node

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
)

func TestAbsentNodesAreKnownByTheirPlacesInTheCharter(t *testing.T) {
	nodes := []charter.Node{{ID: 1}, {ID: 3}, {ID: 4}, {ID: 33}, {ID: 4_000_000_000}}
	if absent := absentOf(nodes, []consensus.NodeID{33, 1, 4, 2}); absent != 0b10010 {
		t.Errorf("%05b are absent", absent)
	}
}

func TestTheRollIsCalledOnlyWhileANodeIsBusyAndForAWhileAfter(t *testing.T) {
	for asked, want := range map[int64]int{0: 0, 19: 0, 20: rollsAfterBusy} {
		var a attendance
		a.asked.Store(asked)
		calls := 0
		for range 2 * rollsAfterBusy {
			if a.isRollDue() {
				calls++
			}
		}
		if calls != want || a.interval() != quietInterval {
			t.Errorf("after %d questions it was called %d times, and is next due in %v", asked, calls, a.interval())
		}
	}
}

func TestClientsAreToldWhoIsAbsentOnlyByANodeThatServesWithAMajority(t *testing.T) {
	nodes := []charter.Node{{ID: 1}, {ID: 3}, {ID: 4}, {ID: 33}, {ID: 4_000_000_000}}
	for _, c := range []struct {
		serving []consensus.NodeID
		want    string
	}{
		{[]consensus.NodeID{1, 3, 4, 33, 4_000_000_000}, ""},
		{[]consensus.NodeID{33, 1, 4}, "3 4000000000"},
		{[]consensus.NodeID{1, 4}, ""},
		{[]consensus.NodeID{3, 4, 33}, ""},
	} {
		var a attendance
		for range hearsAllIn/quietInterval - 1 {
			if a.tell(nodes, c.serving, 1); a.ids.Load() != "" {
				t.Errorf("after %v it says %q", a.served, a.ids.Load())
			}
		}
		a.tell(nodes, c.serving, 1)
		if got := a.ids.Load(); got != c.want {
			t.Errorf("while %v serve, node 1 says %q and not %q", c.serving, got, c.want)
		}
	}
}
