package cli

import (
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/survey"
)

// Whoever waits for health goes on to switch the old node off, or replace another.
func TestARegionIsNotHealthyUntilEveryNodeHasFinishedAReplacement(t *testing.T) {
	status := survey.RegionStatus{Nodes: slices.Repeat([]survey.NodeAnswer{{Status: client.Status{Ready: true, Full: true}}}, charter.RegionSize)}
	if judged := status.Judged(); !judged.Healthy {
		t.Fatalf("with five ready nodes it %s", judged.Verdict)
	}
	status.Nodes[2].Replacing = true
	if judged := status.Judged(); judged.Healthy {
		t.Fatalf("in mid-replacement it %s", judged.Verdict)
	}
}

// The five that an old charter names may all say that they are ready, while their successor is down.
func TestARegionIsNotHealthyIfItHasANodeThatWasNotAsked(t *testing.T) {
	var status survey.RegionStatus
	var members []client.NodeStatus
	for id := charter.NodeID(1); id <= charter.RegionSize; id++ {
		members = append(members, client.NodeStatus{ID: id})
	}
	for _, member := range members {
		status.Nodes = append(status.Nodes, survey.NodeAnswer{Status: client.Status{Node: member.ID, Ready: true, Full: true, Nodes: members}})
	}
	if judged := status.Judged(); !judged.Healthy {
		t.Fatalf("with its five nodes it %s", judged.Verdict)
	}
	status.Nodes[3].Nodes = append(slices.Clone(members[1:]), client.NodeStatus{ID: 6})
	if judged := status.Judged(); judged.Healthy || !strings.Contains(judged.Verdict, "charter --update") {
		t.Fatalf("with a successor it %s", judged.Verdict)
	}
}

// The manual has the operator empty the odd one out, or look at one node's disk.
func TestAnAlarmSaysWhichNodesRaisedItUnlessAllDid(t *testing.T) {
	fenced := client.Alarm{Code: "fenced", Detail: "read-only"}
	fromOne, fromThree := client.Alarm{Code: "replicas_differ", Detail: "from 1"}, client.Alarm{Code: "replicas_differ", Detail: "from 3"}
	var p describe.Page
	describeAlarms(&p, []survey.NodeAnswer{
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

// Whoever waits for health goes on to empty another disk.
func TestARegionIsNotHealthyUntilEveryNodeHasAllOfHistory(t *testing.T) {
	status := survey.RegionStatus{Nodes: slices.Repeat([]survey.NodeAnswer{{Status: client.Status{Ready: true, Full: true, Volumes: 9}}}, charter.RegionSize)}
	status.Nodes[1].LackedVolumes = []client.Volumes{{First: 1, Last: 6}}
	status.Nodes[2].LackedVolumes = []client.Volumes{{First: 4, Last: 4}}
	if judged := status.Judged(); judged.Healthy {
		t.Fatalf("it %s", judged.Verdict)
	}
	status.Nodes[3] = survey.NodeAnswer{Error: "it is down"}
	var p describe.Page
	describeCopies(&p, 9, status.Nodes)
	if want := "3 of volumes 1 to 3, ONLY 2 of volume 4, 3 of volumes 5 to 6, 4 of volumes 7 to 9."; !strings.Contains(p.String(), want) {
		t.Errorf("%q is not in %q", want, p.String())
	}
}

// A leader says that it is ready for a moment after it has lost its followers.
func TestARegionIsNotSaidToTakePaymentsWithFewerThanThreeNodesReady(t *testing.T) {
	status := survey.RegionStatus{Nodes: slices.Repeat([]survey.NodeAnswer{{Error: "it is frozen"}}, charter.RegionSize)}
	for i := range status.Nodes {
		status.Nodes[i] = survey.NodeAnswer{Status: client.Status{Ready: true, Full: true}}
		verdict := status.Judged().Verdict
		if takes := strings.HasPrefix(verdict, "takes payments") || verdict == "is healthy"; takes != (i+1 >= 3) {
			t.Errorf("with %d ready it %s", i+1, verdict)
		}
	}
}

// A newcomer that has no ledger yet names the nodes of the founding charter.
func TestARetiredNodeIsNotSaidToBeMissingFromTheCharter(t *testing.T) {
	network := ledgertest.New(1)
	region := network.Founding.Regions[0]
	newcomer := ledgertest.New(2).Founding.Regions[1].Nodes[0]
	newcomer.ID = 6
	region.Nodes = append(slices.Clone(region.Nodes[1:]), newcomer)
	network.Amend(region)
	s := newSession(&office.Office{Charter: network.Charter}, nil)
	named := []client.NodeStatus{{ID: 1}, {ID: 7}}
	words := s.describeStatus(survey.RegionStatus{Region: region.Name, Nodes: []survey.NodeAnswer{{Status: client.Status{Node: 6, Nodes: named}}}})
	if strings.Count(words, "is missing from your charter") != 1 || !strings.Contains(words, "Node 7 is missing") {
		t.Errorf("it says:\n%s", words)
	}
}
