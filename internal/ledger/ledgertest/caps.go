package ledgertest

import (
	"maps"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/order"
)

// NewCapped is New with a cap on inflow in the charter, as a real network has.
func NewCapped(regions int, inflowCap charter.Amount) *Network {
	founders := chartertest.New("ledger", regions)
	founders.Charter.NumberedInOrder = charter.MaxAccounts
	founders.Charter.InflowCap = inflowCap
	return Found(founders)
}

// SetInflowCap returns the amendment that sets the charter's cap.
func (n *Network) SetInflowCap(limit charter.Amount) []byte {
	return n.enact(charter.Amendment{InflowCap: limit})
}

// SetTreasuryLimit returns the amendment that says what one officer may spend in a day.
func (n *Network) SetTreasuryLimit(limit charter.Amount) []byte {
	return n.enact(charter.Amendment{TreasuryLimit: limit})
}

// capMinutes are the trustees' own record of the caps that they have ordered, by region and source.
type capMinutes map[[2]charter.RegionID]charter.Amount

func (r *Region) minuteCap(body order.Body) {
	if set, ok := body.(order.SetCap); ok {
		minutes := capMinutes{} // A copy of the network must keep its own.
		maps.Copy(minutes, r.network.caps)
		minutes[[2]charter.RegionID{r.ID, set.Source}] = set.Cap
		r.network.caps = minutes
	}
}

// statingCaps has a lift state the caps in the minutes, unless it states its own.
func (r *Region) statingCaps(body order.Body) order.Body {
	lift, ok := body.(order.Reconcile)
	if !ok || lift.Fence == 0 || lift.StatesCaps {
		return body
	}
	lift.StatesCaps = true
	for _, peer := range r.View.Peers() {
		if limit := r.network.caps[[2]charter.RegionID{r.ID, peer.Region}]; limit != 0 {
			lift.Caps = append(slices.Clip(lift.Caps), order.Cap{Source: peer.Region, Cap: limit})
		}
	}
	return lift
}
