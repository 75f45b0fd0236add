package store

import (
	"crypto/sha256"
	"encoding/binary"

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
		last.row = b.ids.get(b.rows, last.hash.key(), nil)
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
	b.ids.add(key)
	found.fresh = false
}
