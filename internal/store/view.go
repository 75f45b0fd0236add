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
	store  *Store
	reader reader
	frozen frozenRows

	knownAccount charter.AccountID
	knownChain   *chain
}

// View runs read on the ledger as it is now.
func (s *Store) View(read func(*View) error) error {
	v, err := s.openView(func() {})
	if err != nil {
		return err
	}
	defer v.close()
	return v.guard(func() error { return read(v) })
}

// openView runs also under the lock, at the view's instant.
func (s *Store) openView(also func()) (v *View, err error) {
	stopped := s.Read(func(*ledger.Ledger) {
		head := *s.books.head
		head.tape.open = slices.Clone(head.tape.open)
		v = &View{store: s}
		if v.frozen.cursor, err = s.disk.db.NewIter(nil); err == nil {
			v.reader = reader{rows: v.frozen, head: &head, keysOf: v.keys, chainOf: v.chain}
			v.Reader = &v.reader
			s.users.Add(1)
			also()
		}
	})
	if stopped != nil {
		return nil, stopped
	}
	return v, err
}

func (v *View) close() {
	v.frozen.cursor.Close() // Its error has been met by a query already.
	v.store.users.Done()
}

// guard stops the store if read unwinds. Other panics are the caller's own.
func (v *View) guard(read func() error) (err error) {
	defer func() {
		switch cause := recover(); cause.(type) {
		case nil:
		case failure, ledger.Broken:
			err = v.store.disk.stop(explain(cause))
		default:
			panic(cause)
		}
	}()
	return read()
}

func (v *View) keys(id charter.AccountID) []ledger.AccountKey {
	account, _ := v.Account(id)
	return account.Keys
}

// chain returns the end of an account's history at the view's instant. Chains
// live in memory and may have grown since, so it walks back over what is new.
func (v *View) chain(account charter.AccountID) (c chain) {
	if v.knownChain != nil && v.knownAccount == account {
		return *v.knownChain
	}
	now, err := v.store.openView(func() { c = v.store.books.chain(account) })
	if err != nil {
		panic(failure{err})
	}
	defer now.close()
	for end := v.reader.head.tape.end(); c.last >= end; {
		link := now.reader.linkAt(c.last, account)
		c = chain{count: c.count - 1, mark: mark{last: link.previous}}
		if c.count > 0 && c.last < end {
			c.balance = now.reader.linkAt(c.last, account).Balance
		}
	}
	v.knownAccount, v.knownChain = account, &c
	return c
}

// Applied returns the position of the view's commit.
func (v *View) Applied() Position { return v.reader.head.position }

// Digest returns the digest of the view's commit.
func (v *View) Digest() Digest { return v.reader.head.digest() }

// Balance returns what an account holds.
func (v *View) Balance(account charter.AccountID) charter.Amount { return v.chain(account).balance }

// Postings returns the length of an account's history, which is also the
// number of its last posting.
func (v *View) Postings(account charter.AccountID) uint64 { return v.chain(account).count }

// Before returns up to limit postings numbered below seq, newest first. A seq
// of zero means from the end.
func (v *View) Before(account charter.AccountID, seq uint64, limit int) (page []ledger.Posting) {
	if limit <= 0 {
		return nil
	}
	for posting := range v.reader.backFrom(account, seq-1) {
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
	for _, row := range scan(v.frozen, markKey(account, 1), markKey(account, math.MaxInt64)) {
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
		for record := range v.reader.play(tapeStart) {
			var event ledger.Event
			if record.tag == postingTag {
				counts[record.link.Account]++
				event.Posting = v.reader.complete(&record.link, counts[record.link.Account])
			} else {
				event.Receipt, event.Order = v.reader.restore(&record.stub)
			}
			if !yield(event) {
				return
			}
		}
	}
}
