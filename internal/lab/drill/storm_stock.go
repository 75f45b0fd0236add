package drill

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/lab/drill/errand"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

// takeStock does what members and operators would on the morning after a storm.
func (d *Drill) takeStock(ctx context.Context, towns []*errand.Town) {
	ctx, cancel := context.WithTimeout(ctx, 3*patience)
	defer cancel()
	d.Sayf("taking stock")
	for _, node := range d.ownNodes() {
		if d.awaitWhole(ctx, node) != nil {
			break // The run has failed, and each of the others could wait out its own patience.
		}
	}
	for _, town := range towns {
		town.Count(ctx)
	}
	d.audit(ctx, 10*time.Second)
	for _, node := range d.ownNodes() {
		d.hearAlarms(ctx, node)
	}
}

// awaitWhole demands that a node fetch, unaided, all the history that the storm took from it.
func (d *Drill) awaitWhole(ctx context.Context, node *localnet.Node) error {
	var err error
	for deadline := time.Now().Add(patience); ; {
		d.supervise(ctx)
		asking, cancel := context.WithTimeout(ctx, time.Second)
		err = node.WaitWhole(asking)
		cancel()
		if err == nil || time.Now().After(deadline) || ctx.Err() != nil {
			break
		}
	}
	d.Record.AddErrand(record.Errand{
		Topic: record.Alarms, At: record.Now(), Account: record.Account{Region: node.Region.ID},
		What: fmt.Sprint("what is missing from ", node), Saw: fmt.Sprint(err), Want: "<nil>",
	})
	return err
}

// audit runs the product's own, and repeats it only while a fault kept a backup
// from arriving. Another attempt may ask another replica, so a backup that came
// whole gets no second chance. Dying is how long a node may take to exit.
func (d *Drill) audit(ctx context.Context, dying time.Duration) {
	var err error
	attempts := 0
	for again := true; again && attempts <= stormRegions; attempts++ {
		d.supervise(ctx)
		var verdict, complaint strings.Builder
		command := exec.CommandContext(ctx, d.Net.Binary, "audit", "--deep", "--settled", "--dir", d.Net.Dir)
		command.Stdout, command.Stderr = &verdict, &complaint
		if err = command.Run(); err != nil {
			err = fmt.Errorf("%w:\n%s%s", err, &verdict, &complaint)
			d.Sayf("the audit failed: %v", err)
		}
		again = err != nil && verdict.Len() == 0 && d.interrupted(ctx, dying, command.ProcessState.ExitCode(), complaint.String())
	}
	d.Figure("audit_attempts", attempts)
	d.Record.AddErrand(record.Errand{Topic: record.Audits, At: record.Now(), What: "the audit's error", Saw: fmt.Sprint(err), Want: "<nil>"})
}

// interrupted reports whether an audit met a busy region, or lost a node that has
// stopped. A backup reads all of a store, so its node may only now find the damage
// that the storm did to it. The supervisor judges whether that is why it stopped.
func (d *Drill) interrupted(ctx context.Context, dying time.Duration, exit int, complaint string) bool {
	const busy, unknown = 4, 5
	if exit != unknown && !strings.HasPrefix(complaint, "islandline: fetching the history of ") {
		return exit == busy
	}
	ctx, cancel := context.WithTimeout(ctx, dying)
	defer cancel()
	for !slices.ContainsFunc(d.ownNodes(), (*localnet.Node).Died) {
		if !Sleep(ctx, 50*time.Millisecond) {
			return false
		}
	}
	return true
}

// hearAlarms allows only the alarm that tells of a damaged store, long since healed.
func (d *Drill) hearAlarms(ctx context.Context, node *localnet.Node) {
	d.awaitMending(ctx, node)
	d.supervise(ctx)
	status, err := node.Client().As(node.Region.Operator).Status(ctx)
	alarms := slices.DeleteFunc(status.Alarms, func(alarm client.Alarm) bool { return alarm.Code == "store_set_aside" })
	d.Record.AddErrand(record.Errand{
		Topic: record.Alarms, At: record.Now(), Account: record.Account{Region: node.Region.ID},
		What: fmt.Sprint("the alarms of ", node), Saw: fmt.Sprint(alarms, err), Want: "[] <nil>",
	})
}

// awaitMending waits while a node keeps a damaged store. It must patch that, or stop by itself
// to fetch another. If it never does, its alarm stands.
func (d *Drill) awaitMending(ctx context.Context, node *localnet.Node) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	isDamage := func(alarm client.Alarm) bool { return alarm.Code == "store_damaged" }
	for {
		d.supervise(ctx)
		status, err := node.Client().Once().As(node.Region.Operator).Status(ctx)
		if err == nil && !slices.ContainsFunc(status.Alarms, isDamage) || !Sleep(ctx, 200*time.Millisecond) {
			return
		}
	}
}
