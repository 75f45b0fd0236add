package store

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
)

// A story is a log, and what a ledger with its books in memory made of it.
// Entry i has index i+1.
type story struct {
	*trade
	entries  []entry
	results  []string
	balances [][]charter.Amount // by index
	digests  []Digest           // by index, from a store that commits each entry alone
	books    ledger.Books
}

func newStory(t testing.TB, seed uint64, accounts, entries int) *story {
	st := &story{trade: newTrade(seed, accounts), books: &ledgertest.Books{}}
	st.datedPercent = 50
	st.past = ledger.View{Reader: st.books}
	st.entries = st.log(entries)
	model := check(ledger.Open(st.books, network.Charter, home, nil))
	st.balances = append(st.balances, slices.Clone(model.Balances()))
	for _, entry := range st.entries {
		st.results = append(st.results, entry(model))
		st.balances = append(st.balances, slices.Clone(model.Balances()))
	}
	model.Flush()
	s := open(t, vfs.NewMem())
	defer s.Close()
	st.digests = append(st.digests, s.Digest())
	for index := range entries {
		st.mustPlay(t, s, index+1)
		st.digests = append(st.digests, s.Digest())
	}
	return st
}

func configOn(fs vfs.FS) Config {
	return Config{FS: fs, Dir: "data/store", Charter: network.Charter, Region: home, Memory: Tiny}
}

func open(t testing.TB, fs vfs.FS) *Store {
	t.Helper()
	s, err := Open(configOn(fs))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	return s
}

func appliedState(index uint64) []byte { return fmt.Append(nil, "bookmark ", index) }

// play applies the entries up to an index as one run. Unless the store fails,
// they must give the model's results.
func (st *story) play(t testing.TB, s *Store, index int) error {
	t.Helper()
	from, to := int(s.Applied().Index), min(index, len(st.entries))
	var results []string
	err := s.Apply(Position{uint64(to), appliedState(uint64(to))}, func(l *ledger.Ledger) {
		for _, entry := range st.entries[from:to] {
			results = append(results, entry(l))
		}
	})
	if err == nil && !slices.Equal(results, st.results[from:to]) {
		t.Fatalf("entries %d to %d gave\n%q, want\n%q", from+1, to, results, st.results[from:to])
	}
	return err
}

func (st *story) mustPlay(t testing.TB, s *Store, index int) {
	t.Helper()
	if err := st.play(t, s, index); err != nil {
		t.Fatal(err)
	}
}

// told returns a store that has applied the story up to an index.
func (st *story) told(t testing.TB, fs vfs.FS, index int) *Store {
	s := open(t, fs)
	for at := 0; at < index; at += 20 {
		st.mustPlay(t, s, min(at+20, index))
	}
	return s
}

// checkState demands that a store be exactly where it says it is in the story.
func (st *story) checkState(t testing.TB, s *Store) {
	t.Helper()
	at := s.Applied()
	if at.Index > 0 && !bytes.Equal(at.Consensus, appliedState(at.Index)) {
		t.Fatalf("at index %d the bookmark is %q", at.Index, at.Consensus)
	}
	if got, want := s.Digest(), st.digests[at.Index]; got != want {
		t.Fatalf("at index %d the digest is %s, want %s (%v)", at.Index, got, want, s.Err())
	}
	var balances []charter.Amount
	s.Read(func(l *ledger.Ledger) { balances = slices.Clone(l.Balances()) })
	if !slices.Equal(balances, st.balances[at.Index]) {
		t.Fatalf("at index %d the balances differ from the model's", at.Index)
	}
}

func (st *story) history(account charter.AccountID) (postings []ledger.Posting) {
	for {
		posting, found := st.books.Posting(account, uint64(len(postings)+1))
		if !found {
			return postings
		}
		postings = append(postings, posting)
	}
}

// checkBooks compares all that a view holds with the model at the story's end.
func (st *story) checkBooks(t testing.TB, v *View) {
	t.Helper()
	for table := ledger.Table(1); table < 200; table++ {
		if got, want := dump(v, table), dump(st.books, table); !slices.Equal(got, want) {
			t.Fatalf("table %d has\n%v, want\n%v", table, got, want)
		}
	}
	for number := uint64(0); v.Archived(number) != nil; number++ {
		if !bytes.Equal(v.Archived(number), st.books.Archived(number)) {
			t.Fatalf("archived slice %d differs", number)
		}
	}
	for account := range charter.AccountID(st.accounts + 2) {
		if got, want := v.After(account, 0, math.MaxInt), st.history(account); !slices.Equal(got, want) {
			t.Fatalf("account %d has history\n%v, want\n%v", account, got, want)
		}
	}
	for _, sent := range st.orders {
		got, signed, found := v.Receipt(sent.Account, sent.ID)
		want, _, known := st.books.Receipt(sent.Account, sent.ID)
		if got != want || found != known || found && !bytes.Equal(signed.Bytes(), sent.Bytes()) {
			t.Fatalf("order %s has receipt %v (%t) for %v, want %v (%t) for %v", sent.ID, got, found, signed, want, known, sent)
		}
	}
}

func dump(books ledger.Reader, table ledger.Table) (rows []string) {
	for key, value := range books.Scan(table, nil, nil) {
		rows = append(rows, fmt.Sprintf("%x=%x=%x", key, value, books.Get(table, key)))
	}
	return rows
}

func view(t testing.TB, s *Store, read func(*View)) {
	t.Helper()
	if err := s.View(func(v *View) error { read(v); return nil }); err != nil {
		t.Fatal(err)
	}
}

func snapshotOf(s *Store) []byte {
	snapshot := check(s.Snapshot())
	defer snapshot.Close()
	var stream bytes.Buffer
	check(snapshot.WriteTo(&stream))
	return stream.Bytes()
}
