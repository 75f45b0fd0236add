// Package audittest holds a deep audit that carries on from its checkpoints to one from the beginning.
package audittest

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"reflect"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/store"
)

// An Auditor follows one region's books. The zero value has no checkpoint yet.
type Auditor struct {
	checkpoint []byte
	passed     *ledgertest.Books // at that checkpoint
}

// CarryOn audits some books from the checkpoint, and returns the next. It panics if that reads any history from before.
func (a *Auditor) CarryOn(founding *charter.Charter, books *ledgertest.Books) (audit.DeepReport, []byte, error) {
	var last *io.SectionReader
	passed := new(ledgertest.Books)
	if a.passed != nil {
		last, passed = io.NewSectionReader(bytes.NewReader(a.checkpoint), 0, int64(len(a.checkpoint))), a.passed
	}
	var next bytes.Buffer
	report, err := audit.CarryOn(context.Background(), founding, recent{books, passed}, last, &next)
	return report, next.Bytes(), err
}

// Follow carries on, and fails unless it reports what an audit from the beginning does. It may
// begin again only if the books have gone back since it last saw them, or hold a statement from another history of their region.
func (a *Auditor) Follow(founding *charter.Charter, books *ledgertest.Books, wentBack bool) error {
	got, next, err := a.CarryOn(founding, books)
	if errors.As(err, new(audit.Unusable)) && wentBack || errors.Is(err, audit.ErrOldStatement) && holdsStrayStatement(ledger.View{Reader: books}) {
		a.passed = nil
		got, next, err = a.CarryOn(founding, books)
	}
	if err != nil {
		return fmt.Errorf("the audit cannot carry on from its checkpoint: %w", err)
	}
	want, _ := audit.Deep(context.Background(), founding, books)
	want.CheckedEarlier = got.CheckedEarlier
	if !reflect.DeepEqual(got, want) {
		return fmt.Errorf("from its checkpoint the audit reports\n%+v\nand from the beginning\n%+v", got, want)
	}
	if len(got.Findings) == 0 {
		a.checkpoint, a.passed = next, books.Clone()
	}
	return nil
}

func holdsStrayStatement(view ledger.View) bool {
	for held := range view.NoticesOf(ledger.Statement, view.Region()) {
		own, made := view.LastMade()
		return !made || held.Number > own.Number
	}
	return false
}

// recent are books that have lost all the history of some earlier ones.
type recent struct {
	*ledgertest.Books
	passed *ledgertest.Books
}

func (r recent) Cut() store.Cut { return r.cutAt(len(r.Events)) }

func (r recent) cutAt(events int) store.Cut {
	hash := sha256.New()
	for _, event := range r.Events[:events] {
		if fmt.Fprintln(hash, event.Posting, event.Receipt); event.Order != nil {
			hash.Write(event.Order.Bytes())
		}
	}
	return store.Cut{Place: uint64(events), Hash: [sha256.Size]byte(hash.Sum(nil))}
}

func (r recent) PassesThrough(cut store.Cut) bool {
	kept := r.passed.Kept
	return cut.Place <= uint64(len(r.Events)) && r.cutAt(int(cut.Place)) == cut &&
		len(kept) <= len(r.Kept) && slices.EqualFunc(kept, r.Kept[:len(kept)], bytes.Equal)
}

func (r recent) HistoryAfter(cut store.Cut, _ map[charter.AccountID]uint64) iter.Seq[ledger.Event] {
	return slices.Values(r.Events[cut.Place:])
}

func (r recent) History() iter.Seq[ledger.Event] {
	forbid(len(r.passed.Events) > 0, "all history")
	return r.Books.History()
}

func (r recent) Posting(account charter.AccountID, seq uint64) (ledger.Posting, bool) {
	forbid(seq <= r.passed.Posted(account), "a line")
	return r.Books.Posting(account, seq)
}

func (r recent) Archived(number uint64) []byte {
	forbid(number < uint64(len(r.passed.Kept)), "a slice")
	return r.Books.Archived(number)
}

func (r recent) Shelved(key []byte) []byte {
	forbid(r.passed.Shelved(key) != nil, "shelved records")
	return r.Books.Shelved(key)
}

func forbid(old bool, what string) {
	if old {
		panic("the audit has read " + what + " from before its checkpoint")
	}
}
