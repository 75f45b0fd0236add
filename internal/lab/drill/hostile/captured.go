package hostile

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// swellPurse gives one purse thousands of keys, as many at a time as a word or its deed can, and then
// loads it with 0.01 as often as one slice allows. It does so again and again.
func swellPurse(_ context.Context, r *raid) error {
	const owner = 7
	var (
		keeper = charter.NewSecret() // Every set has its key, so that it can read the purse.
		issued uint64
		loaded charter.Amount
	)
	switched := r.network.Charter.Switched()
	founded := certificate.PurseDetails{Deed: certificate.Deed{Founders: []charter.Key{keeper.Key()}}}
	founded.Anchor = founded.Deed.Anchor(charter.Address{Region: r.captured.ID, Account: owner})
	r.repeat(1, func(ctx context.Context, _ int) {
		var changes []leaf
		for range r.scaled(2000) {
			change := certificate.VisitorChange{Home: owner, Keys: []charter.Key{keeper.Key()}}
			if switched {
				change.Anchor, change.Deed = founded.Anchor, founded.Deed
			}
			for len(change.Keys) < certificate.MaxKeys && len(change.Deed.Links) < certificate.MaxLinks {
				issued++
				key := charter.Key(binary.BigEndian.AppendUint64(make([]byte, 24), issued))
				change.Keys = append(change.Keys, key)
				if switched {
					link, err := order.Order{Network: r.network.Charter.Network, Region: r.captured.ID, Account: owner, ID: order.NewID(), Body: order.AddKey{Key: key}}.Sign(keeper)
					if err != nil {
						r.fail("a link cannot be signed: %v", err)
						return
					}
					change.Deed.Links = append(change.Deed.Links, link.Bytes())
				}
			}
			changes = append(changes, change)
		}
		rank, taken := r.handIn(ctx, certificate.Controls, changes...)
		if !taken {
			return
		}
		load := &certificate.Export{Payer: owner, Amount: 1, Purpose: certificate.Purse, KeysAsOf: rank, Keys: []charter.Key{keeper.Key()}}
		if switched {
			load.Purse = &founded
		}
		r.handIn(ctx, certificate.Exports, slices.Repeat([]leaf{load}, certificate.MaxRecords)...)
		loaded += certificate.MaxRecords
	})
	r.conclude = func(ctx context.Context) {
		purse, err := r.soleAccount(ctx, keeper)
		r.expect(charter.Treasury, "the purse's balance and keys", []any{purse.Balance, len(purse.Keys), err}, []any{loaded, 1, nil})
	}
	return nil
}

func (g *Gang) soleAccount(ctx context.Context, secret *charter.Secret) (client.Account, error) {
	found, err := g.client.As(secret).FindAccounts(ctx)
	if err != nil || len(found) != 1 {
		return client.Account{}, errors.Join(fmt.Errorf("the key has the accounts %v", found), err)
	}
	address, err := g.network.Charter.ParseAddress(found[0])
	if err != nil {
		return client.Account{}, err
	}
	return g.client.As(secret).Account(ctx, address.Account)
}

// The trustees' cap on the captured region leaves room for all of its small exports.
// A shuttle fits only when as much has gone the other way, and a boulder never does.
const (
	inflowCap charter.Amount = 1e9
	shuttle                  = 2 * inflowCap
	boulder                  = 100 * inflowCap
)

