package api

import (
	"context"
	"crypto/sha256"
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/payroll"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// Below level 3 the ledger keeps no runs, so a single payment is a plain one, and only its id keeps it from being made twice.

// idWithoutRuns returns the first of a row's ids that is undecided, or zero from level 3. So an order that is in doubt shares its id
// with the one that is sent in its place. Level 3 refuses such an id, so neither can it be paid beside a run.
//
// Call it before the history is read. An order that is decided in between then holds the id, or shows in the history.
func (s *Server) idWithoutRuns(ctx context.Context, row payroll.Row) (id order.ID, err error) {
	err = s.read(ctx, func(view *store.View) error {
		if view.Level() >= charter.Level3 {
			return nil
		}
		for try := 0; ; try++ {
			hash := sha256.Sum256(fmt.Appendf(nil, "%d %s %d %q", try, row.Address, row.Amount, row.Memo))
			id = order.ID(hash[:]).AsPayroll()
			if !view.UsedByTreasury(id) && !view.UsedByTreasury(id.AsDraft(order.KindPay)) {
				return nil
			}
		}
	})
	return id, err
}

type booksWithoutRuns struct{ treasuryBooks }

func (b booksWithoutRuns) Run(context.Context, string, string) (client.RunPage, error) {
	return client.RunPage{Now: b.node.Now()}, nil
}

func partWithoutRuns(id order.ID, row order.RunRow) PayrollPart {
	return PayrollPart{ID: &id, Body: order.AppendBody(nil, order.Pay{To: row.To, Amount: row.Amount, Memo: row.Memo})}
}
