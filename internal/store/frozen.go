package store

import (
	"errors"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store/idindex"
	"kestrelsound.coop/islandline/internal/store/volume"
	"kestrelsound.coop/islandline/internal/sys/pagecache"
)

// frozenBooks are the books at one commit. The chains and the index of ids
// move on, so it asks the present about those, and passes over
// what the history log has gained since.
type frozenBooks struct {
	reader
	store  *Store
	frozen *frozenRows
	ids    *idindex.Version // the files that the rows name

	// volumes are the reader's pages, and aside is how they and all else wait for the disk.
	volumes *volume.Reader
	aside   pagecache.Aside

	knownAccount charter.AccountID
	knownSlot    int
	knownChain   *chain
	view         ledger.View // which may know some rows from memory
}

// freeze runs look, if it is given, under the lock at the same instant.
func (s *Store) freeze(look func(*books)) (f *frozenBooks, err error) {
	stopped := s.Read(func(*ledger.Ledger) {
		f = &frozenBooks{store: s, volumes: s.disk.shelf.Reader()}
		if f.frozen, err = freezeRows(s.disk.db); err != nil {
			return
		}
		head := *s.books.head
		head.history.open = slices.Clone(head.history.open)
		f.reader = reader{
			rows: f.frozen, head: &head, labels: s.books.labels, pages: f.volumes,
			keysOf: f.keys, chainOf: f.chain, pageOf: f.lookUp,
		}
		f.ids = s.books.ids.Pin()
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
	f.frozen.close()
	f.ids.Release()
	f.pages.Close()
	f.store.users.Done()
}

// guard returns why read unwound, and stops the store unless that was Damage,
// a volume out of reach, or ErrAbandoned.
// Other panics are the caller's own.
func (f *frozenBooks) guard(read func() error) (err error) {
	defer func() {
		switch cause := recover(); cause.(type) {
		case nil:
		case failure, ledger.Broken:
			err = explain(cause)
			switch {
			case errors.Is(err, volume.ErrOutOfReach), errors.Is(err, ErrAbandoned):
			case isDamage(err):
				err = f.store.disk.noteDamage(err)
			default:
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

// chain leaves out the entry's times, which only writing needs.
func (f *frozenBooks) chain(account charter.AccountID) (c chain) {
	if f.knownChain != nil && f.knownAccount == account {
		return *f.knownChain
	}
	now := f.present(func(b *books) { c, f.knownSlot = b.chainAndSlot(account) })
	defer now.close()
	for end := f.head.history.end(); c.last >= end; {
		later := now.linkAt(c.last, account)
		c = chain{count: c.count - 1, balance: later.Balance - later.Amount, indexEntry: indexEntry{last: later.previous}, bundle: c.bundle}
		if later.marked {
			c.bundle = later.mark.before
		}
	}
	f.knownAccount, f.knownChain = account, &c
	return c
}
