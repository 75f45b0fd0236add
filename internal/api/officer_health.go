package api

import (
	"context"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/alarm/health"
)

// None of these needs a quorum, since a region that has lost it has most to tell.
func (s *officerAPI) addHealthRoutes() {
	serve(s.Server, route{pattern: "GET /v1/regions", name: "regionReports", summary: "See every region's alarms, as a trustee or any region's officer", access: member},
		s.regionReports)
	serve(s.Server, route{pattern: "GET /v1/cargo/health", name: "loadHealth", summary: "Fetch the regions' health reports, sealed for a drive",
		access: officer, local: true, limiter: s.operations},
		func(ctx context.Context, _ *struct{}) ([]byte, error) { return s.courier.LoadHealth(ctx) })
	s.handle(route{pattern: "POST /v1/cargo/health", name: "unloadHealth", summary: "Hand in the health reports that a drive brought",
		access: officer, local: true, limiter: s.operations, takes: binaryType, gives: client.HealthDelivery{}}, s.unloadHealth)
}

func (s *officerAPI) regionReports(ctx context.Context, _ *struct{}) (client.RegionReports, error) {
	if !s.holdsOffice(bearer(ctx)) {
		return client.RegionReports{}, refuse(client.CodeForbidden, "this needs the key of a trustee, or of some region's officer")
	}
	return s.courier.Health(), nil
}

func (s *officerAPI) unloadHealth(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
	sealed, err := s.readBody(w, r, health.MaxSealedBytes)
	if err != nil {
		return err
	}
	delivery, err := s.courier.UnloadHealth(ctx, sealed)
	if err != nil {
		return refuse(client.CodeMalformed, "the health reports are damaged, or sealed to other keys than this node's")
	}
	return writeJSON(w, delivery)
}

// collectReports labels each series with `about`, since `region` is the label of the node that is scraped.
func collectReports(metrics chan<- prometheus.Metric, all client.RegionReports) {
	for _, report := range all.Regions {
		about := series{metrics, prometheus.Labels{"about": report.Region}}
		about.gauge("report_age_seconds", "The age of a region's newest health report, or +Inf if none has come.", secondsSince(report.Made, all.Time))
		for _, raised := range report.Alarms {
			about.labels = prometheus.Labels{"about": report.Region, "code": raised.Code, "urgency": string(raised.Urgency)}
			about.gauge("reported_alarm_seconds", "The age of each alarm in that report.", secondsSince(raised.Since, all.Time))
		}
	}
}
