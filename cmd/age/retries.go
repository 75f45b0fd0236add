package main

import (
	"errors"
	"fmt"
	"io"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// finalRetries are of the oldest payments, and as many again are spread over all.
const finalRetries = 100_000

// retryThePast demands that no retry changes anything, that each gets its first receipt
// unless that was discarded, and that the histories have a line for each end of each payment.
func (l *life) retryThePast(report io.Writer) error {
	m, made, before := newMembers(l.options), l.made(), l.store.Digest()
	count := min(made, finalRetries)
	var replayed, discarded int
	for i := range count {
		for _, n := range []uint64{i, i * made / count} {
			switch err := l.retry(m, n); {
			case err == nil:
				replayed++
			case errors.Is(err, volume.ErrOutOfReach) && i > 0:
				discarded++
			default:
				return fmt.Errorf("retrying payment %d: %w", n, err)
			}
		}
	}
	if l.store.Digest() != before {
		return errors.New("the retries changed the ledger")
	}
	fmt.Fprintf(report, "after %d payments, %d retries changed nothing: %d got their first receipts, and %d were known for retries whose receipts were discarded\n",
		made, 2*count, replayed, discarded)
	return l.store.View(func(v *store.View) error {
		var lines uint64
		for account := range charter.AccountID(l.Accounts) {
			lines += v.Postings(account+1) - 1 // The first funded it.
		}
		if lines != 2*made {
			return fmt.Errorf("%d payments left %d lines", made, lines)
		}
		return nil
	})
}

// retry does with one order what a node would.
func (l *life) retry(m *members, n uint64) error {
	signed := m.payment(n)
	var receipt ledger.Receipt
	var replayed bool
	var err error
	failed := l.commit(l.made(), func(books *ledger.Ledger) error {
		receipt, replayed, err = books.Apply(epoch, signed)
		if err == nil && !replayed {
			return errors.New("it was paid again")
		}
		return nil
	})
	if failed != nil {
		return failed
	}
	if longAgo, incomplete := err.(ledger.AnsweredLongAgo); incomplete {
		err = l.store.View(func(v *store.View) (err error) {
			receipt, err = v.Recall(signed, longAgo)
			return err
		})
	}
	if err == nil && (receipt.Time != timeOf(n) || receipt.Refusal != ledger.Accepted) {
		return fmt.Errorf("it got another's receipt, %+v", receipt)
	}
	return err
}
