package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/lab/drill/load"
	"kestrelsound.coop/islandline/internal/lab/drill/sky"
	"kestrelsound.coop/islandline/internal/localnet"
)

// A timetable says who can reach whom, and when. Regions are numbered from 1.
type timetable struct {
	// dishes has one for each region. The last region's never opens: it has a boat to the first.
	dishes []sky.Dish
	// passes are the regions that share a window, in a cycle.
	passes [][]int
	// lengths are those of the windows during which members trade. Later ones are all as long as the last.
	lengths []time.Duration
	// The first two regions of this window have a backlog that outlasts it, unless bulk is zero.
	bulkWindow, bulk int
	// absent is how many more regions the charter has, which never run.
	absent int
}

var eightIslands = timetable{
	dishes: []sky.Dish{
		{BitsPerSecond: 2_000_000, Loss: 0.03},
		{BitsPerSecond: 128_000, Loss: 0.01},
		{BitsPerSecond: 2_000_000, Loss: 0.02},
		{BitsPerSecond: 512_000},
		{BitsPerSecond: 256_000, Loss: 0.03},
		{BitsPerSecond: 2_000_000, Loss: 0.03},
		{BitsPerSecond: 1_000_000, Loss: 0.01},
		{BitsPerSecond: 128_000},
	},
	passes: [][]int{{1, 2, 3}, {3, 4, 5}, {5, 6, 7}, {1, 4, 7}},
	lengths: []time.Duration{
		30 * time.Second, 20 * time.Second, 120 * time.Second, 20 * time.Second,
		20 * time.Second, 45 * time.Second, 60 * time.Second, 20 * time.Second,
	},
	bulkWindow: 2, bulk: 400_000,
}

// thinIsland is a second region with a thin, lossy terminal, which meets the first and the third by turns.
var thinIsland = timetable{
	dishes: []sky.Dish{
		{BitsPerSecond: 2_000_000},
		{BitsPerSecond: 128_000, Loss: 0.05},
		{BitsPerSecond: 2_000_000},
		{BitsPerSecond: 128_000},
	},
	passes:     [][]int{{2, 1, 3}, {2, 1}, {2, 3}},
	lengths:    slices.Repeat([]time.Duration{25 * time.Second}, 7),
	bulkWindow: 3, bulk: 140_000,
}

const (
	// betweenWindows is long enough for every connection that was in use to die.
	betweenWindows = 10 * time.Second
	// mostWindows is twice what the backlog needs, or an export and its outcome by two relays and the boat.
	mostWindows = 60
	// windowsRate is each region's payments a second, of which half cross.
	windowsRate = 40
)

// windows has regions trade by short, thin, lossy satellite windows and one boat, until all
// is settled. No link ever opens outside the timetable.
func windows(ctx context.Context, d *Drill) error {
	if !d.Thin {
		return d.playWindows(ctx, eightIslands)
	}
	t := thinIsland
	t.absent = max(0, d.Regions-len(t.dishes))
	return d.playWindows(ctx, t)
}

// An orbit is one run of windows.
type orbit struct {
	*Drill
	timetable
	sky   *sky.Sky
	drive string
	tally windowTally
}

func (d *Drill) playWindows(ctx context.Context, t timetable) (err error) {
	o := &orbit{Drill: d, timetable: t}
	if err := o.launch(ctx); err != nil {
		return err
	}
	if o.bulk > 0 {
		o.makeBacklog(ctx)
	}
	runs := o.trade(ctx)
	var tradeEnded time.Time
	for window := 0; ; window++ {
		if window == len(o.lengths) {
			for _, run := range runs {
				run.Stop()
			}
			tradeEnded = time.Now()
		}
		if err := o.callAtHarbour(ctx); err != nil {
			return err
		}
		if !tradeEnded.IsZero() && o.pending(ctx) == 0 {
			break
		}
		if window == len(o.lengths)+mostWindows || !Sleep(ctx, betweenWindows) {
			return errors.Join(fmt.Errorf("%d exports are still pending after %d windows", o.pending(ctx), window), ctx.Err())
		}
		o.pass(ctx, window)
	}
	o.Figure("settle_s", time.Since(tradeEnded))
	o.report(ctx)
	o.measureIdle(ctx)
	return nil
}

func (o *orbit) launch(ctx context.Context) (err error) {
	if err := o.startUnderSky(ctx); err != nil {
		return err
	}
	for _, region := range o.running() {
		if err := o.Populate(ctx, region, o.Scaled(5000), usualBalance); err != nil {
			return err
		}
	}
	o.drive, err = o.TempDir()
	return err
}

