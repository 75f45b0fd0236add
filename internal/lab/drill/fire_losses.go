package drill

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// countTheLost asks the restored region about every payment. It then takes the forgotten ones out of the record, with
// all that was read since the first of them, so that the checker holds the restored books to everything else.
func (b *burning) countTheLost(ctx context.Context) error {
	forgotten, err := b.forgotten(ctx, b.Record.Record().Orders)
	if err != nil {
		return err
	}
	r := b.Record.Take()
	defer b.Record.Merge(r)
	lost, copied := map[record.Content]bool{}, map[record.Content]bool{}
	cut, earliest := b.lit, b.lit
	for _, o := range r.Orders {
		if !forgotten[o.Content] {
			continue
		}
		cut = min(cut, o.Sent)
		if o.Answer == record.Applied {
			lost[o.Content], earliest = true, min(earliest, o.Done)
		}
		if o.Answer.Decided() && o.Done < record.Time(b.copied.Load()) {
			copied[o.Content] = true
		}
	}
	r.Orders = slices.DeleteFunc(r.Orders, func(o record.Order) bool { return forgotten[o.Content] || o.Kind == record.Lookup && o.Done >= cut })
	r.Accounts = slices.DeleteFunc(r.Accounts, func(read record.AccountRead) bool { return read.Done >= cut })
	r.Pages = slices.DeleteFunc(r.Pages, func(page record.Page) bool { return page.Done >= cut })

	told := 0
	for content := range lost {
		if client.CodeOf(b.Crowd.Resend(ctx, content)) == client.CodeBeforeRestore {
			told++
		}
	}
	b.Figure("lost_payments", len(lost))
	b.Figure("lost_told", told)
	b.Figure("lost_window_ms", b.lit.Sub(earliest))
	b.expect(record.Backups, "whether the region ever said that its payments were copied", b.copied.Load() != 0, true)
	b.expect(record.Backups, "the orders that were said to be copied, and are lost", len(copied), 0)
	b.expect(record.Backups, "the lost payments whose payers, on sending them again, are told that a restore has voided them", told, len(lost))
	return nil
}

// forgotten returns the orders for which the region has no receipt.
func (b *burning) forgotten(ctx context.Context, orders []record.Order) (map[record.Content]bool, error) {
	var mu sync.Mutex
	forgotten := map[record.Content]bool{}
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(128)
	for _, o := range orders {
		if o.Kind == record.Lookup {
			continue
		}
		asking.Go(func() error {
			patient, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			receipt, err := b.Crowd.Client(o.Payer).Order(patient, o.Payer.Account, o.ID)
			if client.CodeOf(err) == client.CodeNotFound {
				mu.Lock()
				defer mu.Unlock()
				forgotten[o.Content] = true
			} else if err != nil && receipt.Refusal == "" {
				return fmt.Errorf("asking what became of %v: %w", o.Content, err)
			}
			return nil
		})
	}
	return forgotten, asking.Wait()
}
