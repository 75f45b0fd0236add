package ussd

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// confine has a phone's key give up every right but to pay under a limit. A region below level 3 answers [client.CodeTooNew].
func (g *Gateway) confine(ctx context.Context, secret *charter.Secret, account client.Account) error {
	if !slices.Contains(account.Keys, client.AccountKey{Key: secret.Key()}) {
		return nil
	} else if account.Home != "" {
		return g.confineAt(ctx, secret, account.Home)
	}
	address, err := g.Charter.ParseAddress(account.Address)
	if err == nil {
		_, err = g.Connect(address.Region, secret).Send(ctx, address.Account, order.NewID(), order.ConfineKey{Key: secret.Key()})
	}
	return err
}

func (g *Gateway) confineAt(ctx context.Context, secret *charter.Secret, written string) error {
	address, err := g.Charter.ParseAddress(written)
	if err != nil {
		return err
	}
	account, err := g.Connect(address.Region, secret).Account(ctx, address.Account)
	if client.CodeOf(err) == client.CodeForbidden {
		return nil // It has been revoked.
	} else if err != nil {
		return err
	}
	return g.confine(ctx, secret, account)
}

// KeepConfined confines the keys that were linked below level 3, or whose region has forgotten that they are confined,
// whether or not their phones ever dial. It looks for them at each interval, until ctx ends.
func (g *Gateway) KeepConfined(ctx context.Context, interval time.Duration) {
	confined, warned := map[charter.Key]string{}, false
	for {
		err := (&round{g, confined, map[charter.RegionID]string{}, map[charter.RegionID]error{}}).run(ctx)
		if err != nil && !warned && ctx.Err() == nil {
			g.Log.Warn("some phones' keys may add keys and end limits, until their region answers at level 3", "error", err)
		} else if err == nil && warned {
			g.Log.Info("every linked phone's key is now confined to paying")
		}
		warned = err != nil
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
	}
}

// A round goes over the phones once. It leaves a region at its first failure.
type round struct {
	*Gateway
	// confined has the history in which each key was last found confined. A restore begins another.
	confined map[charter.Key]string
	// history has each region's, once this round has read an account there.
	history map[charter.RegionID]string
	failed  map[charter.RegionID]error
}

// confinePatience bounds what one silent region adds to a round.
const confinePatience = 30 * time.Second

func (r *round) run(ctx context.Context) error {
	numbers, failure := r.numbers()
	for _, i := range rand.Perm(len(numbers)) { // A phone that always fails must not always be ahead of the rest.
		failure = cmp.Or(failure, r.visit(ctx, numbers[i]))
	}
	return failure
}

func (r *round) visit(ctx context.Context, number string) error {
	ctx, cancel := context.WithTimeout(ctx, confinePatience)
	defer cancel()
	p, err := r.peek(ctx, number)
	if errors.Is(err, fs.ErrNotExist) || err == nil && p.Account == "" {
		return nil
	} else if err != nil {
		return err
	}
	address, err := r.Charter.ParseAddress(p.Account)
	if err != nil {
		return err
	}
	region, key := address.Region, p.Secret.Key()
	now, read := r.history[region]
	if then, seen := r.confined[key]; r.failed[region] != nil || read && seen && then == now {
		return r.failed[region]
	}
	account, err := r.Connect(region, p.Secret).Account(ctx, address.Account)
	if err == nil {
		now, r.history[region] = account.History, account.History
		err = r.confine(ctx, p.Secret, account)
	} else if client.CodeOf(err) == client.CodeForbidden {
		err = nil // It has been revoked, in whatever history this is.
	}
	if r.failed[region] = err; err == nil {
		r.confined[key] = now
	}
	return err
}
