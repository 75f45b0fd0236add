package drill

import (
	"context"
	"errors"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/measure"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

// freeze stops Freeze nodes for one Stall, and returns when they were let go.
// The leader is among them unless SpareLeader.
func (d *Drill) freeze(ctx context.Context, region *localnet.Region) (thawed record.Time, err error) {
	leader, nodes, err := d.Leader(ctx, region)
	if err != nil {
		return 0, err
	}
	if !d.SpareLeader {
		nodes = append([]*localnet.Node{leader}, nodes...)
	}
	nodes = nodes[:d.Freeze]
	fault := record.Fault{Kind: "freeze", Region: region.ID, From: record.Now(), Outage: 2*len(nodes) > len(region.Nodes)}
	for _, node := range nodes {
		fault.Struck = append(fault.Struck, place(node))
		err = errors.Join(err, node.Pause())
	}
	defer d.EndFault(fault)
	d.Sayf("%v are frozen for %v", nodes, d.Stall)
	Sleep(ctx, d.Stall)
	for _, node := range nodes {
		err = errors.Join(err, node.Resume())
	}
	return record.Now(), errors.Join(err, d.Revive(ctx, nodes...))
}

// stalledAnswered returns how long after a thaw the last of the payments that were due
// before it had its answer. A member whose scan was stalled thinks within that time.
func stalledAnswered(orders []record.Order, thawed record.Time) (took time.Duration) {
	for i := range orders {
		if o := &orders[i]; o.Timed && o.Due < thawed {
			if measure.Of(o) == measure.Never {
				return measure.Never
			}
			took = max(took, o.Done.Sub(thawed))
		}
	}
	return took
}
