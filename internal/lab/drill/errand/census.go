package errand

import (
	"context"
	"errors"
	"slices"
	"sync"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

func (t *Town) enter(e *errand) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.told = append(t.told, e)
}

// Count is for when all has settled. No errand's money leaves its cast, so each
// must hold what it began with, however late a drive or a retry came after its end.
func (t *Town) Count(ctx context.Context) {
	const counters = 32
	var counting sync.WaitGroup
	defer counting.Wait()
	for share := range slices.Chunk(t.told, 1+len(t.told)/counters) {
		counting.Go(func() {
			for _, e := range share {
				e.ctx, e.topic = ctx, record.Supply
				held, err := e.holdings()
				e.expect("what its accounts and their purses hold in the end", []any{held, err}, []any{e.funds, nil})
			}
		})
	}
}

func (e *errand) holdings() (charter.Amount, error) {
	var held charter.Amount
	for _, m := range e.cast {
		for _, m.region = range e.network.Regions {
			addresses, err := m.client().FindAccounts(e.ctx)
			if err != nil {
				return 0, err
			}
			for _, text := range addresses {
				address, malformed := e.network.Charter.ParseAddress(text)
				account, err := m.client().Account(e.ctx, address.Account)
				if err := errors.Join(malformed, err); err != nil {
					return 0, err
				}
				held += account.Balance
			}
		}
	}
	return held, nil
}
