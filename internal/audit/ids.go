package audit

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// mostHashes keeps the search for repeated ids to 256 MiB.
var mostHashes = 32 << 20

// ids finds orders that share an account and an id, without the ledger's own index.
//
// It keeps eight bytes of a hash of each, under a salt that no forger knows. When it
// is full it gives up the upper half of its range of hashes, which another pass
// through the history must cover. So 100 million orders take four passes.
type ids struct {
	salt        idSalt
	first, last uint64 // the range of hashes that this pass keeps
	hashes      []uint64
	repeated    map[uint64]bool

	// With a bookmark, earlier visits the hashes from before it, and keep takes those for the next.
	earlier func(visit func(hash uint64)) error
	keep    func(hash uint64)
}

type idSalt [16]byte

func newIDSalt() (salt idSalt) {
	rand.Read(salt[:])
	return salt
}

type orderName struct {
	account charter.AccountID
	id      order.ID
	// asks tells the treasury's orders apart, since each officer has ids of their own.
	asks [sha256.Size]byte
}

func nameOf(signed *order.Signed) orderName {
	name := orderName{account: signed.Account, id: signed.ID}
	if signed.Account == charter.Treasury {
		asked := signed.Order
		asked.Generation = 0
		name.asks = sha256.Sum256(asked.Content())
	}
	return name
}

func newIDs() ids {
	none := func(func(uint64)) error { return nil }
	return ids{salt: newIDSalt(), last: math.MaxUint64, repeated: map[uint64]bool{}, earlier: none}
}

func (s *ids) hash(name orderName) uint64 {
	text := append(make([]byte, 0, 128), s.salt[:]...)
	text = binary.BigEndian.AppendUint32(text, uint32(name.account))
	sum := sha256.Sum256(append(append(text, name.id[:]...), name.asks[:]...))
	return binary.BigEndian.Uint64(sum[:])
}

func (s *ids) add(name orderName) {
	hash := s.hash(name)
	if s.keep != nil {
		s.keep(hash)
	}
	s.addHash(hash)
}

func (s *ids) addHash(hash uint64) {
	if hash < s.first || hash > s.last {
		return
	}
	if len(s.hashes) == mostHashes/32 {
		// To grow by steps from here would leave several times as much garbage.
		s.hashes = slices.Grow(s.hashes, mostHashes-len(s.hashes))
	}
	s.hashes = append(s.hashes, hash)
	if len(s.hashes) < mostHashes {
		return
	}
	s.sift()
	s.last = s.first + (s.last-s.first)/2
	s.hashes = slices.DeleteFunc(s.hashes, func(hash uint64) bool { return hash > s.last })
}

// sift notes the hashes that are held twice, and keeps one of each.
func (s *ids) sift() {
	slices.Sort(s.hashes)
	for i := 1; i < len(s.hashes) && len(s.repeated) < maxFindings; i++ {
		if s.hashes[i] == s.hashes[i-1] {
			s.repeated[s.hashes[i]] = true
		}
	}
	s.hashes = slices.Compact(s.hashes)
}

// nextPass moves on to the next range of the same width, if there is one.
func (s *ids) nextPass() bool {
	s.sift()
	s.hashes = s.hashes[:0]
	if s.last == math.MaxUint64 {
		return false
	}
	width := s.last - s.first
	s.first = s.last + 1
	s.last = s.first + min(width, math.MaxUint64-s.first)
	return true
}

// checkIDs follows the first pass. Two ids may share a hash by chance, so a last
// pass compares the suspects themselves.
func (d *deep) checkIDs(ctx context.Context) error {
	eachOrder := func(visit func(orderName)) { eachOrderOf(until(ctx, d.history), visit) }
	for ctx.Err() == nil {
		if err := d.ids.earlier(d.ids.addHash); err != nil {
			return err
		}
		if !d.ids.nextPass() {
			break
		}
		eachOrder(d.ids.add)
	}
	if len(d.ids.repeated) == 0 {
		return nil
	}
	answers := map[orderName]int{}
	eachOrderOf(until(ctx, d.books.History()), func(name orderName) {
		if !d.ids.repeated[d.ids.hash(name)] {
			return
		}
		answers[name]++
		if answers[name] == 2 {
			d.find(UsedTwice, "the id %s of account %d was used more than once", name.id, name.account)
		}
	})
	return nil
}

func eachOrderOf(history iter.Seq[ledger.Event], visit func(orderName)) {
	for event := range history {
		if event.Order != nil {
			visit(nameOf(event.Order))
		}
	}
}
