package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

const (
	slowSync    = 50 * time.Millisecond
	slowNetwork = 100 * time.Millisecond
	// A throttled node runs for about throttleTurn, and is then stopped nine times as long.
	throttleTurn = 2 * time.Millisecond
)

// A mishap is a way for a leader to fail.
type mishap struct {
	// proxied and slowSyncs say what the network must be planned with.
	proxied, slowSyncs bool
	// begin returns a function that ends the mishap, short of starting the node again.
	begin func(d *Drill, leader *localnet.Node) (end func() error, err error)
}

var mishaps = map[string]mishap{
	"kill":    {begin: kill},
	"pause":   {begin: pause},
	"mute":    {begin: cutPower},
	"deaf":    {begin: deafen, proxied: true},
	"cpu":     {begin: throttle},
	"disk":    {begin: slowDisk, slowSyncs: true},
	"network": {begin: delayMessages, proxied: true},
}

// strike lets a mishap befall a region's leader. Calling mend ends it, waits until the
// node answers again, and records the fault.
func (d *Drill) strike(ctx context.Context, kind string, leader *localnet.Node) (mend func() error, err error) {
	fault := record.Fault{Kind: kind, Region: leader.Region.ID, From: record.Now(), Struck: []record.Node{place(leader)}}
	end, err := mishaps[kind].begin(d, leader)
	if err != nil {
		return nil, fmt.Errorf("%s of %v: %w", kind, leader, err)
	}
	return func() error {
		defer d.EndFault(fault)
		return errors.Join(end(), d.Revive(ctx, leader))
	}, nil
}

func kill(_ *Drill, leader *localnet.Node) (end func() error, err error) {
	return func() error { return nil }, leader.Kill()
}

func pause(_ *Drill, leader *localnet.Node) (end func() error, err error) {
	return leader.Resume, leader.Pause()
}

// cutPower has the node vanish with no reset: neither peers nor clients hear from it
// until it boots again, without the mark that it kept in memory.
func cutPower(_ *Drill, leader *localnet.Node) (end func() error, err error) {
	return func() error { return errors.Join(leader.Kill(), os.RemoveAll(leader.RunDir())) }, leader.Pause()
}

func deafen(d *Drill, leader *localnet.Node) (end func() error, err error) {
	for _, other := range leader.Region.Nodes {
		d.Net.CutNodes(other, leader)
	}
	return func() error {
		d.Net.HealNodesOf(leader.Region)
		return nil
	}, nil
}

// throttle leaves the node a tenth of its processor.
func throttle(_ *Drill, leader *localnet.Node) (end func() error, err error) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() {
		var err error
		for ran := throttleTurn; err == nil && ctx.Err() == nil; {
			err = leader.Pause()
			Sleep(ctx, 9*ran)
			err = errors.Join(err, leader.Resume())
			resumed := time.Now()
			Sleep(ctx, throttleTurn)
			ran = time.Since(resumed) // A sleep this short overruns.
		}
		ended <- err
	}()
	return func() error {
		cancel()
		return <-ended
	}, nil
}

func slowDisk(_ *Drill, leader *localnet.Node) (end func() error, err error) {
	return delaySyncs(leader, slowSync), nil
}

func delaySyncs(node *localnet.Node, by time.Duration) (end func() error) {
	node.DelaySyncs(by)
	return func() error {
		node.DelaySyncs(0)
		return nil
	}
}

func delayMessages(d *Drill, leader *localnet.Node) (end func() error, err error) {
	d.Net.Delay(leader, slowNetwork)
	return func() error {
		d.Net.Delay(leader, 0)
		return nil
	}, nil
}