func (o *orbit) running() []*localnet.Region { return o.Net.Regions[:len(o.dishes)] }

// numbers returns those of the regions that run.
func (o *orbit) numbers() (all []int) {
	for i := range o.dishes {
		all = append(all, i+1)
	}
	return all
}

func (o *orbit) startUnderSky(ctx context.Context) (err error) {
	if o.Network != "" {
		return errors.New("this scenario carries the packets between regions, so it must start the nodes itself")
	}
	if o.sky, err = sky.Launch(slices.Concat(o.dishes, slices.Repeat([]sky.Dish{{BitsPerSecond: satelliteBits}}, o.absent))); err != nil {
		return err
	}
	o.undo = append(o.undo, o.sky.Close)
	plan := localnet.Plan{Regions: localnet.Regions(len(o.dishes) + o.absent), BasePort: 7400}
	for i := range plan.Regions {
		plan.Regions[i].Name = fmt.Sprint("isle", i+1)
		plan.Regions[i].Absent = i >= len(o.dishes)
	}
	plan.Tune = func(name string, _ int, config *home.Config) {
		o.throughSky(plan, 1+slices.IndexFunc(plan.Regions, func(r localnet.RegionPlan) bool { return r.Name == name }), config)
	}
	return o.Start(ctx, plan)
}

// throughSky has a node of a region dial every other region by way of the sky. But for its
// dish's rate, its courier is left as it is shipped.
func (o *orbit) throughSky(plan localnet.Plan, region int, config *home.Config) {
	if region > len(o.dishes) {
		return
	}
	config.Small = true
	config.LinkBitsPerSecond = o.dishes[region-1].BitsPerSecond
	_, ownPort, _ := net.SplitHostPort(config.Public.Link)
	config.Listen.Link = ":" + ownPort
	config.Via = make(map[string]string)
	for other := 1; other <= len(plan.Regions); other++ {
		for node := 0; node < charter.RegionSize && other != region; node++ {
			port := strconv.Itoa(plan.LinkPort(other, node))
			config.Via[net.JoinHostPort("127.0.0.1", port)] = net.JoinHostPort(sky.Address(region, other), port)
		}
	}
}

func (o *orbit) region(number int) *localnet.Region { return o.Net.Regions[number-1] }

func (t timetable) bulkPair() []int { return t.passes[t.bulkWindow%len(t.passes)][:2] }

// makeBacklog has the first region of the bulk window pay the second.
func (o *orbit) makeBacklog(ctx context.Context) {
	pair := o.bulkPair()
	spec := o.Usual(o.region(pair[0]))
	spec.Crossing, spec.Memos, spec.Overdrafts = 1, 1, 0
	spec.Destinations = []charter.RegionID{o.region(pair[1]).ID}
	o.Sayf("making a backlog of %d exports", o.Scaled(o.bulk))
	o.Crowd.Fill(ctx, spec, 0, o.Scaled(o.bulk))
}

func (o *orbit) trade(ctx context.Context) (runs []*load.Run) {
	for _, region := range o.running() {
		spec := o.Usual(region)
		spec.Rate, spec.Crossing, spec.Memos, spec.Mischief = cmp.Or(o.Rate, windowsRate*o.Scale), 0.5, 0.5, 0.02
		for _, other := range o.running() {
			if other != region {
				spec.Destinations = append(spec.Destinations, other.ID)
			}
		}
		runs = append(runs, o.Crowd.Offer(ctx, spec))
	}
	return runs
}

// callAtHarbour takes the boat from the last region to the first, and back.
func (o *orbit) callAtHarbour(ctx context.Context) error {
	isle, port := o.newHarbour(o.region(len(o.dishes))), o.newHarbour(o.region(1))
	return errors.Join(
		isle.loadDrive(ctx, o.drive), port.unloadDrive(ctx, o.drive, nil),
		port.loadDrive(ctx, o.drive), isle.unloadDrive(ctx, o.drive, nil),
	)
}

// pending counts a region that does not answer as having one.
func (o *orbit) pending(ctx context.Context) (total uint64) {
	for _, region := range o.running() {
		pending, err := o.pendingExports(ctx, region, 0)
		if total += pending; err != nil {
			total++
		}
	}
	return total
}

func (o *orbit) setOpen(regions []int, open bool) {
	for _, number := range regions {
		o.sky.SetOpen(number, open)
	}
}
