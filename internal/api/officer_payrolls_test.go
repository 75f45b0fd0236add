package api_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/internal/api"
)

func TestAPayrollsPlanMayBeLongerThanAHostMayLeaveUnread(t *testing.T) {
	const rows = 50_000
	r := start(t)
	var file []byte
	for i := range rows { // JSON spells each < in six bytes.
		file = fmt.Appendf(file, "%s,0.01,%s%d\n", r.Network.Charter.FormatAddress(r.at(alice)), strings.Repeat("<", 130), i)
	}
	got := r.request("POST /v1/payrolls?run=dividend", r.pass(r.officers.Treasurer), file)
	var plan api.PayrollPlan
	if err := json.Unmarshal(got.body, &plan); err != nil || len(plan.Rows) != rows || len(got.body) < 40<<20 {
		t.Errorf("the plan has %d rows in %d bytes: %v %v", len(plan.Rows), len(got.body), err, got.problem)
	}
}
