package drill

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/load"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

const (
	limboRegions = 4
	limboExports = 500_000
	// Each stream is delivered in legs: the first by a calm crossing, the last
	// by the healed links, and those between by rough crossings.
	limboLegs = 6

	cancelledShare = 0.4
	// So many of the cancels come one to a request, from so many phones at a time.
	loneShare, loneAtOnce = 0.25, 1024
	// Some exports give the destination its own cause to refuse them.
	unknownPayeeShare, deadlineShare = 0.01, 0.01
)

// limbo leaves exports pending through a split, and lets their cancels, the
// boats and the clocks do their worst. Each must end imported or refunded.
func limbo(ctx context.Context, d *Drill) error {
	if err := d.Start(ctx, localnet.Plan{Regions: localnet.Regions(limboRegions), Proxied: true, Rehearsal: true}); err != nil {
		return err
	}
	l := &limboRun{Drill: d, random: d.Rand("limbo"), fleet: fleet{random: d.Rand("weather")}}
	for _, region := range d.Net.Regions {
		if err := d.Populate(ctx, region, d.Scaled(usualAccounts/limboRegions), usualBalance); err != nil {
			return err
		}
		l.fleet.harbours = append(l.fleet.harbours, d.newHarbour(region))
		d.Net.CutRegion(region)
	}
	l.cut = record.Now()
	for _, region := range d.Net.Regions {
		local := d.Usual(region)
		local.Rate /= 2 * limboRegions
		defer d.Offer(ctx, local).Stop()
	}
	for _, act := range []func(context.Context) error{l.export, l.crossCalmly, l.crossRoughly, l.heal, l.replay} {
		if err := act(ctx); err != nil {
			return err
		}
	}
	return nil
}

type limboRun struct {
	*Drill
	random *rand.Rand
	fleet  fleet
	cut    record.Time
	sizes  map[certificate.Stream]uint64
	// early cancels go before any export. The others go with their export's leg,
	// or in the first leg, just after it.
	early []record.Order
	byLeg [limboLegs][]record.Order
}

// export makes every export, and plans the cancels.
func (l *limboRun) export(ctx context.Context) error {
	orders := make([]record.Order, l.Scaled(limboExports))
	for i := range orders {
		orders[i].Content = l.anExport()
	}
	l.Sayf("cut off: making %d exports", len(orders))
	l.Crowd.SubmitAll(ctx, orders)
	l.sizes = map[certificate.Stream]uint64{}
	for _, o := range orders {
		if o.Answer != record.Applied {
			return fmt.Errorf("an export was not made: %v", &o)
		}
		l.sizes[streamOf(o.Export)] = max(l.sizes[streamOf(o.Export)], o.Export.Index+1)
	}
	for _, o := range orders {
		if l.random.Float64() < cancelledShare {
			l.planCancel(o)
		}
	}
	return nil
}

func (l *limboRun) anExport() record.Content {
	member := func(region int) record.Account {
		id := l.Net.Regions[region%limboRegions].ID
		return record.Account{Region: id, Account: charter.AccountID(1 + l.random.IntN(l.Crowd.Members(id)))}
	}
	from := l.random.IntN(limboRegions)
	c := record.Content{
		ID: load.NewID(l.random), Payer: member(from), Payee: member(from + 1 + l.random.IntN(limboRegions-1)),
		Amount: 1 + charter.Amount(l.random.IntN(1000)),
	}
	if luck := l.random.Float64(); luck < unknownPayeeShare {
		c.Payee.Account += charter.AccountID(l.Crowd.Members(c.Payee.Region))
	} else if luck < unknownPayeeShare+deadlineShare {
		c.DeliverBy = charter.TimeOf(time.Now().Add(24 * time.Hour))
	}
	return c
}

func streamOf(id record.ExportID) certificate.Stream {
	return certificate.Stream{Source: id.Source, Destination: id.Destination, Kind: certificate.Exports}
}

// legEnd is the index at which a leg of a stream ends.
func (l *limboRun) legEnd(stream certificate.Stream, leg int) uint64 {
	return l.sizes[stream] * uint64(leg+1) / limboLegs
}

func cancelOf(export record.Order, random *rand.Rand) record.Order {
	return record.Order{Content: record.Content{Kind: record.Cancel, ID: load.NewID(random), Payer: export.Payer, Cancels: export.Export}}
}

func (l *limboRun) planCancel(export record.Order) {
	cancel := cancelOf(export, l.random)
	if l.random.IntN(3) == 0 {
		l.early = append(l.early, cancel)
		l.Record.Expect(record.Expectation{Export: export.Export, Fate: record.MustRefuse})
		return
	}
	leg := 0
	for export.Export.Index >= l.legEnd(streamOf(export.Export), leg) {
		leg++
	}
	l.byLeg[leg] = append(l.byLeg[leg], cancel)
	if leg == 0 && export.DeliverBy == 0 && int(export.Payee.Account) <= l.Crowd.Members(export.Payee.Region) {
		l.Record.Expect(record.Expectation{Export: export.Export, Fate: record.MustImport})
	}
}

