package drill

import (
	"context"
	"errors"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/load"
	"kestrelsound.coop/islandline/internal/lab/drill/measure"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

const (
	marketBuyers = 10_000
	marketBurst  = 500 * time.Millisecond
	// marketEvery leaves an operator time to mend one mishap before the next.
	marketEvery = 15 * time.Second
)

// marketBursts names what befalls the leader in the middle of each burst. It lasts
// until every buyer has been answered.
var marketBursts = []string{calmBurst, "kill", "pause", "deaf", "mute"}

const calmBurst = "calm"

// market is a crowd paying one stall at once, five times over.
func market(ctx context.Context, d *Drill) error {
	if d.Network != "" && d.At == 0 {
		return errors.New("on another machine the leader is yours to fail, so say with --at when to begin")
	}
	region, err := d.StartUsual(ctx, localnet.Plan{Proxied: d.Network == ""})
	if err != nil {
		return err
	}
	// The stall starts with nothing, so that all it spends is takings.
	stall := d.Crowd.Popular(region.ID, 0)
	d.Crowd.Submit(ctx, record.Order{Content: record.Content{
		ID: load.NewID(d.Rand("float")), Payer: stall, Payee: d.Crowd.Popular(region.ID, 1), Amount: usualBalance,
	}})
	d.Follow(region, 0)
	var slowest, all time.Duration
	var decided int
	for i, kind := range marketBursts {
		var latency measure.Latency
		if d.Network == "" {
			latency, err = d.burst(ctx, region, stall, kind)
		} else {
			latency, err = d.burstOnCue(ctx, region, stall, kind, time.Duration(i)*marketEvery)
		}
		if err != nil {
			return err
		}
		took := d.burstTook(latency)
		slowest, all, decided = max(slowest, took), all+took, decided+latency.Acknowledged+latency.Refused
		d.Sayf("%s: all answered in %v, longest gap %v", kind, took.Round(time.Millisecond), latency.LongestGap.Round(time.Millisecond))
		d.Figure("burst_s", slowest)
		d.Figure(kind+"_burst_s", took)
		d.Figure(kind+"_gap_ms", latency.LongestGap)
	}
	d.Figure("payments_per_s", float64(decided)/all.Seconds())
	return nil
}

// burstTook runs from the first tap until every buyer is answered, and with phones, until
// every sale is on the stall's till too.
func (d *Drill) burstTook(latency measure.Latency) time.Duration {
	screens := d.Screens(latency.First)
	switch {
	case latency.Unanswered > 0 || screens.Unshown > 0:
		return measure.Never
	case d.Phones:
		return max(latency.Last, screens.LastShown).Sub(screens.FirstTap)
	}
	return latency.Last.Sub(latency.First)
}

func (d *Drill) burst(ctx context.Context, region *localnet.Region, stall record.Account, kind string) (measure.Latency, error) {
	buying, spending := d.marketLoads(region, stall, kind)
	buyers, spender := d.Crowd.Prepare(ctx, buying), d.Crowd.Prepare(ctx, spending)
	leader, _, err := d.Leader(ctx, region)
	if err != nil {
		return measure.Latency{}, err
	}
	d.profile(ctx, 0, d.thinking()+2*time.Second)
	buyers.Begin(ctx)
	Sleep(ctx, d.thinking())
	spender.Begin(ctx)
	Sleep(ctx, marketBurst/4+time.Duration(d.Rand(kind).Int64N(int64(marketBurst/2))))
	var mend func() error
	if kind != calmBurst {
		mend, err = d.strike(ctx, kind, leader)
	}
	buyers.Wait()
	spender.Wait()
	if mend != nil {
		err = mend()
	}
	// Each burst finds the region at rest, whatever befell the last.
	Sleep(ctx, time.Second)
	return d.Latency(buyers.Start, 0), err
}

// burstOnCue leaves the mishap to whoever runs the nodes.
func (d *Drill) burstOnCue(ctx context.Context, region *localnet.Region, stall record.Account, name string, after time.Duration) (measure.Latency, error) {
	buying, spending := d.marketLoads(region, stall, name)
	buyers, spender := d.Crowd.Prepare(ctx, buying), d.Crowd.Prepare(ctx, spending)
	if err := d.awaitCue(ctx, after); err != nil {
		return measure.Latency{}, err
	}
	buyers.Begin(ctx)
	Sleep(ctx, d.thinking())
	spender.Begin(ctx)
	buyers.Wait()
	spender.Wait()
	return d.Latency(buyers.Start, 0), nil
}

// marketLoads has each buyer pay once, and a third of them again in impatience.
// The stall tries to spend a little more than it takes, so it often runs dry.
func (d *Drill) marketLoads(region *localnet.Region, stall record.Account, name string) (buying, spending load.Spec) {
	const buyersForEachSpend = 20
	buyers := d.Rand("buyers " + name).Perm(d.Crowd.Members(region.ID))
	buying, spending = d.Usual(region), d.Usual(region)
	buying.Rate, buying.For = float64(d.Scaled(marketBuyers))/marketBurst.Seconds(), marketBurst
	buying.Retries, buying.Payee = 1.0/3, only(stall)
	buying.Payer = func(n int) record.Account {
		return d.Crowd.Member(region.ID, 1+buyers[n%len(buyers)])
	}
	spending.Rate, spending.For = buying.Rate/buyersForEachSpend, marketBurst
	spending.Payer, spending.MaxAmount = only(stall), usualAmount*buyersForEachSpend*5/4
	if d.Phones { // The stall spends through the Go client, and the figures are its buyers'.
		spending.Phones = nil
		spending.Untimed = true
	}
	return buying, spending
}
