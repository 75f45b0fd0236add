package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

// The parts of a drill, for a network that runs on other machines: LayOut and
// PopulateAll once, OfferShare on each machine that makes load, UnloadFlood if
// there is to be one, and then ReadBack once or ReadBackRegion for each region. It
// is for the operator to start them, to carry the records that they save, and
// to cause the faults.

// part runs one of them, with the members of the regions that are open so far.
func part(ctx context.Context, options Options, opened []record.Opening, play func(*Drill) error) (err error) {
	d, err := newDrill("parts", options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.close(false)) }()
	if err := d.Start(ctx, localnet.Plan{}); err != nil {
		return err
	}
	for _, opening := range opened {
		if d.Net.Charter.Region(opening.Region) == nil {
			return fmt.Errorf("the record is of another network, which has a region %d", opening.Region)
		}
		if err := d.Crowd.Join(opening.Region, opening.Count, d.Net.Regions[opening.Region-1].Treasurer); err != nil {
			return err
		}
	}
	if err := play(d); err != nil {
		return err
	}
	return d.Record.Record().Save(d.Save)
}

// PopulateAll opens so many accounts in each region that runs, and gives it a past of so many payments.
func PopulateAll(ctx context.Context, options Options, accounts []int, payments int) error {
	return part(ctx, options, nil, func(d *Drill) error {
		d.ageFirst(payments)
		running := slices.DeleteFunc(slices.Clone(d.Net.Regions), func(r *localnet.Region) bool { return r.Absent })
		for i, region := range running {
			if err := d.join(region, accounts[min(i, len(accounts)-1)]); err != nil {
				return err
			}
		}
		var opening errgroup.Group
		if payments > 0 {
			opening.SetLimit(1) // The drill keeps one past at a time.
		}
		for _, region := range running {
			opening.Go(func() error { return d.openAccounts(ctx, region, usualBalance) })
		}
		return opening.Wait()
	})
}

// A Share is one machine's part of the load.
type Share struct {
	Opened   string        `help:"The record that populate saved." required:"" placeholder:"FILE"`
	Region   string        `help:"The region whose members pay." required:""`
	Rate     float64       `help:"Payments a second." default:"4000"`
	For      time.Duration `help:"How long, unless SIGUSR1 ends it sooner." default:"1m"`
	Batch    int           `help:"Orders in each request."`
	Crossing float64       `help:"The share of payments that go to other regions."`
	Mischief float64       `help:"The share that come with a cancel, a forgery or a deadline."`
	NoTills  bool          `help:"With --phones, leave the region's tills to another share."`

	// Enough, if set, ends the load early, as when the flood beside it has drained.
	Enough context.Context `kong:"-"`
}

// OfferShare offers a share of the load, and gets an answer to every order.
func OfferShare(ctx context.Context, options Options, share Share) error {
	opened, err := record.Load(share.Opened)
	if err != nil {
		return err
	}
	if options.Phones && slices.ContainsFunc(opened.Openings, func(o record.Opening) bool { return o.Lines < screenful }) {
		return errors.New("phones need accounts with names and histories: run populate with --phones")
	}
	options.Batch = share.Batch
	return part(ctx, options, opened.Openings, func(d *Drill) error {
		region := d.Net.Region(share.Region)
		if region == nil || share.Rate <= 0 || share.For <= 0 {
			return fmt.Errorf("a share needs a rate, a time, and one of the network's regions, not %q", share.Region)
		}
		if err := d.chooseFavourite(ctx, region); err != nil {
			return err
		}
		spec := d.Usual(region)
		if d.Phones {
			spec.Phones.TillsElsewhere = share.NoTills
		}
		spec.Rate, spec.For, spec.Batch, spec.Mischief = share.Rate, share.For, share.Batch, share.Mischief
		for _, opening := range opened.Openings {
			if opening.Region != region.ID {
				spec.Destinations, spec.Crossing = append(spec.Destinations, opening.Region), share.Crossing
			}
		}
		run := d.Crowd.Prepare(ctx, spec)
		if err := d.awaitCue(ctx, 0); err != nil {
			return err
		}
		run.Begin(ctx)
		defer context.AfterFunc(cmp.Or(share.Enough, ctx), run.Stop)()
		run.Wait()
		latency := d.Latency(0, 0)
		d.Sayf("%s: %.0f payments a second, p99 %v, worst window %v", region.Name, latency.PerSecond(), latency.P99, latency.WorstWindowP99)
		d.Crowd.Resolve(ctx, d.Rand("replays"))
		return d.Crowd.CloseTills(ctx, region.ID)
	})
}

