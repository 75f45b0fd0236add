package drill

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/measure"
	"kestrelsound.coop/islandline/internal/localnet"
)

// steady is an ordinary busy minute, and what it costs on disk.
func steady(ctx context.Context, d *Drill) error {
	region, err := d.StartUsual(ctx, localnet.Plan{})
	if err != nil {
		return err
	}
	spec := d.chosen(region)
	spec.For = d.Lasting(time.Minute)
	if d.Phones && d.Freeze > 0 {
		spec.Phones.Stall = d.Stall
	}
	pay := func() error {
		relent, err := d.starve(ctx, region)
		if err != nil {
			return err
		}
		defer d.steal(ctx, region)()
		d.Sayf("offering %.0f payments a second for %v", spec.Rate, spec.For)
		load := d.Offer(ctx, spec)
		if d.Freeze == 0 {
			load.Wait()
			return relent()
		}
		Sleep(ctx, spec.For/4)
		thawed, err := d.freeze(ctx, region)
		load.Wait()
		orders := d.Record.Record().Orders
		d.Figure("recovery_s", recovery(orders, thawed))
		d.Figure("stalled_answered_s", stalledAnswered(orders, thawed))
		return errors.Join(err, relent())
	}
	if d.Network != "" {
		return pay()
	}
	_, followers, err := d.Leader(ctx, region)
	if err != nil {
		return err
	}
	before, err := d.storedBytes(ctx, followers[0])
	if err != nil {
		return err
	}
	if err := pay(); err != nil {
		return err
	}
	after, err := d.storedBytes(ctx, followers[0])
	latency := d.Latency(0, 0)
	d.Figure("disk_bytes_per_payment", float64(after-before)/float64(max(1, latency.Acknowledged+latency.Refused)))
	return err
}

// storedBytes sizes a node's data, its raft log aside. The node is stopped
// meanwhile, so that nothing is missed for being still in memory.
func (d *Drill) storedBytes(ctx context.Context, node *localnet.Node) (int64, error) {
	if err := node.Stop(); err != nil {
		return 0, err
	}
	all, err1 := measure.DiskBytes(node.DataDir())
	log, err2 := measure.DiskBytes(filepath.Join(node.DataDir(), "log"))
	return all - log, errors.Join(err1, err2, d.Revive(ctx, node))
}
