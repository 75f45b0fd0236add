package store

import (
	"crypto/sha256"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/shabatch"
	"kestrelsound.coop/islandline/internal/store/idindex"
	"kestrelsound.coop/islandline/order"
)

// Expect reads from the disk, all at once and without the lock, what Apply will need
// to know of some orders' ids. It changes no answer. Call it as you would Apply.
func (s *Store) Expect(orders []*order.Signed) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.users.Done()
	b := s.books
	ids := b.expected.ids[:0]
	for _, signed := range orders {
		ids = append(ids, expectedID{account: signed.Account, id: signed.ID})
	}
	b.expected.hash(b.ids.Salt(), ids)
	keys := b.expected.doubtful[:0]
	for i := range ids {
		if !b.surelyNew(ids[i].account, ids[i].id) {
			keys = append(keys, idindex.Key(ids[i].sum[:]))
		}
	}
	b.expected.doubtful = keys
	if err := b.ids.Expect(keys); err != nil {
		return s.disk.stop(diagnose(err))
	}
	return nil
}

// expectedIDs has the keys of the ids that are about to be looked up, in that order.
// Hashed together, they cost a fifth as much.
type expectedIDs struct {
	salt     idindex.Salt
	ids      []expectedID
	next     int
	doubtful []idindex.Key // a buffer
	hashing  shabatch.Batch
}

type expectedID struct {
	account charter.AccountID
	id      order.ID
	sum     [sha256.Size]byte
}

func (e *expectedIDs) hash(salt *idindex.Salt, ids []expectedID) {
	e.salt, e.ids, e.next = *salt, ids, 0
	for i := range ids {
		e.hashing.Add(&ids[i].sum, salt.AppendHashed(e.hashing.Draft(), ids[i].account, ids[i].id, 0))
	}
	e.hashing.Flush()
}

// passedOverIDs allows for a few orders in a row that are rejected before their ids are looked up.
const passedOverIDs = 8

// keyOf returns what the salt would.
func (e *expectedIDs) keyOf(salt *idindex.Salt, account charter.AccountID, id order.ID, n int) idindex.Key {
	if n == 0 && *salt == e.salt {
		for i := e.next; i < min(e.next+passedOverIDs, len(e.ids)); i++ {
			if found := &e.ids[i]; found.account == account && found.id == id {
				e.next = i + 1
				return idindex.Key(found.sum[:])
			}
		}
	}
	return salt.Key(account, id, n)
}
