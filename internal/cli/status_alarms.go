package cli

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
	nodes []nodeAnswer
}

// findings returns each alarm once, the most urgent first.
func findings(nodes []nodeAnswer, raisedBy func(nodeAnswer) []client.Alarm) (found []finding) {
	for _, node := range nodes {
		for _, raised := range raisedBy(node) {
			raised = alarm.Advise(raised)
			at := slices.IndexFunc(found, func(f finding) bool { return f.Alarm == raised })
			if at < 0 {
				at, found = len(found), append(found, finding{Alarm: raised})
			}
			found[at].nodes = append(found[at].nodes, node)
		}
	}
	slices.SortStableFunc(found, func(a, b finding) int { return a.Urgency.Compare(b.Urgency) })
	return found
}

// outages returns the alarms that no node can raise of itself.
func outages(nodes []nodeAnswer) func(nodeAnswer) []client.Alarm {
	ready := len(slices.DeleteFunc(slices.Clone(nodes), func(node nodeAnswer) bool { return !node.Ready }))
	return func(node nodeAnswer) []client.Alarm {
		switch {
		case node.Ready:
			return nil
		case ready < charter.Majority:
			return []client.Alarm{{Code: alarm.RegionDown, Detail: "fewer than three nodes say that they can take payments"}}
		case ready == charter.Majority:
			return []client.Alarm{{Code: alarm.RegionAtRisk, Detail: "two nodes are out of service"}}
		case node.Error != "":
			return []client.Alarm{{Code: alarm.NodeDown, Detail: "a node is out of reach"}}
		}
		return []client.Alarm{{Code: alarm.NodeWaiting, Detail: "a node runs, and cannot answer members"}}
	}
}

func describeAlarms(p *page, nodes []nodeAnswer) {
	out := outages(nodes)
	describeRaised(p, "ALARM", nodes, func(node nodeAnswer) []client.Alarm { return slices.Concat(out(node), node.Alarms) })
	describeRaised(p, "Warning", nodes, func(node nodeAnswer) []client.Alarm { return node.Warnings })
}

// describeRaised says who raised each alarm, unless all did.
func describeRaised(p *page, label string, nodes []nodeAnswer, raisedBy func(nodeAnswer) []client.Alarm) {
	for _, f := range findings(nodes, raisedBy) {
		where, machines := "", "all machines"
		if len(f.nodes) < len(nodes) {
			where, machines = " (on "+f.numbers()+")", f.machines()
		}
		p.line("  %s %s: %s%s", label, f.Code, f.Detail, where)
		p.line("    %s, for %s: %s", describeUrgency(f.Urgency), machines, f.Next)
	}
}

func (f finding) numbers() string {
	var ids []charter.NodeID
	for _, node := range f.nodes {
		ids = append(ids, node.Node)
	}
	if len(ids) == 1 {
		return fmt.Sprint("node ", ids[0])
	}
	return fmt.Sprint("nodes ", ids)
}

func (f finding) machines() string {
	var machines []string
	for _, node := range f.nodes {
		if node.Site == "" {
			machines = append(machines, node.Address)
		} else {
			machines = append(machines, fmt.Sprintf("%s at %q", node.Address, node.Site))
		}
	}
	return strings.Join(machines, ", ")
}

func describeUrgency(urgency client.Urgency) string {
	switch urgency {
	case client.Now:
		return "Act NOW"
	case client.Soon:
		return "Act this week"
	}
	return "Act today"
}
