package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

var errElsewhere = errors.New("this scenario stops nodes, so it must start them itself")

// Leader waits for a region's leader, and returns it and the other nodes.
func (d *Drill) Leader(ctx context.Context, region *localnet.Region) (leader *localnet.Node, others []*localnet.Node, err error) {
	if d.Network != "" {
		return nil, nil, errElsewhere
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if leader, err = region.Leader(ctx); err != nil {
		return nil, nil, err
	}
	return leader, slices.DeleteFunc(slices.Clone(region.Nodes), func(n *localnet.Node) bool { return n == leader }), nil
}

// KillLeader kills a region's leader. Calling revive starts it again, waits until
// it answers, and records the fault.
func (d *Drill) KillLeader(ctx context.Context, region *localnet.Region) (revive func() error, err error) {
	leader, _, err := d.Leader(ctx, region)
	if err != nil {
		return nil, err
	}
	return d.strike(ctx, "kill", leader)
}

// countElections has the report say how many terms a region begins from now on.
func (d *Drill) countElections(ctx context.Context, region *localnet.Region) {
	before := latestTerm(ctx, region)
	d.elections = func(ctx context.Context) uint64 { return max(latestTerm(ctx, region), before) - before }
}

// latestTerm returns the highest term of the nodes that answer.
func latestTerm(ctx context.Context, region *localnet.Region) (term uint64) {
	for _, node := range region.Nodes {
		asking, cancel := context.WithTimeout(ctx, 3*time.Second)
		status, _ := node.Client().As(region.Operator).Once().Status(asking)
		cancel()
		term = max(term, status.Term)
	}
	return term
}

// EndFault records a fault as lasting until now.
func (d *Drill) EndFault(fault record.Fault) {
	fault.Until = record.Now()
	d.Record.AddFault(fault)
}

// Revive starts those of the nodes that are down, and waits until all answer.
func (d *Drill) Revive(ctx context.Context, nodes ...*localnet.Node) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, node := range nodes {
		if !node.Running() {
			if err := node.Start(); err != nil {
				return err
			}
		}
	}
	for _, node := range nodes {
		if err := node.WaitReady(ctx); err != nil {
			return fmt.Errorf("%v did not come back%s: %w", node, excuse(node), err)
		}
	}
	return nil
}

// excuse asks a node what it is waiting for.
func excuse(node *localnet.Node) string {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	status, err := node.Client().Once().Status(ctx)
	if err != nil {
		return ""
	}
	return fmt.Sprintf(", and says %q", status.WaitingFor)
}

// noteCrashes reports the nodes that are down, when a scenario has left all up.
func (d *Drill) noteCrashes() {
	for _, node := range d.ownNodes() {
		if !node.Running() {
			d.Record.AddIncident(fmt.Sprintf("%v is down at the end:\n%s", node, node.LogTail()))
		}
	}
}

// place returns a node's place in its region, as the record counts them.
func place(node *localnet.Node) record.Node {
	return record.Node(1 + slices.Index(node.Region.Nodes, node))
}
