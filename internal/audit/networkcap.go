package audit

import (
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// capHistory is what the audit knows of one peer's caps, beside the present count.
type capHistory struct {
	starts []ledger.CapStart // under the charter's cap, which the history has yet to reach
	// The last order for a cap:
	ordered    charter.Amount
	generation uint32
}

func (d *deep) capHistoryOf(source charter.RegionID) *capHistory {
	t := d.tradeWith(source)
	if t.capHistory == nil {
		t.capHistory = &capHistory{starts: slices.Collect(d.view.CapStarts(source))}
	}
	return t.capHistory
}

// reachCapStarts begins any count under the charter's cap that came before a credit which has just been tallied.
func (d *deep) reachCapStarts(credit *ledger.Posting) {
	source, generation := credit.Counterparty.Region, generationOf(credit.Index)
	d.beginCapStarts(source, func(start ledger.CapStart) bool {
		return start.Generation < generation || start.Generation == generation && start.Imported < d.tradeWith(source).in(generation).imported.Count
	})
}

// countForgottenDelivery takes the books' word that a dated export was made within the present count. A credit that is taken back makes room too.
func (d *deep) countForgottenDelivery(c order.ExportCorrection) {
	if (c.Remedy == order.ChargePayer || c.Remedy == order.ChargePayee) && c.Made != 0 {
		d.beginCapStarts(c.Peer, func(start ledger.CapStart) bool { return start.Amendment <= d.inForce.Number })
		d.tradeWith(c.Peer).cap.deliver(c.Amount)
	}
}

func (d *deep) beginCapStarts(source charter.RegionID, reached func(ledger.CapStart) bool) {
	t, h := d.tradeWith(source), d.capHistoryOf(source)
	for len(h.starts) > 0 && reached(h.starts[0]) {
		start := h.starts[0]
		h.starts = h.starts[1:]
		if limit := d.newest().At(start.Amendment).InflowCap; d.mayStartCap(source, start) && d.caps[source] == 0 {
			d.reportExcess()
			t.cap = inflowCap{limit: limit, oldestOpen: t.cap.oldestOpen}
			d.makeRoomForPending(source, t, start.Archived)
		}
	}
}

// mayStartCap reports whether an amendment named the charter's cap, or was the first to have both regions.
func (d *deep) mayStartCap(source charter.RegionID, start ledger.CapStart) bool {
	then := d.newest().At(start.Amendment)
	if then.Number != start.Amendment || then.InflowCap == 0 {
		return false
	}
	if then.Number == 0 || then.MadeBy().InflowCap != 0 {
		return true
	}
	before := then.At(then.Number - 1)
	return before.Region(source) == nil || before.Region(d.report.Region) == nil
}

func (d *deep) setCap(r *ruling, set order.SetCap) {
	h := d.capHistoryOf(set.Source)
	h.ordered, h.generation = set.Cap, r.Generation
	d.orderCap(r, set.Source, set.Cap)
}

// stateCaps follows the reconciliation that lifts a fence.
func (d *deep) stateCaps(r *ruling, lift order.Reconcile) {
	for _, source := range d.inForce.Regions {
		if !lift.StatesCaps || source.ID == d.report.Region {
			continue
		}
		own := lift.CapOn(source.ID)
		if h := d.capHistoryOf(source.ID); h.generation == r.Generation {
			own = order.TighterCap(own, h.ordered)
		}
		if own != 0 || d.caps[source.ID] != 0 {
			d.orderCap(r, source.ID, own)
		}
		d.caps[source.ID] = own
	}
}

// orderCap begins a count by the trustees' order, which outdates any that the charter began before it.
func (d *deep) orderCap(r *ruling, source charter.RegionID, own charter.Amount) {
	h := d.capHistoryOf(source)
	h.starts = slices.DeleteFunc(h.starts, func(start ledger.CapStart) bool { return start.Amendment <= d.inForce.Number })
	d.caps[source] = own
	d.beginCap(order.SetCap{Source: source, Cap: cmp.Or(own, d.inForce.InflowCap)}, r.receipt.Time)
}

// capsStand holds the books' caps to the history.
func (d *deep) capsStand() bool {
	return !slices.ContainsFunc(d.view.Peers(), func(peer ledger.Peer) bool { return !d.capStands(peer) })
}

func (d *deep) capStands(peer ledger.Peer) bool {
	starts := slices.Collect(d.view.CapStarts(peer.Region))
	if slices.ContainsFunc(starts, func(start ledger.CapStart) bool { return !d.mayStartCap(peer.Region, start) }) {
		return false
	}
	own := d.view.OwnCap(peer)
	due, everOrdered := d.caps[peer.Region]
	_, ordered := ledger.OrderOfCap(d.newest(), 0, d.report.Region, peer.Region, own, d.view.CapOrder(peer.Region))
	switch {
	case own != due:
		return ordered && own != 0 && d.capWasRecalled(peer)
	case own == 0:
		return peer.Cap == d.newest().InflowCap && (peer.Cap == 0 || everOrdered || len(starts) > 0)
	}
	return ordered || own != d.capHistoryOf(peer.Region).ordered // Otherwise a lift stated it.
}
