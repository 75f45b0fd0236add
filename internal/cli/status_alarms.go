package cli

import (
	"slices"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/survey"
)

func describeAlarms(p *describe.Page, nodes []survey.NodeAnswer) {
	out := survey.Outages(nodes)
	describeRaised(p, "ALARM", nodes, func(node survey.NodeAnswer) []client.Alarm { return slices.Concat(out(node), node.Alarms) })
	describeRaised(p, "Warning", nodes, func(node survey.NodeAnswer) []client.Alarm { return node.Warnings })
}

// describeRaised says who raised each alarm, unless all did.
func describeRaised(p *describe.Page, label string, nodes []survey.NodeAnswer, raisedBy func(survey.NodeAnswer) []client.Alarm) {
	for _, f := range survey.Findings(nodes, raisedBy) {
		where, machines := "", "all machines"
		if len(f.Nodes) < len(nodes) {
			where, machines = " (on "+f.Numbers()+")", f.Machines()
		}
		p.Line("  %s %s: %s%s", label, f.Code, f.Detail, where)
		p.Line("    %s, for %s: %s", survey.DescribeUrgency(f.Urgency), machines, f.Next)
	}
}
