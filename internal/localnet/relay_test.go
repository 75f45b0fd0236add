package localnet_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/internal/localnet/localnettest"
	"kestrelsound.coop/islandline/order"
)

func TestRegionsThatNeverMeetSettleThoughTheRelayDiesWithTheirCargo(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	network, err := localnet.Create(localnet.Plan{
		Dir: t.TempDir(), Regions: localnet.Regions(3), Proxied: true,
		Tune: func(_ string, _ int, config *home.Config) { config.Small, config.RelayAfterSeconds = true, 1 },
	})
	check(t, err)
	localnettest.CloseAtEnd(t, network)
	network.Binary, err = localnet.Build(ctx, t.TempDir())
	check(t, err)
	west, middle, east := network.Regions[0], network.Regions[1], network.Regions[2]
	openWindowTo := func(side *localnet.Region) {
		network.CutRegion(west)
		network.CutRegion(east)
		network.RestoreLink(side, middle)
	}
	openWindowTo(west)
	check(t, network.Start(ctx))

	member := charter.NewSecret()
	payer, err := west.Populate(ctx, []charter.Key{member.Key()}, 100)
	check(t, err)
	payee, err := east.Populate(ctx, []charter.Key{member.Key()}, 100)
	check(t, err)
	for _, to := range []charter.AccountID{payee, 999} {
		_, err := west.Client().As(member).Send(ctx, payer, order.NewID(), order.Pay{To: charter.Address{Region: east.ID, Account: to}, Amount: 30})
		check(t, err)
	}

	check(t, awaitHolder(ctx, t, middle).Kill())

	// The two take turns at the relay, as they would from day to day.
	days := time.Tick(3 * time.Second)
	for day := 0; ; day++ {
		openWindowTo([]*localnet.Region{east, west}[day%2])
		<-days
		sent, err := west.Client().As(member).Account(ctx, payer)
		check(t, err)
		if sent.PendingCount > 0 {
			continue
		}
		received, err := east.Client().As(member).Account(ctx, payee)
		if err != nil || sent.Balance != 70 || received.Balance != 130 {
			t.Errorf("the payer holds %d and the payee %d: %v", sent.Balance, received.Balance, err)
		}
		return
	}
}

// awaitHolder returns the relay's leader once it holds cargo.
func awaitHolder(ctx context.Context, t *testing.T, relay *localnet.Region) *localnet.Node {
	for {
		holder, err := relay.Leader(ctx)
		check(t, err)
		status, err := holder.Client().As(relay.Operator).Status(ctx)
		if check(t, errors.Join(err, ctx.Err())); status.RelayedBytes > 0 {
			return holder
		}
	}
}
