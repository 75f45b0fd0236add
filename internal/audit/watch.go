package audit

import (
	"context"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// Owed is what corrections had left unpaid at some point of a history. The books keep only its present value, and no line shows it.
type Owed struct {
	Debts map[charter.AccountID]charter.Amount // to the treasury
	Loss  charter.Amount
}

// A Watcher is shown each event of a history before the audit takes it, and then nil.
// It may ask what was owed so far only where no order's lines are parted from it: at the end, or where the time changes.
type Watcher func(next *ledger.Event, owed func() Owed)

// Watch is [Deep], with a watcher.
func Watch(ctx context.Context, founding *charter.Charter, books Books, watcher Watcher, signed ...*certificate.Statement) (DeepReport, error) {
	d := newDeep(founding, books)
	owed := func() Owed {
		d.disown(len(d.unclaimed), nil)
		return Owed{Debts: d.debts(), Loss: d.loss}
	}
	d.watch = func(next *ledger.Event) { watcher(next, owed) }
	return d.run(ctx, signed)
}
