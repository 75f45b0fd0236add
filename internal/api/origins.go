package api

import (
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// An origin is what a line's meaning takes from the record of an export that has come here.
type origin struct {
	index     uint64
	Purpose   certificate.Purpose
	Home      charter.Address
	Ref       uint64
	RefAmount charter.Amount
}

// origins are those of one delivery, in order. They leave out a payment that no purse made.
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

// originOf finds none for an export that came under an earlier release.
func (r *importReader) originOf(source charter.RegionID, index uint64) (origin, bool) {
	if r.last.Source != source || !r.last.Contains(index) {
		delivery, found := r.view.DeliveryOf(source, index)
		if !found {
			return origin{}, false
		}
		r.origins = r.known.recall(deliveryKey{r.history, delivery}, func() (all origins, weight int) {
			for index, e := range r.view.Delivered(delivery) {
				if e.Purpose != certificate.Payment || e.Home != (charter.Address{}) {
					all = append(all, origin{index, e.Purpose, e.Home, e.Ref, e.RefAmount})
				}
			}
			return all, entryWeight + len(all)
		})
		r.last = delivery
	}
	if at, found := slices.BinarySearchFunc(r.origins, index, func(o origin, index uint64) int { return cmp.Compare(o.index, index) }); found {
		return r.origins[at], true
	}
	return origin{index: index, Purpose: certificate.Payment}, true
}
