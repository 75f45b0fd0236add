package store

import (
	"iter"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/store/idindex"
	"kestrelsound.coop/islandline/order"
)

// idsDir holds the files of the id index.
const idsDir = "ids"

func (b *books) openIDs(disk *disk, config Config) {
	dir := config.FS.PathJoin(config.Dir, idsDir)
	must(makeDir(config.FS, dir))
	var err error
	b.ids, err = idindex.Open(idindex.Config{
		FS: files{config.FS, disk}, Dir: dir, Rows: idRows{b}, Shape: config.Memory.sizes().ids,
		SummaryBytes: config.Memory.sizes().idSummaries,
		Damaged:      func(damage idindex.Damage) { disk.noteDamage(corruption{damage}) },
	})
	must(err)
}

// idRows gives the index the rows of idSpace.
type idRows struct{ *books }

func idKey(key []byte) []byte { return slices.Concat([]byte{idSpace}, key) }

func (r idRows) Scan(from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for key, value := range scan(r.rows, idKey(from), idKey(to)) {
			if !yield(key[1:], value) {
				return
			}
		}
	}
}

func (r idRows) Replace(key, old, value []byte) { r.replace(idKey(key), old, value) }

// surelyNew holds for an id that is dated later than any that its account has used.
// Our own clients' ids nearly always are, and so cost no look-up at all.
func (b *books) surelyNew(account charter.AccountID, id order.ID) bool {
	date := id.Date()
	return date != 0 && date > b.chain(account).newestID
}

// noteDate is called for every receipt, when it is written and when it is played.
func (b *books) noteDate(slot int, id order.ID) {
	if date := id.Date(); date != 0 && date > b.growTo(slot).newestID {
		b.chains[slot].newestID = date
		b.checkpoints.touch(slot)
	}
}

// A lookup is what the index said of one id. The books keep the last, since the
// ledger asks several times about each order.
type lookup struct {
	account charter.AccountID
	id      order.ID
	n       int
	key     idindex.Key
	page    idindex.Page
}

// lookUp finds the receipt of an account's nth order under an id, counting from 0.
func (b *books) lookUp(account charter.AccountID, id order.ID, n int) *lookup {
	last := &b.lastLookup
	if last.key != (idindex.Key{}) && last.account == account && last.id == id && last.n == n {
		return last
	}
	*last = lookup{account: account, id: id, n: n, key: b.ids.Salt().Key(account, id, n)}
	if !b.surelyNew(account, id) {
		var err error
		last.page, err = b.ids.Find(last.key)
		must(err)
	}
	return last
}

// hotPage is how the books' reader finds receipts.
func (b *books) hotPage(account charter.AccountID, id order.ID, n int) uint64 {
	if page := uint64(b.lookUp(account, id, n).page); page != 0 && b.isHot(page) {
		return page
	}
	return 0
}

func (b *books) Used(account charter.AccountID, id order.ID) bool {
	return b.lookUp(account, id, 0).page != 0
}

// remember adds the id of a receipt that has just been written.
func (b *books) remember(account charter.AccountID, id order.ID, at place) {
	if b.ids.Len() == 0 {
		b.ids.Begin(idindex.Salt(b.ledger.IDSalt()))
		b.lastLookup = lookup{}
	}
	free := b.lookUp(account, id, 0)
	for free.page != 0 { // Officers may share an id.
		free = b.lookUp(account, id, free.n+1)
	}
	free.page = idindex.Page(at.page())
	if uint64(free.page) != at.page() {
		panic("the history has outgrown the 16 TiB that the id index can point into")
	}
	must(b.ids.Add(free.key, free.page))
	b.noteDate(b.ledger.Slot(account), id)
}

// Expect reads from the disk, all at once and without the lock, what Apply will need
// to know of some orders' ids and sales. It changes no answer. Call it as you would Apply.
func (s *Store) Expect(orders []*order.Signed) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.users.Done()
	b := s.books
	s.expectSales(orders)
	b.expected = b.expected[:0]
	for _, signed := range orders {
		if !b.surelyNew(signed.Account, signed.ID) {
			b.expected = append(b.expected, b.ids.Salt().Key(signed.Account, signed.ID, 0))
		}
	}
	if err := b.ids.Expect(b.expected); err != nil {
		return s.disk.stop(diagnose(err))
	}
	return nil
}

// lookUp is how a view finds receipts. The index has moved on since the view was made,
// but it only grows, and the view's own history log says what is too new.
func (f *frozenBooks) lookUp(account charter.AccountID, id order.ID, n int) uint64 {
	var key idindex.Key
	var page idindex.Page
	now := f.present(func(b *books) {
		key = b.ids.Salt().Key(account, id, n)
		page = b.ids.Recent(key)
	})
	defer now.close()
	if page == 0 {
		var err error
		page, err = now.ids.FindAside(key, f.aside)
		must(err)
	}
	if uint64(page) > f.head.history.number {
		return 0
	}
	return uint64(page)
}
