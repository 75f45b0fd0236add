package drill

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/lab/drill/load"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/internal/localnet"
)

const (
	ebbExports = 2_000_000
	// So many exports are cancelled before they sail, and as many have no payee.
	ebbRefusedShare = 0.005
)

// ebb is the flood as its source sees it. Members pay at the usual rate while
// their region loads a long split's exports on a drive, and takes in their outcomes.
func ebb(ctx context.Context, d *Drill) error {
	source, err := d.StartUsual(ctx, localnet.Plan{Regions: localnet.Regions(2), Tune: withoutLinks})
	if err != nil {
		return err
	}
	e := &ebbing{Drill: d, source: source, destination: d.Net.Regions[1], random: d.Rand("ebb")}
	if err := d.Populate(ctx, e.destination, d.Scaled(usualAccounts/10), usualBalance); err != nil {
		return err
	}
	if err := e.export(ctx); err != nil {
		return err
	}
	payments := d.Usual(source)
	payments.Rate = cmp.Or(d.Rate, payments.Rate)
	defer d.Offer(ctx, payments).Stop()
	Sleep(ctx, floodLeadIn)
	return e.sail(ctx)
}

// withoutLinks has a node listen for other regions where none will look.
func withoutLinks(_ string, _ int, config *home.Config) { config.Listen.Link = "127.0.0.1:0" }

// An ebbing is one run of ebb.
type ebbing struct {
	*Drill
	source, destination *localnet.Region
	random              *rand.Rand
}

// export makes the backlog, and cancels a little of it.
func (e *ebbing) export(ctx context.Context) error {
	exports := make([]record.Order, e.Scaled(ebbExports))
	for i := range exports {
		exports[i].Content = record.Content{
			ID: load.NewID(e.random), Payer: e.member(e.source), Payee: e.member(e.destination),
			Amount: 1 + charter.Amount(e.random.IntN(1000)),
		}
		if e.random.Float64() < ebbRefusedShare {
			exports[i].Payee.Account += charter.AccountID(e.Crowd.Members(e.destination.ID))
		}
	}
	e.Sayf("making %d exports", len(exports))
	e.Crowd.SubmitAll(ctx, exports)
	var cancels []record.Order
	for _, o := range exports {
		if o.Answer != record.Applied {
			return fmt.Errorf("an export was not made: %v", &o)
		}
		if e.random.Float64() < ebbRefusedShare {
			cancels = append(cancels, cancelOf(o, e.random))
			e.Record.Expect(record.Expectation{Export: o.Export, Fate: record.MustRefuse})
		}
	}
	e.Crowd.SubmitAll(ctx, cancels)
	return nil
}

func (e *ebbing) member(region *localnet.Region) record.Account {
	return record.Account{Region: region.ID, Account: charter.AccountID(1 + e.random.IntN(e.Crowd.Members(region.ID)))}
}

// sail takes one drive there and back. Only that time counts.
func (e *ebbing) sail(ctx context.Context) error {
	dir, err := e.TempDir()
	if err != nil {
		return err
	}
	here, there := e.newHarbour(e.source), e.newHarbour(e.destination)
	start := record.Now()
	if err := here.loadDrive(ctx, dir); err != nil {
		return err
	}
	loaded := record.Now()
	if err := cmp.Or(there.unloadDrive(ctx, dir, nil), there.loadDrive(ctx, dir)); err != nil {
		return err
	}
	back := record.Now()
	if err := cmp.Or(here.unloadDrive(ctx, dir, nil), e.Settle(ctx)); err != nil {
		return err
	}
	end := record.Now()
	e.Measure(start, end)
	e.Figure("load_s", loaded.Sub(start))
	e.Figure("settle_s", end.Sub(back))
	return nil
}
