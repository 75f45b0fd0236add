package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

// agedTimes are when things befell the region.
type agedTimes struct{ emptied, whole, blackout, powerBack record.Time }

// suffer goes through the faults, with calm before, between and after them.
func (a *ageing) suffer(ctx context.Context) (times agedTimes, err error) {
	lasting := a.Lasting(time.Minute)
	start := time.Now()
	Sleep(ctx, lasting/6)
	if err := a.restartFollower(ctx); err != nil {
		return times, err
	}
	Sleep(ctx, lasting/6)
	if times.emptied, err = a.emptyFollower(ctx, lasting/30); err != nil {
		return times, err
	}
	times.whole = record.Now()
	Sleep(ctx, max(lasting-time.Since(start), 2*time.Second+a.thinking()))
	if times.blackout, times.powerBack, err = a.blackOut(ctx); err != nil {
		return times, err
	}
	Sleep(ctx, lasting/2)
	return times, nil
}

// roles returns the leader, and one of the followers.
func (a *ageing) roles(ctx context.Context, purpose string) (leader, follower *localnet.Node, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if leader, err = a.region.Leader(ctx); err != nil {
		return nil, nil, err
	}
	followers := slices.DeleteFunc(slices.Clone(a.region.Nodes), func(n *localnet.Node) bool { return n == leader })
	return leader, followers[a.Rand(purpose).IntN(len(followers))], nil
}

func (a *ageing) restartFollower(ctx context.Context) error {
	_, node, err := a.roles(ctx, "restart")
	if err != nil {
		return err
	}
	from, err := a.perform(ctx, restarting(0, node))
	defer a.EndFault(record.Fault{Kind: "kill", Region: a.region.ID, From: from, Struck: []record.Node{place(node)}})
	if err != nil {
		return err
	}
	return a.timeReturn(ctx, "restart_s", from, node, (*localnet.Node).WaitReady)
}

// emptyFollower returns when the node is whole again. While it refills, the leader is
// killed, and then it is killed itself.
func (a *ageing) emptyFollower(ctx context.Context, apart time.Duration) (from record.Time, err error) {
	leader, node, err := a.roles(ctx, "empty")
	if err != nil {
		return 0, err
	}
	emptying := cue{0, fmt.Sprintf("kill %v, delete its data, and start it", node), func() error {
		return errors.Join(node.Kill(), os.RemoveAll(node.DataDir()), node.Start())
	}}
	from, err = a.perform(ctx, emptying, restarting(apart, leader), restarting(2*apart, node))
	defer a.EndFault(record.Fault{
		Kind: "empty disk", Region: a.region.ID, From: from,
		Struck: []record.Node{place(node), place(leader)}, Amnesic: []record.Node{place(node)},
	})
	if err != nil {
		return 0, err
	}
	if err := a.timeReturn(ctx, "votes_again_s", from, node, (*localnet.Node).WaitReady); err != nil {
		return 0, err
	}
	if err := a.timeReturn(ctx, "whole_again_s", from, node, (*localnet.Node).WaitWhole); err != nil {
		return 0, err
	}
	a.Figure("catch_up_s", record.Now().Sub(from))
	return from, a.awaitAll(ctx)
}

// blackOut leaves the nodes nothing that was in memory, the page cache included.
func (a *ageing) blackOut(ctx context.Context) (from, powerBack record.Time, err error) {
	const dark = 3 * time.Second
	fault := record.Fault{Kind: "blackout", Region: a.region.ID, Outage: true}
	for _, node := range a.region.Nodes {
		fault.Struck = append(fault.Struck, place(node))
	}
	fault.From, err = a.perform(ctx,
		cue{0, "cut the power of all five nodes, and empty their page caches", func() error {
			return errors.Join(a.eachNode((*localnet.Node).Kill), a.eachNode((*localnet.Node).Chill))
		}},
		cue{dark, "start all five", func() error {
			powerBack = record.Now()
			return a.eachNode((*localnet.Node).Start)
		}})
	defer a.EndFault(fault)
	if err != nil {
		return 0, 0, err
	}
	return fault.From, max(powerBack, fault.From.Add(dark)), a.awaitAll(ctx)
}

func (a *ageing) eachNode(do func(*localnet.Node) error) (err error) {
	for _, node := range a.region.Nodes {
		err = errors.Join(err, do(node))
	}
	return err
}

func (a *ageing) awaitAll(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return a.region.WaitReady(ctx)
}

// timeReturn reports how long after a fault a node was back, by some measure.
func (a *ageing) timeReturn(ctx context.Context, key string, from record.Time, node *localnet.Node, wait func(*localnet.Node, context.Context) error) error {
	// All of history must cross the network, and that may take a minute for each five million.
	waiting, cancel := context.WithTimeout(ctx, patience+time.Duration(a.total/5_000_000)*time.Minute)
	defer cancel()
	if err := wait(node, waiting); err != nil {
		return fmt.Errorf("%v did not come back%s: %w", node, excuse(node), err)
	}
	took := record.Now().Sub(from)
	a.Figure(key, took)
	a.Sayf("%v: %s is %.1f", node, key, took.Seconds())
	_, _ = a.Crowd.ReadAccountVia(ctx, a.Crowd.Popular(a.region.ID, 0), place(node))
	return nil
}
