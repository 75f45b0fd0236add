package drill

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelsound.coop/islandline/internal/lab/drill/load"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

const (
	strandedExports = 200_000
	rushLasts       = 10 * time.Second
	rushRate        = 8000
	// Others make so many payments a second meanwhile.
	bystanderRate = 400
)

// rush has members cancel stranded exports in no order, each in a request of her own. Only others' payments are timed.
func rush(ctx context.Context, d *Drill) error {
	e, exports, err := d.strand(ctx, "rush")
	if err != nil {
		return err
	}
	cancels, send, err := e.planRush(ctx, exports, cmp.Or(d.Rate, rushRate*d.Scale))
	if err != nil {
		return err
	}
	payments := d.Usual(e.source)
	payments.Rate = bystanderRate
	paying := d.Offer(ctx, payments)
	Sleep(ctx, d.Lasting(rushLasts)/3)
	var failing errgroup.Group
	failing.Go(func() error { return e.failHalfWay(ctx) })
	start := record.Now()
	send()
	end := record.Now()
	err = failing.Wait()
	if paying.Stop(); err != nil {
		return err
	}
	d.Sayf("drained in %v, and others' payments had a p99 of %v", end.Sub(start), d.Latency(start, end).P99)
	d.Figure("drain_s", end.Sub(start))
	d.Figure("cancels_applied", e.expectRefusals(cancels))
	defer d.Measure(start, end)
	return e.sail(ctx)
}

// failHalfWay hits the leader if that was asked for, and mends it once the rush is over.
func (e *ebbing) failHalfWay(ctx context.Context) error {
	if e.Fail == "" {
		return nil
	}
	half := e.Lasting(rushLasts) / 2
	Sleep(ctx, half)
	leader, _, err := e.Leader(ctx, e.source)
	if err != nil {
		return err
	}
	mend, err := e.strike(ctx, e.Fail, leader)
	if err != nil {
		return err
	}
	Sleep(ctx, half+time.Second)
	return mend()
}

// strand makes exports that no link can carry.
func (d *Drill) strand(ctx context.Context, name string) (*ebbing, []record.Order, error) {
	source, err := d.StartUsual(ctx, localnet.Plan{Regions: localnet.Regions(2), Tune: withoutLinks})
	if err != nil {
		return nil, nil, err
	}
	e := &ebbing{Drill: d, source: source, destination: d.Net.Regions[1], random: d.Rand(name)}
	if err := d.Populate(ctx, e.destination, d.Scaled(1000), usualBalance); err != nil {
		return nil, nil, err
	}
	exports := make([]record.Order, d.Scaled(strandedExports))
	for i := range exports {
		exports[i].Content = record.Content{ID: load.NewID(e.random), Payer: e.member(source), Payee: e.member(e.destination), Amount: 1}
	}
	d.Sayf("making %d exports", len(exports))
	d.Crowd.SubmitAll(ctx, exports)
	for i := range exports {
		if exports[i].Answer != record.Applied {
			return nil, nil, fmt.Errorf("an export was not made: %v", &exports[i])
		}
	}
	return e, exports, nil
}

// planRush draws exports to cancel at so many a second.
func (e *ebbing) planRush(ctx context.Context, exports []record.Order, rate float64) (cancels []record.Order, send func(), err error) {
	cancels = make([]record.Order, min(max(int(rate*e.Lasting(rushLasts).Seconds()), 1), len(exports)))
	for i, at := range e.random.Perm(len(exports))[:len(cancels)] {
		cancels[i] = cancelOf(exports[at], e.random)
	}
	e.Sayf("cancelling %d, one to a request", len(cancels))
	send, err = e.Crowd.Rush(ctx, cancels, rate)
	return cancels, send, err
}

// expectRefusals is for cancels that were answered before any export sailed.
func (e *ebbing) expectRefusals(cancels []record.Order) (applied int) {
	for _, cancel := range cancels {
		if cancel.Answer == record.Applied {
			e.Record.Expect(record.Expectation{Export: cancel.Cancels, Fate: record.MustRefuse})
			applied++
		}
	}
	return applied
}
