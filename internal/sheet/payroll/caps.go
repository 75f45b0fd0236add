package payroll

import (
	"fmt"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
)

// Capped tells which payments wait under their destinations' caps on inflow. It reads each destination's word once.
type Capped struct {
	view ledger.View
	held map[charter.RegionID]*certificate.Intervals
}

// NewCapped is good for as long as the view is.
func NewCapped(view ledger.View) Capped {
	return Capped{view, map[charter.RegionID]*certificate.Intervals{}}
}

// Holds takes a payment with its [Fate].
func (c Capped) Holds(fate State, paid ledger.RunPayment) bool {
	if fate != OnItsWay {
		return false
	}
	there := paid.To.Region
	if c.held[there] == nil {
		c.held[there] = new(c.view.Held(there))
	}
	return c.held[there].Contains(paid.Number)
}

// RoomAbroad says, for each other region, how the rows that are due stand to its cap on inflow.
// Only officers are told the room that is left. Without that, only rows that pass the whole cap are remarked on.
func (p *Payroll) RoomAbroad(here charter.RegionID, peers []client.PeerStatus) (remarks []string) {
	const beyond = " What is beyond that will be held there until the trustees renew the cap."
	due, money := map[charter.RegionID]charter.Amount{}, p.network.Currency.Format
	for _, row := range p.Rows {
		if row.State.IsDue() && row.to.Region != here {
			due[row.to.Region] += row.Amount
		}
	}
	for _, there := range slices.Sorted(maps.Keys(due)) {
		remark := fmt.Sprintf("%s is due in %s", money(due[there]), p.network.RegionName(there))
		at := slices.IndexFunc(peers, func(peer client.PeerStatus) bool { return peer.ID == there && peer.Room != nil })
		switch usual := p.network.InflowCap; {
		case at >= 0 && due[there] > *peers[at].Room:
			remarks = append(remarks, fmt.Sprintf("%s, and only about %s is left under its cap on inflow.%s", remark, money(*peers[at].Room), beyond))
		case at >= 0:
			remarks = append(remarks, fmt.Sprintf("%s, and about %s is left under its cap on inflow.", remark, money(*peers[at].Room)))
		case usual != 0 && due[there] > usual:
			remarks = append(remarks, fmt.Sprintf("%s, and the charter's cap on inflow is %s, so some may be held there.", remark, money(usual)))
		case usual != 0 && len(peers) > 0:
			remarks = append(remarks, remark+". The room under its cap on inflow cannot be told from here.")
		}
	}
	return remarks
}
