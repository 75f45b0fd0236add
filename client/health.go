package client

import (
	"context"

	"kestrelsound.coop/islandline/charter"
)

const healthCargoPath = "/v1/cargo/health"

// RegionReports are the newest that have reached one node, by link or by boat.
type RegionReports struct {
	Time    charter.Time   `json:"time" doc:"The present, for reckoning ages"`
	Regions []RegionReport `json:"regions" doc:"Every region in the charter, or none below level 4"`
}

// A RegionReport is what a region last signed about its health.
type RegionReport struct {
	Region string          `json:"region"`
	Made   charter.Time    `json:"made,omitempty" doc:"Absent if no report has come"`
	Ready  int             `json:"nodes_ready"`
	Alarms []ReportedAlarm `json:"alarms" doc:"The most urgent first. region_silent is added once the report is a day old"`
}

// A ReportedAlarm has no details, since those name members and sums.
type ReportedAlarm struct {
	Code    string       `json:"code"`
	Urgency Urgency      `json:"urgency" enum:"now,today,soon"`
	Since   charter.Time `json:"since,omitempty"`
}

// HealthDelivery counts the reports that a drive brought.
type HealthDelivery struct {
	Fresh      int `json:"fresh" doc:"Those that were news"`
	Unbelieved int `json:"unbelieved" doc:"Those that no present node signed, or that are dated in the future"`
}

// RegionReports needs the key of a trustee, or of any region's officer. It works with no quorum.
func (c *Client) RegionReports(ctx context.Context) (RegionReports, error) {
	return fetchJSON[RegionReports](ctx, c, get("/v1/regions"))
}

// LoadHealth returns every report that the region has, sealed for a drive, or nothing below level 4.
// It needs the key of one of its officers, and works with no quorum.
func (c *Client) LoadHealth(ctx context.Context) ([]byte, error) {
	return c.fetch(ctx, get(healthCargoPath))
}

// UnloadHealth hands the region what LoadHealth returned at another. A node of which the sender
// had not heard cannot open that, so a refusal stands only once each node in reach has been asked.
func (c *Client) UnloadHealth(ctx context.Context, sealed []byte) (HealthDelivery, error) {
	unload := post(healthCargoPath, sealed)
	delivery, refusal := fetchJSON[HealthDelivery](ctx, c, unload)
	for unasked := *c; CodeOf(refusal) == CodeMalformed && !c.once && unasked.allowed != 0; {
		finding, cancel := context.WithTimeout(ctx, patience)
		n, err := unasked.findNodeBy(finding, get("/v1/status")) // It need not be ready.
		if cancel(); err != nil {
			break
		}
		if delivery, err := fetchJSON[HealthDelivery](ctx, c.Pin(n.position).Once(), unload); err == nil {
			return delivery, nil
		}
		unasked.allowed &^= n.alone()
	}
	return delivery, refusal
}
