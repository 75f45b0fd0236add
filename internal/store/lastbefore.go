package store

import (
	"math"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// LastBefore returns the number of an account's last posting that is stamped before a time, or zero.
// It needs no archived volume from before that time, so a recent statement needs no archive.
func (v *View) LastBefore(account charter.AccountID, at charter.Time) (last uint64) {
	absent := unlessOutOfReach(func() { last = v.searchBack(account, at, 0) })
	if absent == nil {
		return last
	}
	for _, label := range v.Volumes()[absent.Volume-1:] {
		began := at
		if unlessOutOfReach(func() { began = v.books.timeFrom(label.End) }) != nil {
			continue
		}
		if began < at && absent.Archived {
			return v.searchBack(account, at, place(label.End*volume.PageBytes))
		}
		break
	}
	panic(failure{*absent})
}

// timeFrom returns the time of the first event from a page on, or the end of time.
func (r *reader) timeFrom(page uint64) charter.Time {
	for found := range r.play(page) {
		if found.isReceipt {
			return r.causeAt(found.stored.cause).time
		}
		return r.causeAt(found.link.cause).time
	}
	return math.MaxInt64
}

// searchBack is LastBefore, given that all which lies below some place is earlier.
func (v *View) searchBack(account charter.AccountID, at charter.Time, floor place) uint64 {
	search := func(b branch) uint64 {
		if b.postings == 0 {
			return 0
		} else if b.last < floor {
			return b.end
		}
		for l := range v.books.linesBack(account, b.end, v.books.ownScreenful) {
			switch {
			case l.Time < at:
				return l.Seq
			case !b.holds(l.Seq - 1):
				return 0
			case l.previous < floor:
				return l.Seq - 1
			}
		}
		return 0
	}
	chain := v.books.chain(account)
	if found := search(branch{chain.indexEntry, chain.count % stride, chain.count}); found > 0 {
		return found
	}
	var below uint64
	mayHold := func(b branch) bool {
		if b.last < floor || b.latest < at {
			below = max(below, b.end)
		}
		return below == 0 && b.earliest < at
	}
	for b := range v.books.strides(account, true, mayHold) {
		return search(b)
	}
	return below
}
