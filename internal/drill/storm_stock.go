package drill

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/drill/errand"
	"kestrelsound.coop/islandline/internal/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

// takeStock does what members and operators would on the morning after a storm.
func (d *Drill) takeStock(ctx context.Context, towns []*errand.Town) {
	ctx, cancel := context.WithTimeout(ctx, 3*patience)
	defer cancel()
	d.Sayf("taking stock")
	for _, town := range towns {
		town.Count(ctx)
	}
	d.audit(ctx)
	for _, node := range d.ownNodes() {
		d.hearAlarms(ctx, node)
	}
}

// audit runs the product's own. A backup reads all of a store, so the node that
// makes it may only now find its damage, and stop. A verdict is never asked twice.
func (d *Drill) audit(ctx context.Context) {
	var verdict, complaint strings.Builder
	var err error
	for attempt := 0; verdict.Len() == 0 && attempt <= stormRegions; attempt++ {
		d.supervise(ctx)
		command := exec.CommandContext(ctx, d.Net.Binary, "audit", "--deep", "--settled", "--dir", d.Net.Dir)
		command.Stdout, command.Stderr = &verdict, &complaint
		err = command.Run()
	}
	if err != nil {
		err = fmt.Errorf("%w:\n%s%s", err, &verdict, &complaint)
	}
	d.Record.AddErrand(record.Errand{Topic: record.Audits, At: record.Now(), What: "the audit's error", Saw: fmt.Sprint(err), Want: "<nil>"})
}

// hearAlarms allows only the alarm that tells of a damaged store, long since healed.
func (d *Drill) hearAlarms(ctx context.Context, node *localnet.Node) {
	d.supervise(ctx)
	status, err := node.Client().As(node.Region.Operator).Status(ctx)
	alarms := slices.DeleteFunc(status.Alarms, func(alarm client.Alarm) bool { return alarm.Code == "store_set_aside" })
	d.Record.AddErrand(record.Errand{
		Topic: record.Alarms, At: record.Now(), Account: record.Account{Region: node.Region.ID},
		What: fmt.Sprint("the alarms of ", node), Saw: fmt.Sprint(alarms, err), Want: "[] <nil>",
	})
}
