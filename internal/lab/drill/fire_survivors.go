package drill

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// hauntingPayments is how many a device that has not heard makes at the old machines.
const hauntingPayments = 100

// meetTheSurvivors starts three machines that the trustees have called destroyed. They take exports, which
// the neighbour must never credit: the traders' sums would show it. One device that has heard must stop them.
func (b *burning) meetTheSurvivors(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := b.awaitTheNeighbour(ctx); err != nil {
		return err
	}
	var addresses []string
	for _, node := range b.survivors {
		if err := node.Start(); err != nil {
			return err
		}
		defer node.Kill()
		addresses = append(addresses, node.Address())
	}
	device := func(held *charter.Charter) (*client.Client, error) {
		return client.New(client.Config{Charter: held, Region: b.region.ID, Nodes: addresses})
	}
	unaware, err1 := device(b.Net.Charter)
	aware, err2 := device(b.traders.charter)
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	defer unaware.Close()
	defer aware.Close()

	took := 0
	for took < hauntingPayments && b.traders.pay(ctx, unaware, 0, took%traderCount, usualAmount) == nil {
		took++
		Sleep(ctx, 20*time.Millisecond) // Their couriers have time to call.
	}
	if ctx.Err() != nil {
		return errors.New("the old machines never answered, so they were not put to the test")
	}
	b.Figure("survivors_took", took)
	b.Sayf("three old machines have taken %d payments", took)

	met := record.Now()
	believed := b.traders.pay(ctx, aware, 0, 0, usualAmount) == nil
	b.Figure("survivors_stopped_ms", record.Now().Sub(met))
	after := b.traders.pay(ctx, unaware, 0, 0, usualAmount)
	_, unread := aware.As(b.traders.secrets[0]).Account(ctx, b.traders.address(0, 0).Account)
	b.expect(record.Backups, "whether a device that had heard paid at the old machines", believed, false)
	b.expect(record.Backups, "whether it took a balance from them", unread == nil, false)
	b.expect(record.Backups, "their answer to the next payment of one that had not heard", client.CodeOf(after), client.CodeFenced)
	return nil
}

// awaitTheNeighbour waits until the couriers have told it of the restore.
func (b *burning) awaitTheNeighbour(ctx context.Context) error {
	for Sleep(ctx, 20*time.Millisecond) {
		notices, _ := b.neighbour.Client().Notices(ctx)
		for _, notice := range notices {
			if charter.IsAmendment(notice) {
				return nil
			}
		}
	}
	return fmt.Errorf("%s never heard of the restore", b.neighbour.Name)
}
