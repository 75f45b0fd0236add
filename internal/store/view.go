package store

import (
	"fmt"
	"iter"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store/volume"
	"kestrelsound.coop/islandline/internal/sys/pagecache"
)

// A View is the whole ledger at one commit, and holds up nothing. It answers
// the ledger's own queries, Receipt and Posting among them, and those below.
//
// No query returns an error: if the disk fails, the query does not return, and
// the call that made the view reports why. Use a view on that goroutine only.
type View struct {
	ledger.View
	books *frozenBooks
}

// View runs read on the ledger as it is now.
func (s *Store) View(read func(*View) error) error {
	books, err := s.freeze(nil)
	if err != nil {
		return err
	}
	return books.show(read)
}

// ViewAccount is View, and cheaper for a read of that account's balance or history.
func (s *Store) ViewAccount(account charter.AccountID, read func(*View) error) error {
	return s.viewAccount(account, func(*books) {}, read)
}

// viewAccount runs look under the lock, at the view's instant.
func (s *Store) viewAccount(account charter.AccountID, look func(*books), read func(*View) error) error {
	var end chain
	var slot int
	var view ledger.View
	books, err := s.freeze(func(b *books) {
		end, slot = b.chainAndSlot(account)
		view = b.ledger.ViewFor(account)
		look(b)
	})
	if err != nil {
		return err
	}
	books.knownAccount, books.knownSlot = account, slot
	books.knownChain = &end
	books.view = view
	return books.show(read)
}

// show runs read, and closes the books.
func (f *frozenBooks) show(read func(*View) error) error {
	defer f.close()
	f.view.Reader = f
	return f.guard(func() error { return read(&View{f.view, f}) })
}

// WaitBy has the view wait aside for any history or id that is not in memory. If that fails, the
// view ends with ErrAbandoned. Rows are read as ever: they are few, and a start has read them.
func (v *View) WaitBy(aside pagecache.Aside) {
	v.books.aside = func(wait func()) error {
		if err := aside(wait); err != nil {
			return fmt.Errorf("%w: %v", ErrAbandoned, err)
		}
		return nil
	}
	v.books.volumes.Aside = v.books.aside
}

// Applied returns the position of the view's commit.
func (v *View) Applied() Position { return v.books.head.position }

// Digest returns the digest of the view's commit.
func (v *View) Digest() Digest { return v.books.head.digest() }

// Balance returns what an account holds.
func (v *View) Balance(account charter.AccountID) charter.Amount {
	return v.books.chain(account).balance
}

// Postings returns the length of an account's history, which is also the
// number of its last posting.
func (v *View) Postings(account charter.AccountID) uint64 { return v.books.chain(account).count }

// Before returns up to limit postings numbered below seq, newest first. A seq
// of zero means from the end.
func (v *View) Before(account charter.AccountID, seq uint64, limit int) (page []ledger.Posting) {
	if limit <= 0 {
		return nil
	}
	for found := range v.books.linesBack(account, seq-1, v.books.ownScreenful) {
		if page = append(page, found.Posting); len(page) == limit {
			break
		}
	}
	return page
}

// After returns up to limit postings numbered above seq, oldest first.
func (v *View) After(account charter.AccountID, seq uint64, limit int) []ledger.Posting {
	count := v.Postings(account)
	if seq >= count || limit <= 0 {
		return nil
	}
	length := min(count-seq, uint64(limit))
	page := v.Before(account, seq+length+1, int(length))
	slices.Reverse(page)
	return page
}

// History yields every posting and receipt, in the order they were written.
func (v *View) History() iter.Seq[ledger.Event] {
	return func(yield func(ledger.Event) bool) {
		counts := map[charter.AccountID]uint64{}
		for record := range v.books.play(volume.Beginning.End) {
			var event ledger.Event
			if !record.isReceipt {
				counts[record.link.Account]++
				event.Posting = v.books.complete(&record.link, counts[record.link.Account])
			} else {
				event.Receipt, event.Order = v.books.restore(&record.stored)
			}
			if !yield(event) {
				return
			}
		}
	}
}
