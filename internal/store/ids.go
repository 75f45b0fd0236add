package store

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"runtime"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/wire"
	"kestrelsound.coop/islandline/order"
)

// An idHash stands for an account's order id in the index, which leads to the
// newest receipt with that hash. That one points back to its twin, if it has
// one. The hash is cryptographic so that no payer can make many twins.
type idHash uint64

// hashID is a variable so that a test can make twins.
var hashID = func(account charter.AccountID, id order.ID) idHash {
	var scoped [20]byte
	binary.BigEndian.PutUint32(scoped[:], uint32(account))
	copy(scoped[4:], id[:])
	sum := sha256.Sum256(scoped[:])
	return idHash(binary.BigEndian.Uint64(sum[:]))
}

func (h idHash) key() []byte    { return numberKey(idSpace, uint64(h)) }
func (h idHash) bucket() uint64 { return uint64(h) / (1 << 64 / buckets) }

// Random keys are the dearest that Pebble can be given. So ids wait in memory,
// in buckets by hash, and the buckets are spilled in turn as the tape grows:
// Pebble gets ascending keys, and each flush covers a narrow range. A restart
// finds the waiting ids on the tape, within the last round.
const (
	buckets      = 1024
	longestRound = 1 << 15 // pages, so 128 MiB: under a million orders
)

type waitingIDs [buckets][]waitingID

type waitingID struct {
	hash idHash
	at   place
	twin bool // it has one, so there may be a row to replace
}

func (w *waitingIDs) add(id waitingID) { w[id.hash.bucket()] = append(w[id.hash.bucket()], id) }

func (w *waitingIDs) newest(hash idHash) place {
	for _, id := range slices.Backward(w[hash.bucket()]) {
		if id.hash == hash {
			return id.at
		}
	}
	return 0
}

// spillsBefore counts the spills made before a page was opened; spill n is of
// bucket n mod buckets. Rounds begin one page long and double, so that even a
// young store has done all that an old one does.
func spillsBefore(page uint64) uint64 {
	round := min(bits.Len64(page), bits.Len64(longestRound)) - 1
	return uint64(round)*buckets + (page-1<<round)*buckets>>round
}

// spill writes the buckets that are due now that a page is full.
func (b *books) spill(page uint64) {
	for n := spillsBefore(page); n < spillsBefore(page+1); n++ {
		bucket := b.waiting[n%buckets]
		slices.SortFunc(bucket, func(x, y waitingID) int {
			return cmp.Or(cmp.Compare(x.hash, y.hash), cmp.Compare(x.at, y.at))
		})
		for _, id := range bucket {
			key := id.hash.key()
			if id.twin {
				b.discount(key, b.rows.get(key, nil))
			}
			b.insert(key, binary.AppendUvarint(b.scratch[:0], uint64(id.at)))
		}
		b.waiting[n%buckets] = bucket[:0]
	}
}

// oldestWaiting returns a place before which every id has been spilled.
func (b *books) oldestWaiting() place {
	return place(max(b.head.tape.number, longestRound+1)-longestRound) * pageBytes
}

// recoverID takes a receipt from the tape, and keeps its id if that still waits.
func (b *books) recoverID(at place, s *stub) {
	if at < b.oldestWaiting() {
		return
	}
	hash, written := hashID(s.account, b.causeAt(s.cause).order), spillsBefore(at.page())
	if turn := written + (hash.bucket()-written)%buckets; turn >= spillsBefore(b.head.tape.number) {
		b.index(waitingID{hash, at, s.twin != 0})
	}
}

func (b *books) index(id waitingID) {
	b.waiting.add(id)
	b.ids.add(uint64(id.hash))
}

// A lookup is what the index says of one id.
type lookup struct {
	account charter.AccountID
	id      order.ID
	hash    idHash
	newest  place
	fresh   bool
}

// lookUp remembers its last answer: the ledger asks for a receipt just before
// it puts one.
func (b *books) lookUp(account charter.AccountID, id order.ID) *lookup {
	last := &b.lastLookup
	if last.fresh && last.account == account && last.id == id {
		return last
	}
	*last = lookup{account: account, id: id, hash: hashID(account, id), fresh: true}
	if b.ids.mayHold(uint64(last.hash)) {
		if last.newest = b.waiting.newest(last.hash); last.newest == 0 {
			last.newest = b.spilled(last.hash)
		}
	}
	return last
}

func (r *reader) spilled(hash idHash) place {
	row := r.rows.get(hash.key(), nil)
	if row == nil {
		return 0
	}
	number := wire.NewReader(row)
	defer sound(number, "the index of ids")
	return place(number.Uvarint())
}

// Expect brings what the orders will touch into the processor's cache. The ids
// are hashed first, so that little lies between one miss and the next.
func (b *books) Expect(orders []*order.Signed) {
	hashes, seen := make([]idHash, len(orders)), uint64(0)
	for i, signed := range orders {
		hashes[i] = hashID(signed.Account, signed.ID)
	}
	for i, signed := range orders {
		pay, _ := signed.Body.(order.Pay)
		word, _ := b.ids.spot(uint64(hashes[i]))
		seen += word.Load() + b.chain(signed.Account).count + b.chain(pay.To.Account).count
	}
	runtime.KeepAlive(seen)
}

func (b *books) Receipt(account charter.AccountID, id order.ID) (ledger.Receipt, *order.Signed, bool) {
	return b.ReceiptUpTo(account, id, order.MaxBytes)
}

func (b *books) ReceiptUpTo(account charter.AccountID, id order.ID, bytes int) (ledger.Receipt, *order.Signed, bool) {
	return b.findReceipt(b.lookUp(account, id).newest, b.head.tape.end(), account, id, bytes)
}

func (b *books) Decisions(account charter.AccountID, id order.ID, bytes int) []ledger.Decision {
	return b.findDecisions(b.lookUp(account, id).newest, b.head.tape.end(), account, id, bytes)
}

func (b *books) PutReceipt(signed *order.Signed, receipt ledger.Receipt) {
	b.because(receipt.Time, &signed.ID, memoOf(signed))
	found, at := b.lookUp(signed.Account, signed.ID), b.head.tape.end()
	b.index(waitingID{found.hash, at, found.newest != 0}) // Before its page can turn.
	page, long := appendStub(b.head.tape.open, found.newest, at-b.head.cause, signed, receipt, b.keys(signed.Account))
	if long != nil {
		b.insert(numberKey(bodySpace, uint64(at)), long)
	}
	b.wrote(page)
	found.fresh = false
}
