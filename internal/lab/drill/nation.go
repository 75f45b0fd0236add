package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/lab/drill/load"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/lab/drill/sky"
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
	// probeRound is a little over the time between a thin terminal's probes, and its keepalives, among 200 regions.
	probeRound = 310 * time.Second
	// A local payment's cost is taken at one rate, whatever the scale, since payments that come together share it.
	localRate, localTime = 1000, 15 * time.Second
)

func checkRegions(scenario string, o Options) error {
	switch {
	case o.Thin && scenario != "windows":
		return errors.New("--thin is for windows")
	case o.Capped && (scenario != "network" || o.Regions != 0):
		return errors.New("--capped is for network, without --regions")
	case o.Regions != 0 && (scenario != "network" && !o.Thin || o.onMobile()):
		return errors.New("--regions is for network and windows --thin, without --rtt or --loss")
	case o.Regions != 0 && o.Network != "" && (o.At == 0 || o.Running != 0):
		return errors.New("with --network, --regions needs --at, and every region must run")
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
	if err := o.startNation(ctx); err != nil {
		return err
	}
	if err := o.awaitLinks(ctx); err != nil {
		return err
	}
	runs, err := o.tradeUnequally(ctx)
	if err != nil {
		return err
	}
	live := record.Now()
	Sleep(ctx, d.Lasting(time.Minute))
	split := record.Now()
	d.inspect = func(context.Context) { d.reportCredits(live, split) }
	Sleep(ctx, creditPatience)
	o.turnAll(false)
	Sleep(ctx, 2*betweenWindows)
	load.StopAll(runs)
	o.turnAll(true)
	opened := time.Now()
	if err := d.Settle(ctx); err != nil {
		return err
	}
	d.Sayf("every export has settled")
	d.Figure("settle_s", time.Since(opened))
	d.Figure("elections", o.countTerms(ctx))
	if o.sky != nil {
		d.Figure("sky_late_share", o.sky.LateShare())
		o.measureRest(ctx)
		o.measureLocalPayments(ctx)
	}
	return nil
}

// startNation leaves every dish open. Nodes on other machines have their own [PlaySky].
func (o *orbit) startNation(ctx context.Context) error {
	if o.Network != "" {
		return o.Start(ctx, localnet.Plan{Regions: localnet.Regions(o.Regions)})
	}
	if err := o.startUnderSky(ctx); err != nil {
		return err
	}
	o.setOpen(o.numbers(), true)
	return nil
}

// turnAll opens or closes every dish. On other machines that is the operator's work.
func (o *orbit) turnAll(open bool) {
	if o.sky != nil {
		o.setOpen(o.numbers(), open)
	}
	o.Sayf("every dish is %s", map[bool]string{true: "open", false: "closed"}[open])
}

// awaitLinks returns once each region has been seen with a link. Any will do: a thin
// terminal that has missed a neighbour may not try it again for a probeRound.
func (o *orbit) awaitLinks(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	opened := time.Now()
	for _, region := range o.running() {
		for !isLinked(ctx, region) {
			if !Sleep(ctx, lookEvery) {
				return fmt.Errorf("%s has no link", region.Name)
			}
		}
	}
	o.Sayf("every region is linked")
	o.Figure("linked_s", time.Since(opened))
	return nil
}

func isLinked(ctx context.Context, region *localnet.Region) bool {
	leader, err := region.Leader(ctx)
	if err != nil {
		return false
	}
	status, _ := leader.Client().As(region.Operator).Status(ctx) // The next look makes up for a failure.
	return slices.ContainsFunc(status.Peers, func(peer client.PeerStatus) bool { return peer.Linked })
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
	running := o.running()
	if err := o.populateByShares(ctx, shares); err != nil {
		return nil, err
	}
	for i, region := range running {
		spec := o.Usual(region)
		spec.Rate, spec.Crossing = shares[i]*cmp.Or(o.Rate, wholeRate*o.Scale), 0.1
		spec.Destinations = destinationsOf(region, running, shares)
		o.Crowd.Follow(o.Crowd.Popular(region.ID, 0), 0)
		o.Crowd.Follow(o.Crowd.Popular(region.ID, 1), 0)
		runs = append(runs, o.Crowd.Prepare(ctx, spec))
	}
	if err := o.awaitCue(ctx, 0); err != nil {
		return nil, err
	}
	for _, run := range runs {
		run.Begin(ctx)
	}
	return runs, nil
}

func (o *orbit) populateByShares(ctx context.Context, shares []float64) error {
	for i, region := range o.running() {
		if err := o.join(region, o.Scaled(int(shares[i]*wholeAccounts))); err != nil {
			return err
		}
	}
	var opening errgroup.Group
	if o.Network == "" {
		opening.SetLimit(runtime.GOMAXPROCS(0)/charter.RegionSize + 1)
	}
	for _, region := range o.running() {
		opening.Go(func() error { return o.openAccounts(ctx, region, usualBalance) })
	}
	return opening.Wait()
}

// measureRest reports what the thinnest terminals carry, and the nodes spend, while nobody pays.
// It measures the second half of the rest, or as much more as holds a round of probes.
func (o *orbit) measureRest(ctx context.Context) {
	rest := cmp.Or(o.Rest, 2*probeRound)
	measured := min(rest, max(rest/2, probeRound))
	thinnest := slices.MinFunc(o.dishes, func(a, b sky.Dish) int { return cmp.Compare(a.BitsPerSecond, b.BitsPerSecond) })
	thin := slices.DeleteFunc(o.numbers(), func(number int) bool { return o.dishes[number-1] != thinnest })
	Sleep(ctx, rest-measured)
	from := record.Now()
	fullest := o.fullestAtRest(ctx, measured, thin)
	o.Figure("idle_link_share", fullest)
	o.Figure("idle_link_percent", 100*fullest) // A figure has only two decimals.
	o.Figure("idle_node_millicores", int(1000*o.coresOf(len(o.Net.Nodes()), from, record.Now())))
}

// measureLocalPayments has only the capital's members pay, and only each other.
func (o *orbit) measureLocalPayments(ctx context.Context) {
	spec := o.Usual(o.region(1))
	spec.Rate, spec.For, spec.Untimed = localRate, localTime, true
	run := o.Crowd.Prepare(ctx, spec)
	from := record.Now()
	run.Begin(ctx).Wait()
	cores := o.coresOf(charter.RegionSize, from.Add(localTime/10), record.Now())
	o.Figure("local_payment_cpu_us", int(1e6*cores/localRate))
}

// coresOf returns the mean of the cores that the first so many nodes kept busy.
func (o *orbit) coresOf(nodes int, from, until record.Time) (mean float64) {
	for _, cores := range o.watch.Cores(from, until)[1 : 1+nodes] {
		mean += cores / float64(nodes)
	}
	return mean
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

const (
	// creditPatience is how long the links stay up after the last payment whose credit is timed.
	creditPatience = 15 * time.Second
	// slowCredit is the aim. Each credit that misses it is named.
	slowCredit = 10 * time.Second
)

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
			if wait := at.Sub(paid.Due); wait > slowCredit {
				d.Sayf("an export from region %d to %d, due at %.0f s, took %.1f s", paid.Payer.Region, paid.Payee.Region, paid.Due.Sub(from).Seconds(), wait.Seconds())
			}
		}
	}
	if d.Figure("credits_timed", len(waits)); len(waits) > 0 {
		slices.Sort(waits)
		d.Figure("credit_p50_s", waits[len(waits)/2])
		d.Figure("credit_p90_s", waits[len(waits)*9/10])
		d.Figure("credit_p99_s", waits[len(waits)*99/100])
	}
}
