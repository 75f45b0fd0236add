package survey

import (
	"fmt"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/alarm"
)

// A finding is one alarm, with the nodes that it is of.
type finding struct {
	client.Alarm
	Nodes []NodeAnswer
}

// Findings returns each alarm once, the most urgent first.
func Findings(nodes []NodeAnswer, raisedBy func(NodeAnswer) []client.Alarm) (found []finding) {
	for _, node := range nodes {
		for _, raised := range raisedBy(node) {
			raised = alarm.Advise(raised)
			at := slices.IndexFunc(found, func(f finding) bool { return f.Alarm == raised })
			if at < 0 {
				at, found = len(found), append(found, finding{Alarm: raised})
			}
			found[at].Nodes = append(found[at].Nodes, node)
		}
	}
	slices.SortStableFunc(found, func(a, b finding) int { return a.Urgency.Compare(b.Urgency) })
	return found
}

var outageDetails = map[string]string{
	alarm.RegionDown:   "fewer than three nodes say that they can take payments",
	alarm.RegionAtRisk: "two nodes are out of service",
	alarm.NodeDown:     "a node is out of reach",
	alarm.NodeWaiting:  "a node runs, and cannot answer members",
}

// Outages returns the alarms that no node can raise of itself.
func Outages(nodes []NodeAnswer) func(NodeAnswer) []client.Alarm {
	ready := len(slices.DeleteFunc(slices.Clone(nodes), func(node NodeAnswer) bool { return !node.Ready }))
	return func(node NodeAnswer) []client.Alarm {
		if node.Ready {
			return nil
		}
		code := alarm.OfOutage(ready, node.Error != "")
		return []client.Alarm{{Code: code, Detail: outageDetails[code]}}
	}
}

func (f finding) Numbers() string {
	var ids []charter.NodeID
	for _, node := range f.Nodes {
		ids = append(ids, node.Node)
	}
	if len(ids) == 1 {
		return fmt.Sprint("node ", ids[0])
	}
	return fmt.Sprint("nodes ", ids)
}

func (f finding) Machines() string {
	var machines []string
	for _, node := range f.Nodes {
		if node.Site == "" {
			machines = append(machines, node.Address)
		} else {
			machines = append(machines, fmt.Sprintf("%s at %q", node.Address, node.Site))
		}
	}
	return strings.Join(machines, ", ")
}

func DescribeUrgency(urgency client.Urgency) string {
	switch urgency {
	case client.Now:
		return "Act NOW"
	case client.Soon:
		return "Act this week"
	}
	return "Act today"
}
