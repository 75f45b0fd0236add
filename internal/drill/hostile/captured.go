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

// swellPurse gives one purse thousands of keys, sixteen at a time, and then loads it
// with 0.01 as often as one slice allows. It does so again and again.
func swellPurse(_ context.Context, r *raid) error {
	const owner = 7
	var (
		keeper = charter.NewSecret() // Every set has its key, so that it can read the purse.
		issued uint64
		loaded charter.Amount
	)
	r.repeat(1, func(ctx context.Context, _ int) {
		var changes []leaf
		for range r.scaled(2000) {
			keys := []charter.Key{keeper.Key()}
			for len(keys) < certificate.MaxKeys {
				issued++
				keys = append(keys, charter.Key(binary.BigEndian.AppendUint64(make([]byte, 24), issued)))
			}
			changes = append(changes, certificate.VisitorChange{Home: owner, Keys: keys})
		}
		rank, taken := r.handIn(ctx, certificate.Controls, changes...)
		if !taken {
			return
		}
		load := &certificate.Export{Payer: owner, Amount: 1, Purpose: certificate.Purse, KeysAsOf: rank, Keys: []charter.Key{keeper.Key()}}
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
// itself. With a member's help it then keeps making room for one that waits behind them all.
func forceSweeps(ctx context.Context, r *raid) error {
	members, err := r.enlist(ctx, 1, shuttle)
	if err != nil {
		return err
	}
	m := members[0]
	if err := r.home.Cap(ctx, r.captured.Region, inflowCap); err != nil {
		return err
	}
	runs := r.scaled(60_000)
	pair := []leaf{&certificate.Export{Payer: 1, Payee: m.account, Amount: boulder}, &certificate.Export{Payer: 1, Payee: m.account, Amount: 1}}
	if _, taken := r.handIn(ctx, certificate.Exports, slices.Repeat(pair, runs)...); !taken {
		return errors.New("the exports that were to wait were not taken")
	}
	r.books.post(m.account, charter.Amount(runs), runs, 0)
	clear(r.counts)
	r.repeat(1, func(ctx context.Context, _ int) {
		if err := r.sweepOnce(ctx, m); err != nil {
			r.fail("%v", err)
		}
	})
	return nil
}

// sweepOnce sends the shuttle in, to wait, and the member's own out, to make room for it.
func (r *raid) sweepOnce(ctx context.Context, m *member) error {
	r.handIn(ctx, certificate.Exports, &certificate.Export{Payer: 1, Payee: m.account, Amount: shuttle})
	out := order.Pay{To: charter.Address{Region: r.captured.ID, Account: 1}, Amount: shuttle}
	receipt, err := r.insist(ctx, r.sign(m, out, 1), accepted)
	if err != nil {
		return err
	}
	raw, err := r.client.As(m.secret).Certificate(ctx, m.account, *receipt.Export)
	if err != nil {
		return err
	}
	slice, err := certificate.Verify(r.network.Charter, raw)
	if err != nil {
		return err
	}
	outcome := certificate.Outcome{Judged: slice.Checkpoint().Head}
	outcome.Add(receipt.Export.Index, certificate.Imported)
	r.handIn(ctx, certificate.Controls, outcome)
	r.books.post(m.account, shuttle, 1, -1)
	for {
		account, err := r.client.As(m.secret).Account(ctx, m.account)
		if err != nil {
			return fmt.Errorf("waiting for an export that has room to be credited: %w", err)
		}
		if account.Balance >= shuttle {
			r.add("sweeps", 1)
			return nil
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

// postManyStatements sends sound statements without end. Each lists as many gaps as it
// may, and other ones than the last. They leave the victim out, or it would see a fork.
func postManyStatements(_ context.Context, r *raid) error {
	r.repeat(10, func(ctx context.Context, turn int) {
		var pairs []certificate.Pair
		for _, region := range r.network.Regions {
			if region != r.home && region != r.captured.Region {
				pairs = append(pairs, certificate.Pair{Peer: region.ID})
			}
		}
		gaps := uint64(certificate.MostListed(len(pairs)))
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
