package audit

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// A recall sends a purse home, but for the loads that were made after it. Two things
// say that a load was: its index, and its rank. They agree unless home was restored
// or has lied, and so between honest regions least and most are equal.
type recall struct {
	index  uint64 // in home's control stream
	before uint64 // loads from this index on are later
	// highestBefore is of this request and all that came ahead of it.
	highestBefore uint64
	// What it leaves of the loads that have been credited so far.
	least, most charter.Amount
}

func (p *purse) noteRecall(index uint64, request certificate.SendHome) {
	r := recall{index: index, before: min(request.Before, certificate.Ceiling(index)), highestBefore: request.Before}
	if len(p.recalls) > 0 {
		r.highestBefore = max(r.highestBefore, p.recalls[len(p.recalls)-1].highestBefore)
	}
	p.recalls = append(p.recalls, r)
	p.lastAsked = max(p.lastAsked, min(request.Number, index)+1)
}

func (p *purse) noteLoad(index, rank uint64, amount charter.Amount) {
	for i := range p.recalls {
		r := &p.recalls[i]
		if index >= r.before {
			r.most = min(r.most+amount, charter.MaxAmount)
		}
		if index >= r.highestBefore && rank > r.index {
			r.least = min(r.least+amount, charter.MaxAmount)
		}
	}
}

// sendsHome reports whether a recall calls for an export of so much of the balance, and uses
// that recall up. They take effect in the order of the archive, so those ahead of it sent nothing.
func (p *purse) sendsHome(amount, balance charter.Amount) bool {
	again := amount == min(p.stranded, balance) || amount <= min(p.heldBack, balance)
	p.stranded = 0
	p.heldBack = 0
	if again {
		return amount > 0
	}
	left := balance - amount
	at := slices.IndexFunc(p.recalls, func(r recall) bool { return r.least <= left && left <= r.most })
	p.recalls = p.recalls[at+1:]
	return at >= 0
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
