package drill

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

// starve does to Slow followers, and to a SlowLeader, what an overbooked host does
// to its guests: it stops each for about Stall, lets it run for about as long, and
// so on. Calling relent ends that, and records the fault.
func (d *Drill) starve(ctx context.Context, region *localnet.Region) (relent func() error, err error) {
	if d.Slow == 0 && !d.SlowLeader {
		return func() error { return nil }, nil
	}
	leader, followers, err := d.Leader(ctx, region)
	if err != nil {
		return nil, err
	}
	if d.Slow < 0 || d.Slow > len(followers) || d.Stall < time.Millisecond {
		return nil, fmt.Errorf("from 1 to %d followers can be slow, and for 1ms at a time or more", len(followers))
	}
	slow := followers[:d.Slow]
	if d.SlowLeader {
		slow = append(slow, leader)
	}
	fault := record.Fault{Kind: "starvation", Region: region.ID, From: record.Now()}
	ctx, cancel := context.WithCancel(ctx)
	var hosts errgroup.Group
	for _, node := range slow {
		fault.Struck = append(fault.Struck, place(node))
		hosts.Go(func() error { return d.stutter(ctx, node) })
	}
	return func() error {
		defer d.EndFault(fault)
		cancel()
		return hosts.Wait()
	}, nil
}

func (d *Drill) stutter(ctx context.Context, node *localnet.Node) error {
	random := d.Rand(fmt.Sprint("starving ", node))
	for Sleep(ctx, between(random, d.Stall/2, d.Stall*3/2)) {
		end, err := d.stall(node)
		if err != nil {
			return err
		}
		Sleep(ctx, between(random, d.Stall/2, d.Stall*3/2))
		if err := end(); err != nil {
			return err
		}
	}
	return nil
}

func (d *Drill) stall(node *localnet.Node) (end func() error, err error) {
	if d.SlowDisks {
		return delaySyncs(node, d.Stall), nil
	}
	return node.Resume, node.Pause()
}
