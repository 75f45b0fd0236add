package drill

import (
	"context"
	"os"
	"sync"
	"time"

	"kestrelsound.coop/islandline/internal/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

const agedPayments = 20_000_000

// aged is steady on a ledger with a long past, which some clients dig into. One
// follower is killed and restarted, and then another loses its disk. The load
// lasts until that one has caught up, and a minute at least.
func aged(ctx context.Context, d *Drill) error {
	region, err := d.StartUsual(ctx, localnet.Plan{})
	if err != nil {
		return err
	}
	past, total := d.Usual(region), d.Scaled(agedPayments)
	for tenth := range 10 {
		start := time.Now()
		d.Crowd.Fill(ctx, past, total*tenth/10, total*(tenth+1)/10)
		d.Sayf("%d payments made, lately %.0f a second", total*(tenth+1)/10, float64(total)/10/time.Since(start).Seconds())
	}
	oldest := past
	oldest.Rate, oldest.Again, oldest.Reads, oldest.Retries = past.Rate*past.Retries, true, 0, 0
	oldest.Untimed = d.Phones // They go by the Go client, and the figures are the phones'.
	lasting := d.Lasting(time.Minute)
	payments, retries := d.Offer(ctx, d.chosen(region)), d.Offer(ctx, oldest)
	defer retries.Stop()
	defer payments.Stop()

	var digger sync.WaitGroup
	digging, stop := context.WithCancel(ctx)
	digger.Go(func() { d.digHistory(digging, region) })
	defer digger.Wait()
	defer stop()

	Sleep(ctx, lasting/6)
	if err := d.timeReturn(ctx, region, "restart_s", false); err != nil {
		return err
	}
	Sleep(ctx, lasting/6)
	if err := d.timeReturn(ctx, region, "catch_up_s", true); err != nil {
		return err
	}
	Sleep(ctx, payments.Start.Add(lasting).Sub(record.Now()))
	return nil
}

// digHistory reads pages from anywhere in the longest histories.
func (d *Drill) digHistory(ctx context.Context, region *localnet.Region) {
	random := d.Rand("digging")
	var slowest time.Duration
	for Sleep(ctx, 50*time.Millisecond) {
		account, err := d.Crowd.ReadAccount(ctx, d.Crowd.Popular(region.ID, random.IntN(100)))
		if err != nil {
			continue
		}
		page, err := d.Crowd.ReadPage(ctx, record.Page{Account: account.Account, After: random.Uint64N(account.Seq + 1), Limit: 100})
		if err == nil {
			slowest = max(slowest, page.Done.Sub(page.Sent))
		}
	}
	d.Figure("slowest_deep_page_ms", slowest)
}

// timeReturn kills a follower, and times how long it takes to answer again.
func (d *Drill) timeReturn(ctx context.Context, region *localnet.Region, key string, emptied bool) error {
	_, followers, err := d.Leader(ctx, region)
	if err != nil {
		return err
	}
	node := followers[d.Rand(key).IntN(len(followers))]
	fault := record.Fault{Kind: "kill", Region: region.ID, From: record.Now(), Struck: []record.Node{place(node)}}
	if err := node.Kill(); err != nil {
		return err
	}
	if emptied {
		fault.Kind, fault.Amnesic = "empty disk", []record.Node{place(node)}
		if err := os.RemoveAll(node.DataDir()); err != nil {
			return err
		}
	}
	defer d.EndFault(fault)
	start := time.Now()
	if err := d.Revive(ctx, node); err != nil {
		return err
	}
	d.Figure(key, time.Since(start))
	d.Sayf("%v is back from its %s in %v", node, fault.Kind, time.Since(start).Round(time.Millisecond))
	_, _ = d.Crowd.ReadAccountVia(ctx, d.Crowd.Popular(region.ID, 0), place(node))
	return nil
}