// cancel sends some cancels each in a request of its own, as phones do, beside the rest in batches.
func (l *limboRun) cancel(ctx context.Context, cancels []record.Order) {
	lone := cancels[:int(loneShare*float64(len(cancels)))]
	var sending sync.WaitGroup
	defer sending.Wait()
	for first := range loneAtOnce {
		sending.Go(func() {
			for i := first; i < len(lone); i += loneAtOnce {
				lone[i] = l.Crowd.Submit(ctx, lone[i])
			}
		})
	}
	l.Crowd.SubmitAll(ctx, cancels[len(lone):])
}

// upTo wants all control, and the exports as far as the end of a leg.
func (l *limboRun) upTo(leg int) (wanted cargo.Wanted) {
	for stream, size := range l.sizes {
		wanted.Except = append(wanted.Except, cargo.Span{Stream: stream, Records: certificate.Interval{First: l.legEnd(stream, leg), End: size}})
	}
	return wanted
}

// crossCalmly delivers the early cancels together with the first leg, where they
// must win, and then cancels more of that leg, too late.
func (l *limboRun) crossCalmly(ctx context.Context) error {
	// This cargo knows of no cancel, and is not seen again until all is settled.
	if _, err := l.fleet.load(ctx, cargo.Wanted{}); err != nil {
		return err
	}
	l.Sayf("ninety days pass on every clock: cancelling %d before delivery", len(l.early))
	if err := l.setClocks(ctx, func() time.Duration { return ninetyDays }); err != nil {
		return err
	}
	l.cancel(ctx, l.early)
	for _, cancel := range l.early[:min(len(l.early), 1000)] {
		_, _ = l.Crowd.ReadExport(ctx, cancel.Payer, cancel.Cancels) // No clock may have freed it.
	}
	pieces, err := l.fleet.load(ctx, l.upTo(0))
	if err != nil {
		return err
	}
	for _, region := range l.Net.Regions {
		l.endSplit(ctx, region.ID, l.cut)
	}
	if err := l.fleet.sail(ctx, pieces, calm); err != nil {
		return err
	}
	l.Sayf("a calm crossing: cancelling %d after delivery", len(l.byLeg[0]))
	l.cancel(ctx, l.byLeg[0])
	return nil
}

// crossRoughly lets the middle legs race their cancels.
func (l *limboRun) crossRoughly(ctx context.Context) error {
	for leg := 1; leg < limboLegs-1; leg++ {
		l.Sayf("clocks jump, and a rough crossing: cancelling %d during delivery", len(l.byLeg[leg]))
		err := l.setClocks(ctx, func() time.Duration { return time.Duration((2*l.random.Float64() - 1) * float64(ninetyDays)) })
		if err != nil {
			return err
		}
		// Half are made in time to sail with their exports, and half as the boat loads.
		cancels := l.byLeg[leg]
		l.cancel(ctx, cancels[:len(cancels)/2])
		var racing sync.WaitGroup
		racing.Go(func() { l.cancel(ctx, cancels[len(cancels)/2:]) })
		pieces, err := l.fleet.load(ctx, l.upTo(leg))
		if err == nil {
			err = l.fleet.sail(ctx, pieces, rough)
		}
		if racing.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// heal leaves the last leg, and all that the weather took, to the links.
func (l *limboRun) heal(ctx context.Context) error {
	l.Sayf("the links heal: cancelling %d more meanwhile", len(l.byLeg[limboLegs-1]))
	var racing sync.WaitGroup
	defer racing.Wait()
	racing.Go(func() { l.cancel(ctx, l.byLeg[limboLegs-1]) })
	l.Net.HealLinks()
	healed := time.Now()
	if err := l.Settle(ctx); err != nil {
		return err
	}
	l.Figure("settle_s", time.Since(healed))
	return nil
}

// replay delivers again all that was ever loaded, under clocks put right.
func (l *limboRun) replay(ctx context.Context) error {
	l.Sayf("settled: replaying %d pieces of old cargo", len(l.fleet.carried))
	if err := l.setClocks(ctx, func() time.Duration { return 0 }); err != nil {
		return err
	}
	return l.fleet.sail(ctx, l.fleet.carried, weather{misdelivered: rough.misdelivered})
}

const ninetyDays = 90 * 24 * time.Hour

// setClocks gives each node a clock of its own.
func (l *limboRun) setClocks(ctx context.Context, skew func() time.Duration) error {
	from := record.Now()
	for _, node := range l.Net.Nodes() {
		if err := node.Client().As(node.Region.Operator).SetClockSkew(ctx, skew()); err != nil {
			return fmt.Errorf("setting the clock of %v: %w", node, err)
		}
	}
	for _, region := range l.Net.Regions {
		l.EndFault(record.Fault{Kind: "clocks jump", Region: region.ID, From: from, ClockError: ninetyDays})
	}
	return nil
}
