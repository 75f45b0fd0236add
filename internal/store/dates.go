package store

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// Between returns the numbers of an account's first and last postings stamped
// from <= time < to, or zeros if there are none. If a clock has jumped, some of
// the postings between them may have other times.
func (v *View) Between(account charter.AccountID, from, to charter.Time) (first, last uint64) {
	within := func(p ledger.Posting) bool { return from <= p.Time && p.Time < to }
	mayHold := func(b branch) bool { return b.latest >= from && b.earliest < to }
	search := func(end uint64, newestFirst bool) uint64 {
		postings := v.After(account, end-stride, stride)
		if newestFirst {
			slices.Reverse(postings)
		}
		if found := slices.IndexFunc(postings, within); found >= 0 {
			return postings[found].Seq
		}
		return 0
	}
	searchStrides := func(newestFirst bool) uint64 {
		for b := range v.books.strides(account, newestFirst, mayHold) {
			if found := search(b.end, newestFirst); found > 0 {
				return found
			}
		}
		return 0
	}
	unmarked := v.Postings(account)/stride*stride + stride
	if first = searchStrides(false); first == 0 {
		first = search(unmarked, false)
	}
	if last = search(unmarked, true); last == 0 && first > 0 {
		last = searchStrides(true)
	}
	return first, last
}
