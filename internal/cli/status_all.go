package cli

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/survey"
)

// showAll asks every region with the key of one region's operator or treasurer, and adds the reports that any officer or trustee may read.
func (s *session) showAll() error {
	watchers, err := s.keys.Watchers(keyring.Operator, keyring.Treasurer)
	if err != nil {
		return err
	}
	answers, err := s.survey.AskEveryRegion(watchers)
	if err != nil {
		return err
	}
	reports := s.survey.Reports(watchers, answers)
	now, known := charter.TimeOf(time.Now()), s.survey.LastKnownHealth()
	var all []survey.RegionHealth
	for i, region := range s.Charter.Regions {
		health := known[region.Name]
		health.Region, health.Current = region.Name, false
		if answers[i].Answers() {
			health = survey.HealthOf(region.Name, answers[i], now)
		}
		health.Heard = max(health.Heard, lastHeard(region.ID, answers))
		health.Heed(reports)
		if all = append(all, health); !health.Healthy() {
			err = failure.Finding
		}
	}
	s.survey.KeepHealth(all)
	slices.SortStableFunc(all, func(a, b survey.RegionHealth) int { return cmp.Compare(a.Rank(), b.Rank()) })
	return cmp.Or(s.report(all, "%s", describeHealth(all, now)), err)
}

func lastHeard(region charter.RegionID, answers []survey.RegionStatus) (heard charter.Time) {
	for _, status := range answers {
		for _, node := range status.Nodes {
			for _, peer := range node.Peers {
				if peer.ID == region {
					heard = max(heard, peer.LastHeard)
				}
			}
		}
	}
	return heard
}

func describeHealth(all []survey.RegionHealth, now charter.Time) string {
	var p describe.Page
	p.Line("region\tanswered\tlast word\tready\thealth")
	for _, h := range all {
		answered, heard, ready := describe.Ago(h.Answered, now), describe.Ago(h.Heard, now), fmt.Sprintf("%d of %d", h.Ready, charter.RegionSize)
		if h.Current {
			answered, heard = "now", "now"
		} else if h.GoesByReport() {
			ready = fmt.Sprintf("%d of %d", h.Report.Ready, charter.RegionSize)
		} else if h.Answered == 0 {
			ready = "?"
		}
		p.Line("%s\t%s\t%s\t%s\t%s", h.Region, answered, heard, ready, h.Verdict(now))
	}
	return p.String()
}
