package store

import (
	"iter"
	"math"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/wire"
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
	defer books.close()
	return books.guard(func() error { return read(&View{ledger.View{Reader: books}, books}) })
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
	for posting := range v.books.backFrom(account, seq-1) {
		if page = append(page, posting); len(page) == limit {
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

// Between returns the numbers of an account's first and last postings stamped
// from <= time < to, or zeros if there are none. If a clock has jumped, some of
// the postings between them may have other times.
func (v *View) Between(account charter.AccountID, from, to charter.Time) (first, last uint64) {
	var ends []uint64 // of the strides that may hold such a posting
	end := uint64(0)
	for _, row := range scan(v.books.rows, markKey(account, 1), markKey(account, math.MaxInt64)) {
		end += stride
		if mark := readMark(wire.NewReader(row)); mark.latest >= from && mark.earliest < to {
			ends = append(ends, end)
		}
	}
	ends = append(ends, end+stride)
	within := func(p ledger.Posting) bool { return from <= p.Time && p.Time < to }
	for i := 0; first == 0 && i < len(ends); i++ {
		postings := v.After(account, ends[i]-stride, stride)
		if found := slices.IndexFunc(postings, within); found >= 0 {
			first = postings[found].Seq
		}
	}
	for i := len(ends) - 1; first > 0 && last == 0; i-- {
		postings := v.Before(account, ends[i]+1, stride)
		if found := slices.IndexFunc(postings, within); found >= 0 {
			last = postings[found].Seq
		}
	}
	return first, last
}

// History yields every posting and receipt, in the order they were written.
func (v *View) History() iter.Seq[ledger.Event] {
	return func(yield func(ledger.Event) bool) {
		counts := map[charter.AccountID]uint64{}
		for record := range v.books.play(tapeStart) {
			var event ledger.Event
			if !record.isReceipt {
				counts[record.link.Account]++
				event.Posting = v.books.complete(&record.link, counts[record.link.Account])
			} else {
				event.Receipt, event.Order = v.books.restore(&record.stub, record.at)
			}
			if !yield(event) {
				return
			}
		}
	}
}
