package drill

import (
	"context"
	"math/rand/v2"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/load"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// endSplit records that a region has been cut off from some time until now. First it
// waits for the region to decide one more payment, so that every split can fail P6,
// however short it is and whatever outages fall in it. The caller then heals the links.
func (d *Drill) endSplit(ctx context.Context, region charter.RegionID, from record.Time) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	awaited := record.Now()
	d.payOne(ctx, region, record.AnyNode)
	d.Record.AddSplit(record.Split{Region: region, From: from, Awaited: awaited, Until: record.Now()})
}

// payOne makes a payment of one between popular accounts, which may be refused.
func (d *Drill) payOne(ctx context.Context, region charter.RegionID, via record.Node) record.Order {
	content := record.Content{
		ID:    load.NewID(rand.New(rand.NewPCG(d.Seed, uint64(record.Now())))),
		Payer: d.Crowd.Popular(region, 0), Payee: d.Crowd.Popular(region, 1), Amount: 1,
	}
	return d.Crowd.Submit(ctx, record.Order{Content: content, Call: record.Call{Via: via}})
}
