package store

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// frozenBooks are the books at one commit. The chains and the waiting ids live
// in memory and move on, so it asks the present about those, and passes over
// what the tape has gained since.
type frozenBooks struct {
	reader
	store  *Store
	frozen frozenRows

	knownAccount charter.AccountID
	knownChain   *chain
}

// freeze runs look, if it is given, under the lock at the same instant.
func (s *Store) freeze(look func(*books)) (f *frozenBooks, err error) {
	stopped := s.Read(func(*ledger.Ledger) {
		f = &frozenBooks{store: s}
		if f.frozen.cursor, err = s.disk.db.NewIter(nil); err != nil {
			return
		}
		head := *s.books.head
		head.tape.open = slices.Clone(head.tape.open)
		f.reader = reader{rows: f.frozen, head: &head, keysOf: f.keys, chainOf: f.chain}
		if s.users.Add(1); look != nil {
			look(s.books)
		}
	})
	if stopped != nil {
		return nil, stopped
	}
	return f, err
}

func (f *frozenBooks) close() {
	f.frozen.cursor.Close() // Its error has been met by a query already.
	f.store.users.Done()
}

// guard returns why read unwound, and stops the store unless that was Damage.
// Other panics are the caller's own.
func (f *frozenBooks) guard(read func() error) (err error) {
	defer func() {
		switch cause := recover(); cause.(type) {
		case nil:
		case failure, ledger.Broken:
			err = explain(cause)
			if isDamage(err) {
				err = f.store.disk.noteDamage(err)
			} else {
				err = f.store.disk.stop(err)
			}
		default:
			panic(cause)
		}
	}()
	return read()
}

// present is freeze, for the middle of a query.
func (f *frozenBooks) present(look func(*books)) *frozenBooks {
	now, err := f.store.freeze(look)
	if err != nil {
		panic(failure{err})
	}
	return now
}

func (f *frozenBooks) keys(id charter.AccountID) []ledger.AccountKey {
	account, _ := ledger.View{Reader: f}.Account(id)
	return account.Keys
}

// chain leaves out the mark's times, which only writing needs.
func (f *frozenBooks) chain(account charter.AccountID) (c chain) {
	if f.knownChain != nil && f.knownAccount == account {
		return *f.knownChain
	}
	now := f.present(func(b *books) { c = b.chain(account) })
	defer now.close()
	for end := f.head.tape.end(); c.last >= end; {
		c = chain{count: c.count - 1, mark: mark{last: now.linkAt(c.last, account).previous}}
		if c.count > 0 && c.last < end {
			c.balance = now.linkAt(c.last, account).Balance
		}
	}
	f.knownAccount, f.knownChain = account, &c
	return c
}

func (f *frozenBooks) Receipt(account charter.AccountID, id order.ID) (ledger.Receipt, *order.Signed, bool) {
	return f.ReceiptUpTo(account, id, order.MaxBytes)
}

func (f *frozenBooks) ReceiptUpTo(account charter.AccountID, id order.ID, bytes int) (r ledger.Receipt, signed *order.Signed, found bool) {
	f.lookUp(account, id, func(now *frozenBooks, newest place) {
		r, signed, found = now.findReceipt(newest, f.head.tape.end(), account, id, bytes)
	})
	return r, signed, found
}

func (f *frozenBooks) Decisions(account charter.AccountID, id order.ID, bytes int) (decisions []ledger.Decision) {
	f.lookUp(account, id, func(now *frozenBooks, newest place) {
		decisions = now.findDecisions(newest, f.head.tape.end(), account, id, bytes)
	})
	return decisions
}

// lookUp gives read the newest receipt with an id's hash, and the books that hold it.
func (f *frozenBooks) lookUp(account charter.AccountID, id order.ID, read func(now *frozenBooks, newest place)) {
	hash, newest := hashID(account, id), place(0)
	now := f.present(func(b *books) { newest = b.waiting.newest(hash) })
	defer now.close()
	if newest == 0 {
		newest = now.spilled(hash)
	}
	read(now, newest)
}
