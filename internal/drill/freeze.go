package drill

import (
	"context"
	"errors"

	"kestrelsound.coop/islandline/internal/drill/record"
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