// forceSweeps leaves tens of thousands of exports waiting under a cap, each a run by
// itself. It then keeps making room for one that waits behind them all, by settling
// exports that a member has made to it.
func forceSweeps(ctx context.Context, r *raid) error {
	shuttles := r.scaled(20_000)
	members, err := r.enlist(ctx, 1, shuttle*charter.Amount(shuttles))
	if err != nil {
		return err
	}
	m := members[0]
	if err := r.home.Cap(ctx, r.captured.Region, inflowCap); err != nil {
		return err
	}
	runs := r.scaled(60_000)
	pair := []leaf{
		&certificate.Export{Payer: 1, Payee: m.account, Amount: boulder},
		&certificate.Export{Payer: 1, Payee: m.account, Amount: 1},
	}
	if _, taken := r.handIn(ctx, certificate.Exports, slices.Repeat(pair, runs)...); !taken {
		return errors.New("the exports that were to wait were not taken")
	}
	r.books.post(m.account, charter.Amount(runs), runs, 0)
	clear(r.counts)
	judged, err := r.exportShuttles(ctx, m, shuttles)
	if err != nil {
		return err
	}
	r.repeat(1, func(ctx context.Context, turn int) {
		if turn >= shuttles {
			return
		}
		outcome := certificate.Outcome{Judged: judged}
		outcome.Add(judged.Size-uint64(shuttles-turn), certificate.Imported)
		r.handIn(ctx, certificate.Exports, &certificate.Export{Payer: 1, Payee: m.account, Amount: shuttle})
		r.handIn(ctx, certificate.Controls, outcome)
		r.books.post(m.account, shuttle, 1, -1)
		r.awaitBalance(ctx, m, shuttle*charter.Amount(turn+1))
	})
	return nil
}

// exportShuttles makes so many exports to the captured region, and returns the head of
// the stream that they end.
func (r *raid) exportShuttles(ctx context.Context, m *member, count int) (certificate.Head, error) {
	out := order.Pay{To: charter.Address{Region: r.captured.ID, Account: 1}, Amount: shuttle}
	last, err := r.insist(ctx, r.sign(m, out, count), accepted)
	if err != nil {
		return certificate.Head{}, err
	}
	raw, err := r.client.As(m.secret).Certificate(ctx, m.account, *last.Export)
	if err != nil {
		return certificate.Head{}, err
	}
	slice, err := certificate.Verify(r.network.Charter, raw)
	if err != nil {
		return certificate.Head{}, err
	}
	return slice.Checkpoint().Head, nil
}

func (r *raid) awaitBalance(ctx context.Context, m *member, least charter.Amount) {
	for {
		account, err := r.client.As(m.secret).Account(ctx, m.account)
		if err != nil {
			r.fail("an export that has room under the cap was not credited: %v", err)
			return
		}
		if account.Balance >= least {
			r.add("sweeps", 1)
			return
		}
		pause(ctx, 5*time.Millisecond)
	}
}

// postWideStatements sends statements about as many regions as will fit, hardly any of which exist.
func postWideStatements(_ context.Context, r *raid) error {
	var pairs []certificate.Pair
	for peer := range charter.RegionID(26_000) {
		if peer+1 != r.captured.ID {
			pairs = append(pairs, certificate.Pair{Peer: peer + 1})
		}
	}
	r.repeat(1, func(ctx context.Context, turn int) {
		raw := r.forger.state(pairs)
		r.note(len(raw), r.at(turn).PostNotice(ctx, raw), client.CodeBadCargo)
	})
	return nil
}

// postManyStatements sends sound statements without end. Each lists other gaps than the
// last: as many as it may, or as fit in a statement of ordinary size, which is applied
// among the payments. They leave the victim out, or it would see a fork.
func postManyStatements(_ context.Context, r *raid) error {
	r.repeat(40, func(ctx context.Context, turn int) {
		var pairs []certificate.Pair
		for _, region := range r.network.Regions {
			if region != r.home && region != r.captured.Region {
				pairs = append(pairs, certificate.Pair{Peer: region.ID})
			}
		}
		gaps := uint64(80)
		if turn%8 == 0 {
			gaps = uint64(certificate.MostListed(len(pairs)))
		}
		var received certificate.Intervals
		for i := range gaps {
			first := 2 * (gaps*r.forger.statements.Load() + i)
			received.Add(certificate.Interval{First: first, End: first + 1})
		}
		for i := range pairs {
			pairs[i].ExportsReceived = received
			pairs[i].ControlsReceived = received
		}
		raw := r.forger.state(pairs)
		r.note(len(raw), r.at(turn).PostNotice(ctx, raw), accepted)
	})
	return nil
}
