package survey

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/alarm"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/keyring"
)

// Reports returns what each region last signed of its health, as one region has heard it: the first watcher's that answers,
// or else the first of all that does. It is empty without the key of a trustee or an officer, and below level 4.
func (sv *Surveyor) Reports(watchers []*keyring.Actor, answers []RegionStatus) map[string]client.RegionReport {
	secret := watchers[0].Key.Secret
	if secret == nil {
		secret = sv.keys.AnyOfficer()
	}
	var names []string
	for _, by := range watchers {
		names = append(names, by.Region.Name)
	}
	for _, status := range answers {
		names = append(names, status.Region)
	}
	for _, name := range names {
		if secret == nil || !slices.ContainsFunc(answers, func(status RegionStatus) bool { return status.Region == name && status.Answers() }) {
			continue
		}
		if region, err := sv.Connect(sv.Charter.RegionNamed(name).ID); err == nil {
			return askReports(sv.Ctx, region.As(secret))
		}
	}
	return nil
}

// Answers reports whether any of the region's nodes did.
func (status RegionStatus) Answers() bool {
	return slices.ContainsFunc(status.Nodes, func(node NodeAnswer) bool { return node.Error == "" })
}

// askReports takes the newest that any node has, since one may have been away.
func askReports(ctx context.Context, region *client.Client) map[string]client.RegionReport {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	heard := make([]client.RegionReports, len(region.Nodes()))
	var asking sync.WaitGroup
	for i := range heard {
		asking.Go(func() {
			var err error
			if heard[i], err = region.Pin(i).Once().RegionReports(ctx); client.CodeOf(err) == client.CodePassExpired {
				heard[i], _ = region.Pin(i).Once().RegionReports(ctx)
			}
		})
	}
	asking.Wait()
	newest := map[string]client.RegionReport{}
	for _, one := range heard {
		for _, report := range one.Regions {
			if held, found := newest[report.Region]; !found || report.Made > held.Made {
				newest[report.Region] = report
			}
		}
	}
	return newest
}

// Heed keeps a region's report, unless the region has just told this desk its alarms itself.
func (h *RegionHealth) Heed(reports map[string]client.RegionReport) {
	h.Report = nil
	if report, found := reports[h.Region]; found && !(h.Current && h.AlarmsSeen) {
		h.Report, h.Heard = &report, max(h.Heard, report.Made)
	}
}

// GoesByReport reports whether that is the newest word of an unreachable region.
func (h RegionHealth) GoesByReport() bool {
	return !h.Current && h.Report != nil && h.Report.Made > h.Answered
}

// reported returns the report's alarms that still count. Those of a report that is older than the region's last answer may have ended.
func (h RegionHealth) reported() []client.ReportedAlarm {
	if h.Report == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(h.Report.Alarms), func(raised client.ReportedAlarm) bool {
		return !h.Current && !h.GoesByReport() && raised.Code != alarm.RegionSilent
	})
}

func (h RegionHealth) describeReport(now charter.Time) string {
	var parts []string
	for _, raised := range h.reported() {
		part := DescribeUrgency(raised.Urgency) + ": " + describe.Harmless(raised.Code)
		if raised.Since != 0 {
			part += ", raised " + describe.Ago(raised.Since, now)
		}
		parts = append(parts, part)
	}
	words := strings.Join(parts, "; ")
	if h.Report == nil || h.Report.Made == 0 || !h.Current && !h.GoesByReport() {
		return words
	} else if words == "" {
		words = "no alarm"
	}
	return fmt.Sprintf("Reported %s: %s", describe.Ago(h.Report.Made, now), words)
}
