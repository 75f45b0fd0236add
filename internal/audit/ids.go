package audit

import (
	"context"
	"crypto/sha256"
	"hash/maphash"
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
// It keeps eight bytes of a hash of each, under a seed that no forger knows. When it
// is full it gives up the upper half of its range of hashes, which another pass
// through the history must cover. So 100 million orders take four passes.
type ids struct {
	seed        maphash.Seed
	first, last uint64 // the range of hashes that this pass keeps
	hashes      []uint64
	repeated    map[uint64]bool
}

type orderName struct {
	account charter.AccountID
	id      order.ID
	// asks tells the treasury's orders apart, since each officer has ids of their own.
	asks [sha256.Size]byte
}

// firstPurse returns the number that all the purses of one address have in common, and any other account's own.
func (d *deep) firstPurse(id charter.AccountID) charter.AccountID {
	if a := d.account(id); a != nil {
		return a.row.FirstPurse()
	}
	return id
}

// nameOf goes by the time to tell whether purses shared their ids yet, since a member's order has no other place among the levels.
func (d *deep) nameOf(signed *order.Signed, receipt ledger.Receipt) orderName {
	name := orderName{account: signed.Account, id: signed.ID}
	activated := d.level3.Taken && receipt.Time > d.level3.Time && (d.level3.Time != 0 || d.level3.Official == 0) // A restore activates at no time.
	if activated && order.OutlastsPurse(signed.Body) {
		name.account = d.firstPurse(signed.Account)
	}
	if signed.Account == charter.Treasury {
		asked := signed.Order
		asked.Generation = 0
		name.asks = sha256.Sum256(asked.Content())
	}
	return name
}

func newIDs() ids {
	return ids{seed: maphash.MakeSeed(), last: math.MaxUint64, repeated: map[uint64]bool{}}
}

func (s *ids) add(name orderName) {
	hash := maphash.Comparable(s.seed, name)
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
func (d *deep) checkIDs(ctx context.Context) {
	eachOrder := func(visit func(orderName)) {
		for event := range until(ctx, d.books.History()) {
			if event.Order != nil {
				visit(d.nameOf(event.Order, event.Receipt))
			}
		}
	}
	for d.ids.nextPass() && ctx.Err() == nil {
		eachOrder(d.ids.add)
	}
	if len(d.ids.repeated) == 0 {
		return
	}
	answers := map[orderName]int{}
	eachOrder(func(name orderName) {
		if !d.ids.repeated[maphash.Comparable(d.ids.seed, name)] {
			return
		}
		answers[name]++
		if answers[name] == 2 {
			d.find(UsedTwice, "the id %s of account %d was used more than once", name.id, name.account)
		}
	})
}
