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
	for i := range p.recalls {
		r := &p.recalls[i]
		if trip >= r.before {
			r.most = min(r.most+max(change, 0), charter.MaxAmount)
		}
		if trip >= r.highestBefore {
			r.least = max(min(r.least+change, charter.MaxAmount), 0)
		}
	}
}

func (p *purse) owe(amount charter.Amount) { p.owed = min(p.owed+amount, charter.MaxAmount) }

// sendsHome reports whether a purse had reason to send so much home with no order.
func (a *account) sendsHome(amount charter.Amount) bool {
	p := a.purse
	if mayBeRetired := len(a.keys) == 0 && (len(p.purses) > 1 || a.row.Retired); mayBeRetired && amount == a.balance {
		return true
	}
	if a.row.Anchor.IsZero() {
		return p.sendsHomeAtLevel1(amount, a.balance)
	}
	owed := p.owed
	p.owed = 0
	return amount <= owed && p.highestStamp != 0 || p.useRecall(a.balance-amount)
}

// useRecall reports whether a recall leaves so much, and uses that recall up. They take
// effect in the order of the archive, so those ahead of it sent nothing.
func (p *purse) useRecall(left charter.Amount) bool {
	merged := len(p.trips) > ledger.MaxOpenTrips
	at := slices.IndexFunc(p.recalls, func(r recall) bool { return r.least <= left && (left <= r.most || merged) })
	if at < 0 {
		return false
	}
	if !merged {
		p.trips = slices.DeleteFunc(p.trips, func(trip uint64) bool { return trip < p.recalls[at].before })
	}
	p.recalls = p.recalls[at+1:]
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
