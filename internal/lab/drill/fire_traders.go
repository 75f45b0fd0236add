package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/order"
)

const traderCount = 50

// Each of the traders has an account in two regions, and pays only herself. So however a
// fire divides what those remember, her two balances must add up once the corrections are in.
type traders struct {
	secrets []*charter.Secret
	regions [2]*localnet.Region
	first   [2]charter.AccountID
	clients [2]*client.Client
	// charter is the newest that they have heard of.
	charter *charter.Charter
}

func newTraders(ctx context.Context, home, abroad *localnet.Region) (_ *traders, err error) {
	t := &traders{regions: [2]*localnet.Region{home, abroad}, clients: [2]*client.Client{home.Client(), abroad.Client()}}
	var keys []charter.Key
	for range traderCount {
		secret := charter.NewSecret()
		t.secrets, keys = append(t.secrets, secret), append(keys, secret.Key())
	}
	for side, region := range t.regions {
		if t.first[side], err = region.Populate(ctx, keys, usualBalance); err != nil {
			return nil, err
		}
	}
	return t, nil
}

func (t *traders) address(side, trader int) charter.Address {
	return charter.Address{Region: t.regions[side].ID, Account: t.first[side] + charter.AccountID(trader)}
}

// pay sends an amount from one side to the other, through a client of the first.
func (t *traders) pay(ctx context.Context, via *client.Client, side, trader int, amount charter.Amount) error {
	_, err := via.As(t.secrets[trader]).Send(ctx, t.address(side, trader).Account, order.NewID(), order.Pay{To: t.address(1-side, trader), Amount: amount})
	return err
}

func (t *traders) trade(ctx context.Context, random *rand.Rand, rate float64) {
	var paying sync.WaitGroup
	defer paying.Wait()
	for Sleep(ctx, time.Duration(random.ExpFloat64()/rate*float64(time.Second))) {
		side, trader, amount := random.IntN(2), random.IntN(traderCount), 1+charter.Amount(random.Int64N(int64(usualAmount)))
		paying.Go(func() { _ = t.pay(ctx, t.clients[side], side, trader, amount) }) // Any answer keeps the sum.
	}
}

func (t *traders) hearOf(amended *charter.Charter) (err error) {
	t.charter = amended
	t.clients[0], err = client.New(client.Config{Charter: amended, Region: t.regions[0].ID})
	return err
}

// payOnceOpen tries for as long as the region is fenced. The payment is local, since one abroad waits for the corrections.
func (t *traders) payOnceOpen(ctx context.Context) error {
	for {
		own := t.address(0, 0)
		_, err := t.clients[0].As(t.secrets[0]).Send(ctx, own.Account, order.NewID(), order.Pay{To: own, Amount: 1})
		if !errors.Is(err, client.ErrNotNow) || !Sleep(ctx, 20*time.Millisecond) {
			return err
		}
	}
}

// check needs everything to have settled.
func (t *traders) check(ctx context.Context) (err error) {
	defer t.clients[0].Close()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for trader, secret := range t.secrets {
		var sum charter.Amount
		for side, via := range t.clients {
			account, unread := via.As(secret).Account(ctx, t.address(side, trader).Account)
			sum, err = sum+account.Balance, errors.Join(err, unread)
		}
		if sum != 2*usualBalance {
			err = errors.Join(err, fmt.Errorf("trader %d has %d more than she began with", trader, sum-2*usualBalance))
		}
	}
	return err
}
