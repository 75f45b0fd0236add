package drill

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

// A busy host keeps a guest off its cores for one or a few of its own time slices.
const shortestTheft, longestTheft = 10 * time.Millisecond, 50 * time.Millisecond

func checkSteal(scenario string, o Options) error {
	switch {
	case !(o.Steal >= 0 && o.Steal < 1):
		return errors.New("--steal takes a share from 0 to below 1")
	case o.Steal > 0 && (scenario != "steady" && scenario != "flood" || o.Network != ""):
		return errors.New("--steal is for steady and flood, on nodes that the drill starts")
	}
	return nil
}

// steal withholds Options.Steal of every node's time, as a busy host does, until relent is called.
func (d *Drill) steal(ctx context.Context, region *localnet.Region) (relent func()) {
	if d.Steal == 0 {
		return func() {}
	}
	fault := record.Fault{Kind: "steal", Region: region.ID, From: record.Now()}
	ctx, cancel := context.WithCancel(ctx)
	var hosts sync.WaitGroup
	var stolen atomic.Int64
	for _, node := range region.Nodes {
		hosts.Go(func() { stolen.Add(int64(d.stealFrom(ctx, node))) })
	}
	return func() {
		cancel()
		hosts.Wait()
		d.Figure("stolen_share", float64(stolen.Load())/float64(len(region.Nodes))/float64(record.Now().Sub(fault.From)))
		d.EndFault(fault)
	}
}

// stealFrom lets the node run in proportion to how long each stall really took, since a sleep overruns.
func (d *Drill) stealFrom(ctx context.Context, node *localnet.Node) (stolen time.Duration) {
	random := d.Rand(fmt.Sprint("stealing from ", node))
	for ctx.Err() == nil {
		began := time.Now()
		node.Stall(func() { Sleep(ctx, between(random, shortestTheft, longestTheft)) })
		took := time.Since(began)
		stolen += took
		left := time.Duration(float64(took) * (1 - d.Steal) / d.Steal)
		Sleep(ctx, between(random, left/2, left*3/2))
	}
	return stolen
}
