package api_test

import (
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

func TestOnlyOfficersAndTrusteesReadTheRegionsReports(t *testing.T) {
	r := start(t)
	own, other := r.Network.Regions[1], r.Network.Regions[2]
	node := r.client.Pin(0)
	sealed := must(node.As(own.Operator).LoadHealth(t.Context()))(t)
	for _, reader := range []*charter.Secret{own.Operator, own.Registrars[0], other.Treasurer, r.Network.Trustees[2]} {
		all := must(node.As(reader).RegionReports(t.Context()))(t).Regions
		if len(all) != 2 || all[0].Made == 0 || all[1].Alarms[0].Code != "region_silent" {
			t.Errorf("the reports are %+v", all)
		}
	}
	refused(r.as(1).RegionReports(t.Context()))(t, client.CodeForbidden)
	refused(r.client.RegionReports(t.Context()))(t, client.CodeNoPass)
	refused(r.as(1).LoadHealth(t.Context()))(t, client.CodeForbidden)
	refused(r.as(1).UnloadHealth(t.Context(), sealed))(t, client.CodeForbidden)
	refused(node.As(own.Operator).UnloadHealth(t.Context(), sealed[1:]))(t, client.CodeMalformed)

	metrics := string(r.request("GET /metrics", r.pass(own.Operator), nil).body)
	for _, want := range []string{
		`islandline_report_age_seconds{about="r2"} +Inf`,
		`islandline_reported_alarm_seconds{about="r2",code="region_silent",urgency="today"} +Inf`,
	} {
		if !strings.Contains(metrics, want) {
			t.Errorf("the metrics lack %s", want)
		}
	}
}
