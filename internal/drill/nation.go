package drill

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/drill/load"
	"kestrelsound.coop/islandline/internal/drill/record"
	"kestrelsound.coop/islandline/internal/drill/sky"
	"kestrelsound.coop/islandline/internal/localnet"
)

const (
	// capitalShare of the members live in the first region, and as much of the others' trade goes there.
	capitalShare = 0.4
	// Every thinEvery'th terminal is thin.
	thinEvery = 10
	thinBits  = 128_000
	// nationLoss is that of an ordinary satellite link.
	nationLoss = 0.01
	mostDishes = 255
)

func checkRegions(scenario string, o Options) error {
	switch {
	case o.Thin && scenario != "windows":
		return errors.New("--thin is for windows")
	case o.Regions != 0 && (scenario != "network" && !o.Thin || o.Network != "" || o.onMobile()):
		return errors.New("--regions is for network and windows --thin, on nodes that the drill starts, without --rtt or --loss")
	case o.Regions != 0 && (o.Regions < 4 || o.Regions > mostDishes):
		return errors.New("--regions takes from 4 to 255")
	case o.Running != 0 && (scenario != "network" || o.Running < 2 || o.Running > o.Regions):
		return errors.New("--running is for network, and takes from 2 to the number of --regions")
	}
	return nil
}

// playNation has many unequal regions trade over the sky: on live links, and then through a split.
func (d *Drill) playNation(ctx context.Context) error {
	o := &orbit{Drill: d, timetable: timetable{dishes: nationDishes(cmp.Or(d.Running, d.Regions)), absent: d.Regions - cmp.Or(d.Running, d.Regions)}}
	if err := o.startUnderSky(ctx); err != nil {
		return err
	}
	all := o.numbers()
	o.setOpen(all, true)
	runs, err := o.tradeUnequally(ctx)
	if err != nil {
		return err
	}
	live := record.Now()
	Sleep(ctx, d.Lasting(time.Minute))
	split := record.Now()
	Sleep(ctx, creditPatience)
	d.Sayf("every dish is closed")
	o.setOpen(all, false)
	Sleep(ctx, 2*betweenWindows)
	for _, run := range runs {
		run.Stop()
	}
	d.Sayf("every dish is open")
	o.setOpen(all, true)
	opened := time.Now()
	if err := d.Settle(ctx); err != nil {
		return err
	}
	d.Figure("settle_s", time.Since(opened))
	d.Figure("elections", o.countTerms(ctx))
	d.inspect = func(context.Context) { d.reportCredits(live, split) }
	thinnest := slices.MinFunc(o.dishes, func(a, b sky.Dish) int { return cmp.Compare(a.BitsPerSecond, b.BitsPerSecond) })
	d.Figure("idle_link_share", o.fullestAtRest(ctx, cmp.Or(d.Rest, 2*time.Minute), slices.DeleteFunc(all, func(number int) bool {
		return o.dishes[number-1] != thinnest
	})))
	return nil
}

func nationDishes(regions int) []sky.Dish {
	dishes := slices.Repeat([]sky.Dish{{BitsPerSecond: satelliteBits, Loss: nationLoss}}, regions)
	for i := thinEvery - 1; i < regions; i += thinEvery {
		dishes[i].BitsPerSecond = thinBits
	}
	return dishes
}

// tradeUnequally gives each running region the share that it has among all of the charter's.
func (o *orbit) tradeUnequally(ctx context.Context) (runs []*load.Run, err error) {
	shares := []float64{capitalShare}
	for _, share := range unequalShares(o.Regions - 1) {
		shares = append(shares, (1-capitalShare)*share)
	}
	running := o.Net.Regions[:len(o.dishes)]
	for i, region := range running {
		if err := o.Populate(ctx, region, o.Scaled(int(shares[i]*wholeAccounts)), usualBalance); err != nil {
			return nil, err
		}
	}
	for i, region := range running {
		spec := o.Usual(region)
		spec.Rate, spec.Crossing = shares[i]*cmp.Or(o.Rate, wholeRate*o.Scale), 0.1
		spec.Destinations = destinationsOf(region, running, shares)
		o.Crowd.Follow(o.Crowd.Popular(region.ID, 0), 0)
		o.Crowd.Follow(o.Crowd.Popular(region.ID, 1), 0)
		runs = append(runs, o.Crowd.Prepare(ctx, spec))
	}
	for _, run := range runs {
		run.Begin(ctx)
	}
	return runs, nil
}

// destinationsOf lists each other region about as often as it has members, and at least once.
func destinationsOf(source *localnet.Region, regions []*localnet.Region, shares []float64) (destinations []charter.RegionID) {
	for i, region := range regions {
		if region != source {
			times := max(1, int(shares[i]/shares[len(shares)-1]))
			destinations = append(destinations, slices.Repeat([]charter.RegionID{region.ID}, times)...)
		}
	}
	return destinations
}

// creditPatience is how long the links stay up after the last payment whose credit is timed.
const creditPatience = 15 * time.Second

// reportCredits times the exports that were paid between two moments to an account whose feed was
// followed: from when each was due, to its line's coming on that feed.
func (d *Drill) reportCredits(from, until record.Time) {
	r := d.Record.Record()
	arrived := make(map[record.ExportID]record.Time)
	for _, feed := range r.Feeds {
		for i, line := range feed.Lines {
			if line.Kind == record.ImportLine {
				arrived[line.Export] = feed.Arrived[i]
			}
		}
	}
	var waits []time.Duration
	for _, paid := range r.Orders {
		if at, credited := arrived[paid.Export]; credited && !paid.Retry && paid.Due >= from && paid.Due < until {
			waits = append(waits, at.Sub(paid.Due))
			delete(arrived, paid.Export)
		}
	}
	if d.Figure("credits_timed", len(waits)); len(waits) > 0 {
		slices.Sort(waits)
		d.Figure("credit_p50_s", waits[len(waits)/2])
		d.Figure("credit_p99_s", waits[len(waits)*99/100])
	}
}
