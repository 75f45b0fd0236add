package health

import (
	"cmp"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/alarm"
)

// repeatAfter is how old a report gets while nothing changes. Two hundred regions' then cost each link 6 bytes a second.
const repeatAfter = time.Hour

// A Condition is what one node says of itself.
type Condition struct {
	Ready  bool
	Alarms []string
}

// Next returns the report that follows a region's last, given the conditions of the nodes that answer, and
// whether that is worth sending. An alarm that both have keeps its age. The caller says whose report it is.
func Next(last Report, nodes []Condition, now charter.Time) (next Report, due bool) {
	if isAhead(last.Made, now) {
		last = Report{}
	}
	next.Made = max(now, last.Made+1)
	var codes []string
	for _, node := range nodes {
		if codes = append(codes, node.Alarms...); node.Ready {
			next.Ready++
		}
	}
	if next.Ready < charter.RegionSize {
		codes = append(codes, alarm.OfOutage(int(next.Ready), len(nodes) < charter.RegionSize))
	}
	slices.SortFunc(codes, func(a, b string) int { return cmp.Or(urgencyOf(a).Compare(urgencyOf(b)), cmp.Compare(a, b)) })
	for _, code := range codes {
		raised := Alarm{code, next.Made}
		if at := slices.IndexFunc(last.Alarms, func(earlier Alarm) bool { return earlier.Code == code }); at >= 0 {
			raised = last.Alarms[at]
		}
		next.Alarms = append(next.Alarms, raised)
	}
	next.Node = last.Node // So that as many fit as did then.
	next = next.fitted()
	return next, next.Ready != last.Ready || !slices.Equal(next.Alarms, last.Alarms) || now-last.Made >= charter.Time(repeatAfter.Milliseconds())
}

// Backdated returns the report as of an earlier time, if a region that keeps that time would refuse it.
func (r Report) Backdated(to charter.Time) (_ Report, needed bool) {
	if !isAhead(r.Made, to) {
		return r, false
	}
	r.Made, r.Alarms = to, slices.Clone(r.Alarms)
	for i := range r.Alarms {
		r.Alarms[i].Since = min(r.Alarms[i].Since, to)
	}
	return r, true
}

func urgencyOf(code string) client.Urgency { return alarm.Advise(client.Alarm{Code: code}).Urgency }

// Describe returns what a board knows of each region, with an alarm for each that is silent.
// It is empty until the network has switched, since no region speaks before that.
func (b *Board) Describe(network *charter.Charter, now charter.Time) client.RegionReports {
	all := client.RegionReports{Time: now, Regions: []client.RegionReport{}}
	if network.NetworkLevel() < charter.GateHealth {
		return all
	}
	for i := range network.Regions {
		held, _ := b.Of(network, network.Regions[i].ID)
		raised := slices.Clone(held.Alarms)
		if held.Made == 0 {
			raised = []Alarm{{Code: alarm.RegionSilent}}
		} else if Silent(held.Made, now) {
			raised = append(raised, Alarm{alarm.RegionSilent, min(now, held.Made+charter.Time(SilentAfter.Milliseconds()))})
		}
		report := client.RegionReport{Region: network.Regions[i].Name, Made: held.Made, Ready: int(held.Ready), Alarms: []client.ReportedAlarm{}}
		for _, one := range raised {
			report.Alarms = append(report.Alarms, client.ReportedAlarm{Code: one.Code, Urgency: urgencyOf(one.Code), Since: one.Since})
		}
		slices.SortStableFunc(report.Alarms, func(a, b client.ReportedAlarm) int { return a.Urgency.Compare(b.Urgency) })
		all.Regions = append(all.Regions, report)
	}
	return all
}
