package ledgertest

import "kestrelsound.coop/islandline/charter"

// Swap has the region's log decide a swap, which SignSwaps or Notices then signs. The trustees' charter does not learn of it.
func (r *Region) Swap(dead, spare charter.NodeID) error {
	defer r.Flush()
	return r.SwapIn(r.network.Now, dead, spare, uint64(r.ID))
}

// SignSwaps has three nodes sign each swap that awaits them, and returns the documents.
func (r *Region) SignSwaps() (signed [][]byte) {
	for {
		swap, unsigned := r.Charter().UnsignedSwap(r.ID)
		if !unsigned {
			return signed
		}
		signed = append(signed, r.network.SignSwap(r.Charter(), swap))
		must(r.Take(signed[len(signed)-1]))
	}
}
