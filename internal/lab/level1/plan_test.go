package level1

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"os/exec"
	"sync"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/lab/releasetest"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

//go:embed testdata/planner.go
var plannerSource []byte

var planner = sync.OnceValues(func() (string, error) { return releasetest.BuildTool(context.Background(), plannerSource) })

// A draftPlan is what the stories read of the previous release's audit.Plan.
type draftPlan struct {
	Corrections, Unproved []order.ExportCorrection
	Stops                 []order.Stop
	Missing               []audit.Missing
	Provisional           []charter.RegionID
	Unread                []charter.AccountID
}

func (d *disaster) planFrom(region *ledgertest.Region, files ...[]byte) (plan draftPlan) {
	d.Helper()
	var amendments [][]byte
	for notice := range region.View.NoticesOf(ledger.Amendment, 0) {
		amendments = append(amendments, notice.Raw)
	}
	program, err := planner()
	d.check(err)
	request, err := json.Marshal(map[string]any{"Founding": d.Sign(d.Founding.Draft()), "Amendments": amendments, "Files": files, "Region": region.ID})
	d.check(err)
	process := exec.CommandContext(d.Context(), program)
	process.Stdin, process.Stderr = bytes.NewReader(request), d.Output()
	answer, err := process.Output()
	d.check(err)
	d.check(json.Unmarshal(answer, &plan))
	return plan
}

func (d *disaster) check(err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}
