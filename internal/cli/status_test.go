package cli

import (
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

// Whoever waits for health goes on to switch the old node off, or replace another.
func TestARegionIsNotHealthyUntilEveryNodeHasFinishedAReplacement(t *testing.T) {
	status := regionStatus{Nodes: slices.Repeat([]nodeAnswer{{Status: client.Status{Ready: true, Full: true}}}, charter.RegionSize)}
	if judged := status.judged(); !judged.Healthy {
		t.Fatalf("with five ready nodes it %s", judged.Verdict)
	}
	status.Nodes[2].Replacing = true
	if judged := status.judged(); judged.Healthy {
		t.Fatalf("in mid-replacement it %s", judged.Verdict)
	}
}

// The runbook has the operator empty the odd one out, or look at one node's disk.
func TestAnAlarmSaysWhichNodesRaisedItUnlessAllDid(t *testing.T) {
	fenced := client.Alarm{Code: "fenced", Detail: "read-only"}
	fromOne, fromThree := client.Alarm{Code: "replicas_differ", Detail: "from 1"}, client.Alarm{Code: "replicas_differ", Detail: "from 3"}
	var p page
	describeAlarms(&p, []nodeAnswer{
		{Status: client.Status{Node: 1, Alarms: []client.Alarm{fenced, fromThree}}},
		{Status: client.Status{Node: 2, Alarms: []client.Alarm{fenced, fromThree}}},
		{Status: client.Status{Node: 3, Alarms: []client.Alarm{fenced, fromOne}}},
	})
	for _, want := range []string{"read-only\n", "from 3 (on nodes [1 2])", "from 1 (on node 3)"} {
		if strings.Count(p.String(), want) != 1 {
			t.Errorf("%q is not once in:\n%s", want, p.String())
		}
	}
}
