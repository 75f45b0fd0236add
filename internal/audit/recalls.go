package audit

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// A recall sends a purse home, but for the loads that were made after it. Between honest
// regions that have lost nothing, least and most are equal.
type recall struct {
	index  uint64 // in home's control stream, at level 1
	before uint64 // loads from this trip on are later, or at level 1, from this index on
	// highestBefore is of this request and all that came ahead of it.
	highestBefore uint64
	// What it leaves of the loads that have been credited so far.
	least, most charter.Amount
	// paid is the most that others may have added to those loads.
	paid charter.Amount
}

func (d *deep) stampWithin(home charter.RegionID, index, stamp uint64) uint64 {
	return certificate.StampWithin(d.newest(), home, d.report.Region, index, stamp)
}

func (p *purse) noteRecall(stamp uint64) {
	p.highestStamp = max(p.highestStamp, stamp)
	p.recalls = append(p.recalls, recall{before: stamp, highestBefore: p.highestStamp})
}

// noteLoad takes a negative change for a load that a correction has taken back.
func (p *purse) noteLoad(trip uint64, change charter.Amount) {
	if !slices.Contains(p.trips, trip) && len(p.trips) <= ledger.MaxOpenTrips {
		p.trips = append(p.trips, trip)
	}
	p.emptied = p.emptied && change < 0
	p.obeyed.noteLoad(trip, change)
	for i := range p.recalls {
		p.recalls[i].noteLoad(trip, change)
	}
}

func (r *recall) noteLoad(trip uint64, change charter.Amount) {
	if trip >= r.before {
		r.most = min(r.most+max(change, 0), charter.MaxAmount)
	}
	if trip >= r.highestBefore {
		r.least = max(min(r.least+change, charter.MaxAmount), 0)
	}
}

// notePaid lets a recall leave what a purse is paid after a later load. After a loss nothing shows which came first.
func (d *deep) notePaid(p *purse, line *ledger.Posting) {
	isPayment := line.Kind == ledger.Received || line.Kind == ledger.Imported || line.Kind == ledger.RefundReceived || line.Kind == ledger.Corrected
	if !isPayment || line.Amount <= 0 || !d.pursesForward() {
		return
	}
	for i := range p.recalls {
		if r := &p.recalls[i]; r.most > 0 || d.newest().HasRestarts() {
			r.paid = min(r.paid+line.Amount, charter.MaxAmount)
		}
	}
}

// pursesForward goes by the newest charter, since a line has no place among the amendments.
func (d *deep) pursesForward() bool { return d.newest().Level >= charter.GateRecalledPursesForward }

// forwards reports whether a purse has been sent home, and not loaded since.
func (p *purse) forwards() bool { return p.emptied || p.obeyed.before != 0 && p.obeyed.least == 0 }

// mayLeave reports whether a recall explains why so much stayed.
func (r *recall) mayLeave(left charter.Amount, merged bool) bool {
	return r.least <= left && (left <= r.most || r.most > 0 && left <= r.most+r.paid || merged)
}

func (p *purse) owe(amount charter.Amount) { p.owed = min(p.owed+amount, charter.MaxAmount) }

// sendsHome reports whether a purse had reason to send so much home with no order.
func (a *account) sendsHome(amount charter.Amount, mayForward bool) bool {
	p := a.purse
	if mayBeRetired := len(a.keys) == 0 && (len(p.purses) > 1 || a.row.Retired); mayBeRetired && amount == a.balance {
		return true
	}
	if a.row.Anchor.IsZero() {
		return p.sendsHomeAtLevel1(amount, a.balance)
	}
	owed := p.owed
	p.owed = 0
	return mayForward && p.forwards() && amount == a.balance || amount <= owed && p.highestStamp != 0 || p.useRecall(a.balance-amount)
}

// useRecall reports whether a recall leaves so much, and uses that recall up. They take
// effect in the order of the archive, so those ahead of it sent nothing.
func (p *purse) useRecall(left charter.Amount) bool {
	merged := len(p.trips) > ledger.MaxOpenTrips
	at := slices.IndexFunc(p.recalls, func(r recall) bool { return r.mayLeave(left, merged) })
	if at < 0 {
		return false
	}
	if !merged {
		p.trips = slices.DeleteFunc(p.trips, func(trip uint64) bool { return trip < p.recalls[at].before })
	}
	p.obeyed, p.recalls = p.recalls[at], p.recalls[at+1:]
	return true
}

func (d *deep) correctHomecoming(party charter.AccountID, c order.ExportCorrection) {
	abroad := ledger.PurseAbroad{Account: party, Peer: c.Peer}
	switch a := d.account(party); {
	case certificate.Purpose(c.Purpose) != certificate.Homecoming:
	case c.Remedy == order.CreditPayee:
		d.addCameHome(abroad, c.Amount)
	case !c.Remedy.Outward():
		d.addCameHome(abroad, -c.Amount)
	case c.Remedy == order.ChargePayer && a != nil && a.purse != nil:
		a.purse.lastAsked = max(a.purse.lastAsked, c.Ref)
	}
}

func (d *deep) addCameHome(abroad ledger.PurseAbroad, change charter.Amount) {
	if abroad.Account != charter.Treasury {
		d.cameHome[abroad] = max(0, min(d.cameHome[abroad]+change, charter.MaxAmount))
	}
}
