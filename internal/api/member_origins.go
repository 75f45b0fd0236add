package api

import (
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// An origin is what a line's meaning takes from the record of an export that has come here.
type origin struct {
	index uint64
	ledger.Meaning
}

// origins are those of one delivery, in order. They leave out plain payments.
type origins []origin

type deliveryKey struct {
	history string
	ledger.Delivery
}

// An importReader finds origins in one view. A slice pays thousands of accounts, so a node opens it once for them all.
type importReader struct {
	view    ledger.View
	history string
	known   *memory[deliveryKey, origins]

	last    ledger.Delivery
	origins origins // of last
}

// meaningOf finds none for an export that came under an earlier release.
func (r *importReader) meaningOf(source charter.RegionID, index uint64) (ledger.Meaning, bool) {
	if r.last.Source != source || !r.last.Contains(index) {
		delivery, found := r.view.DeliveryOf(source, index)
		if !found {
			return ledger.Meaning{}, false
		}
		r.origins = r.known.recall(deliveryKey{r.history, delivery}, func() (all origins, weight int) {
			here := r.view.Region()
			for index, e := range r.view.Delivered(delivery) {
				if m := ledger.MeaningOf(e, here); m != (ledger.Meaning{}) {
					all = append(all, origin{index, m})
				}
			}
			return all, entryWeight + len(all)
		})
		r.last = delivery
	}
	if at, found := slices.BinarySearchFunc(r.origins, index, func(o origin, index uint64) int { return cmp.Compare(o.index, index) }); found {
		return r.origins[at].Meaning, true
	}
	return ledger.Meaning{}, true
}
