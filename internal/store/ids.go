package store

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"sync/atomic"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// An idHash stands for an account's order id in the index. Its row lists every
// receipt with that hash, and the tape tells them apart. The hash is
// cryptographic so that no payer can make such a list long.
type idHash uint64

func hashID(account charter.AccountID, id order.ID) idHash {
	var scoped [20]byte
	binary.BigEndian.PutUint32(scoped[:], uint32(account))
	copy(scoped[4:], id[:])
	sum := sha256.Sum256(scoped[:])
	return idHash(binary.BigEndian.Uint64(sum[:]))
}

func (h idHash) key() []byte { return numberKey(idSpace, uint64(h)) }

// A sieve is a Bloom filter of all the hashes in the index, which spares nearly
// every new order a search of it. Its size is fixed: as history grows it lets
// more through, which costs time and never an answer.
type sieve struct {
	words []atomic.Uint64
	whole atomic.Bool // it has been filled from the index
}

// spot gives each hash five bits of one word, so one miss of the cache.
func (s *sieve) spot(h idHash) (word *atomic.Uint64, mask uint64) {
	index, _ := bits.Mul64(uint64(h), uint64(len(s.words)))
	return &s.words[index], 1<<(h&63) | 1<<(h>>6&63) | 1<<(h>>12&63) | 1<<(h>>18&63) | 1<<(h>>24&63)
}

func (s *sieve) add(h idHash) {
	word, mask := s.spot(h)
	word.Or(mask)
}

func (s *sieve) mayHold(h idHash) bool {
	word, mask := s.spot(h)
	return !s.whole.Load() || word.Load()&mask == mask
}

// fillSieve runs beside Apply, so that a restart does not wait for it. The
// sieve must already be getting the hashes that are added meanwhile.
func (s *Store) fillSieve(sieve *sieve) {
	s.View(func(v *View) error { // A failure stops the store.
		for key := range scan(v.frozen, []byte{idSpace}, []byte{idSpace + 1}) {
			if err := s.Err(); err != nil {
				return err
			}
			sieve.add(idHash(binary.BigEndian.Uint64(key[1:])))
		}
		sieve.whole.Store(true)
		return nil
	})
}

// A lookup is the index's row for one id, or nil.
type lookup struct {
	account charter.AccountID
	id      order.ID
	hash    idHash
	row     []byte
	fresh   bool
}

// lookUp remembers its last answer: the ledger asks for a receipt just before
// it puts one.
func (b *books) lookUp(account charter.AccountID, id order.ID) *lookup {
	last := &b.lastLookup
	if !last.fresh || last.account != account || last.id != id {
		*last = lookup{account: account, id: id, hash: hashID(account, id), fresh: true}
		if b.sieve.mayHold(last.hash) {
			last.row = b.rows.get(last.hash.key(), nil)
		}
	}
	return last
}

func (b *books) Receipt(account charter.AccountID, id order.ID) (ledger.Receipt, *order.Signed, bool) {
	return b.receiptAmong(b.lookUp(account, id).row, account, id)
}

func (b *books) index(account charter.AccountID, id order.ID, at place) {
	found := b.lookUp(account, id)
	key := found.hash.key()
	if found.row != nil {
		b.head.rows -= digestOf(key, found.row)
	}
	b.insert(key, binary.AppendUvarint(append(b.scratch[:0], found.row...), uint64(at)))
	b.sieve.add(found.hash)
	found.fresh = false
}
