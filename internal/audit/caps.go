package audit

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// An inflowCap bounds what is credited from a region, less what is delivered to it. A delivery
// has no line, so an export that was delivered in the end counts from when it was made.
type inflowCap struct {
	limit, inflow charter.Amount // There is no limit if it is zero.
	// oldestOpen is the first export that was still pending when the cap was set.
	oldestOpen uint64
}

func (c *inflowCap) makeRoom(e *ledger.Export) {
	if e.State == ledger.Delivered {
		c.deliver(e.Record.Amount)
	}
}

func (c *inflowCap) deliver(amount charter.Amount) {
	if c.limit != 0 {
		c.inflow = max(c.inflow-amount, -2*charter.MaxAmount) // The ledger's floor, less all that can be pending.
	}
}

// An excess is the latest credits beyond a cap. It is not yet a fault: the credits for
// which a new cap makes room come just before that order in the history.
type excess struct {
	source charter.RegionID
	amount charter.Amount
	at     charter.Time
}

func (d *deep) countInflow(credit *ledger.Posting) {
	source := credit.Counterparty.Region
	if d.excess.source != source || d.excess.at != credit.Time {
		d.reportExcess()
	}
	d.reachCapStarts(credit)
	c := &d.tradeWith(source).cap
	if c.limit == 0 {
		return
	}
	c.inflow += credit.Amount
	if c.inflow > c.limit {
		d.excess = excess{source, d.excess.amount + credit.Amount, credit.Time}
	}
}

func (d *deep) reportExcess() {
	if d.excess.amount == 0 {
		return
	}
	c := &d.tradeWith(d.excess.source).cap
	d.find(BeyondCap, "%d more came in from region %d than went there, under a cap of %d", c.inflow, d.excess.source, c.limit)
	c.limit = 0 // Report one fault once.
	d.excess = excess{}
}

func (d *deep) beginCap(set order.SetCap, at charter.Time) {
	var admitted charter.Amount
	if d.excess.source == set.Source && d.excess.at == at {
		admitted = d.excess.amount
		d.excess = excess{}
	}
	d.reportExcess()
	t := d.tradeWith(set.Source)
	t.cap = inflowCap{limit: set.Cap, inflow: admitted, oldestOpen: t.cap.oldestOpen}
	d.makeRoomForPending(set.Source, t, d.view.ArchivedBeforeCap(d.official-1))
	if set.Cap != 0 && admitted > 0 && t.cap.inflow > set.Cap {
		d.excess = excess{set.Source, admitted, at}
	}
}

// makeRoomForPending counts the exports that were made before a cap, and delivered under it.
func (d *deep) makeRoomForPending(to charter.RegionID, t *trade, archivedBefore uint64) {
	oldest := t.nextExport
	outcomes := certificate.Stream{Source: to, Destination: d.report.Region, Kind: certificate.Controls}
	settledUnderIt := func(e *ledger.Export) bool {
		_, archived := d.view.Arrival(outcomes, e.Outcome)
		return archived >= archivedBefore
	}
	for index := t.cap.oldestOpen; index < t.nextExport; index++ {
		e, found := d.view.Export(to, index)
		switch {
		case !found:
			index = certificate.Ceiling(index) // Its generation ended here.
		case e.State.Open() || settledUnderIt(&e):
			oldest = min(oldest, index)
			t.cap.makeRoom(&e)
		}
	}
	t.cap.oldestOpen = oldest
}
