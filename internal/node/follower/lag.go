package follower

import (
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// A follower that is steadily behind a busy region never has all that a node has applied.
// So a request that is repeated must not begin its wait afresh.

// hearProgress takes in a claim, and marks the end of the history whenever the follower has passed the last mark.
func (t *Tracker) hearProgress(progress followerProgress) {
	f := &t.following
	if _, ahead := f.marks(); ahead.Index <= progress.Index && ahead.Index < t.replica.Store.Applied().Index {
		if tail, err := t.replica.Store.Tail(); err == nil && tail.Index > 0 {
			f.mu.Lock()
			f.passed, f.ahead = ahead, tail
			f.mu.Unlock()
		}
	}
	f.advance(progress, t.replica.Store.Applied().Index)
}

func (f *following) marks() (passed, ahead store.Tail) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.passed, f.ahead
}

// decidedBy returns the earliest entry by which this node knows that an order had its receipt.
func (t *Tracker) decidedBy(signed *order.Signed) uint64 {
	passed, ahead := t.following.marks()
	for _, mark := range []store.Tail{passed, ahead} {
		if mark.Index > 0 && t.replica.Store.HadDecided(mark, signed) {
			return mark.Index
		}
	}
	return t.replica.Store.Applied().Index
}
