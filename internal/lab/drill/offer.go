package drill

import (
	"cmp"
	"context"
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/load"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

// The usual region, at full size.
const (
	usualAccounts                = 300_000
	usualRate                    = 4000
	usualBalance  charter.Amount = 10_000_000
	usualAmount   charter.Amount = 5000
)

// StartUsual starts one region with the usual accounts.
func (d *Drill) StartUsual(ctx context.Context, plan localnet.Plan) (*localnet.Region, error) {
	if plan.Regions == nil && d.Phones && d.Network == "" {
		plan.Regions = oneOfForty() // Pages read the whole charter, so its size counts.
	} else if plan.Regions == nil {
		plan.Regions = localnet.Regions(1)
	}
	if err := d.Start(ctx, plan); err != nil {
		return nil, err
	}
	return d.Net.Regions[0], d.populateUsual(ctx, d.Net.Regions[0])
}

func (d *Drill) populateUsual(ctx context.Context, region *localnet.Region) error {
	if err := d.Populate(ctx, region, d.usualMembers(), usualBalance); err != nil {
		return err
	}
	d.Follow(region, 30, 300, 3000)
	d.countElections(ctx, region)
	if d.scenario == "aged" { // Its follower comes after its fill.
		return nil
	}
	return d.followAsPrescribed(ctx, region)
}

// usualMembers is at least two, since everyone needs somebody to pay.
func (d *Drill) usualMembers() int { return max(2, d.Scaled(usualAccounts)) }

// oneOfForty plans a whole charter, of which only the first region runs.
func oneOfForty() []localnet.RegionPlan {
	regions := localnet.Regions(1 + floodSources)
	for i := range floodSources {
		regions[1+i].Absent = true
	}
	return regions
}

// Follow records the feeds of the accounts at these ranks of popularity. With phones,
// the tills do that instead.
func (d *Drill) Follow(region *localnet.Region, ranks ...int) {
	if d.Phones {
		return
	}
	for _, rank := range ranks {
		d.Crowd.Follow(d.Crowd.Popular(region.ID, rank), 0)
	}
}

// Usual returns the load that scenarios start from. It lasts until it is
// stopped, and each call gives other payments.
func (d *Drill) Usual(region *localnet.Region) load.Spec {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.offers++
	spec := load.Spec{
		Region: region.ID, Seed: d.Rand(fmt.Sprint("load ", d.offers)).Uint64(),
		Rate: usualRate * d.Scale, MaxAmount: usualAmount,
		Reads: 0.1, Retries: 0.01, Overdrafts: 0.01,
	}
	if d.Phones {
		spec.Phones = &load.Phones{Favourite: d.favourites[region.ID], Overwhelming: d.overwhelming}
		spec.Reads = 0
	}
	return spec
}

// chosen is Usual as the command line has changed it.
func (d *Drill) chosen(region *localnet.Region) load.Spec {
	spec := d.Usual(region)
	spec.Rate, spec.Batch = cmp.Or(d.Rate, spec.Rate), d.Batch
	if d.Hot {
		spec.Payee = only(d.Crowd.Popular(region.ID, 0))
	}
	return spec
}

func only(account record.Account) func(int) record.Account {
	return func(int) record.Account { return account }
}

// Offer signs ahead, starts the load's clock, and returns. The first timed load
// is the one that is profiled.
func (d *Drill) Offer(ctx context.Context, spec load.Spec) *load.Run {
	run := d.Crowd.Prepare(ctx, spec)
	if !spec.Untimed {
		d.profile(ctx, d.warmUp(), spec.For)
	}
	return run.Begin(ctx)
}