// A Flood is the part that unloads a backlog, while shares of the load run beside it.
type Flood struct {
	Opened string `help:"The record that populate saved." required:"" placeholder:"FILE"`
	Region string `help:"The region that the drives come to." required:""`
}

// UnloadFlood makes flood's backlog, and drains it. The merged record is then measured for as
// long as that took, so every share should begin before it and outlast it.
func UnloadFlood(ctx context.Context, options Options, flood Flood) error {
	opened, err := record.Load(flood.Opened)
	if err != nil {
		return err
	}
	return part(ctx, options, opened.Openings, func(d *Drill) error {
		region := d.Net.Region(flood.Region)
		if !slices.ContainsFunc(opened.Openings, func(o record.Opening) bool { return region != nil && o.Region == region.ID }) {
			return fmt.Errorf("the record opens no region named %q", flood.Region)
		}
		if !slices.ContainsFunc(d.Net.Regions, func(r *localnet.Region) bool { return r.Absent }) {
			return fmt.Errorf("a flood comes from regions that never run: lay the network out with --absent %d", floodSources)
		}
		f := &flooding{Drill: d, region: region, harbour: d.newHarbour(region)}
		f.failover = f.newFailover(ctx)
		if err := f.makeBacklog(ctx); err != nil {
			return err
		}
		if err := d.awaitCue(ctx, 0); err != nil {
			return err
		}
		return f.drain(ctx)
	})
}

// awaitCue waits until so long after Options.At, if that is set.
func (d *Drill) awaitCue(ctx context.Context, after time.Duration) error {
	if d.At == 0 {
		return nil
	}
	wait := time.Until(time.Unix(d.At, 0).Add(after))
	if wait < 0 {
		return fmt.Errorf("the load was ready %v after it was to begin", -wait)
	}
	Sleep(ctx, wait)
	return ctx.Err()
}

// ReadBackRegion waits for the whole network to settle, and completes the merged
// shares of one region. What it saves is checked with populate's record and the
// other regions'.
func ReadBackRegion(ctx context.Context, options Options, shares *record.Record, name string) error {
	return part(ctx, options, nil, func(d *Drill) error {
		region := d.Net.Region(name)
		at := slices.IndexFunc(shares.Openings, func(o record.Opening) bool { return region != nil && o.Region == region.ID })
		if at < 0 {
			return fmt.Errorf("the records open no region named %q", name)
		}
		if err := d.Crowd.Join(region.ID, shares.Openings[at].Count, region.Treasurer); err != nil {
			return err
		}
		d.Crowd.SetRoll(region.ID, shares.Openings[at].Roll)
		d.Record.Merge(shares)
		d.readBack(ctx)
		own := d.Record.Record()
		own.Openings, own.Issues = nil, nil
		d.Record = new(record.Recorder)
		d.Record.Merge(own)
		return ctx.Err()
	})
}

// A Note is what an operator did to the network, for the checker to hold it to.
type Note struct {
	Opened string `help:"The record that populate saved." required:"" placeholder:"FILE"`
	Save   string `help:"Where the note goes." required:"" placeholder:"FILE"`
	Kind   string `arg:"" help:"\"split\" if nothing at all passed between regions, or else the name of a fault."`
	From   int64  `arg:"" help:"When it had surely begun, in Unix seconds."`
	Until  int64  `arg:"" help:"When it had surely not ended."`
}

// SaveNote writes a record that says so of every region.
func SaveNote(note Note) error {
	opened, err := record.Load(note.Opened)
	if err != nil {
		return err
	}
	if note.Until <= note.From {
		return errors.New("a note must end after it begins")
	}
	var r record.Record
	from, until := record.Time(note.From)*1e9, record.Time(note.Until)*1e9
	for _, opening := range opened.Openings {
		r.Faults = append(r.Faults, record.Fault{Kind: note.Kind, Region: opening.Region, From: from, Until: until, LinksOnly: note.Kind == "split"})
		if note.Kind == "split" {
			r.Splits = append(r.Splits, record.Split{Region: opening.Region, From: from, Until: until})
		}
	}
	return r.Save(note.Save)
}

// ReadBack completes the merged record of all the shares, and judges it.
func ReadBack(ctx context.Context, options Options, shares *record.Record) (report *Report, err error) {
	err = part(ctx, options, shares.Openings, func(d *Drill) error {
		d.Record.Merge(shares)
		d.readBack(ctx)
		report = Judge(d.Record.Record(), d.measured)
		return ctx.Err()
	})
	return report, err
}
