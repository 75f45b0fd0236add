package recovery

import (
	"encoding/binary"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// Until the switch a thief of a region's keys could give its members' purses a key, and he may be found
// only afterwards. These books cannot tell his key from one that she has revoked, so the trustees are offered both.

// addRobbedPurses gives a deal to each key that has spent a purse of level 1 since a theft, unless her home still lists it.
func (ds *deals) addRobbedPurses(known *charter.Charter) {
	for _, peer := range ds.view.Peers() {
		var thefts []charter.Time
		for _, cure := range datedCures(known, peer.Region, ds.region) {
			if cure.since != 0 {
				thefts = append(thefts, cure.since)
			}
		}
		if len(thefts) == 0 {
			continue
		}
		for purse := range ds.view.VisitorsOf(peer.Region, certificate.Interval{End: uint64(charter.MaxAccounts)}) {
			if purse.Anchor == (charter.Anchor{}) {
				ds.addSpenders(purse, slices.Min(thefts))
			}
		}
	}
}

func (ds *deals) addSpenders(purse ledger.Account, since charter.Time) {
	for line := range ds.view.LinesInReach(purse.ID, &ds.partial) {
		signer, paid := ds.signerOfPayment(purse, &line)
		if !paid || line.Time < since {
			continue
		}
		name := charter.PaymentName{Source: purse.Home.Region, Mark: binary.BigEndian.Uint64(signer[:])}
		key := ledger.CaseKey{Account: purse.ID, Peer: purse.Home.Region, Payment: name}
		if !ds.isListed(purse.Home, signer) || ds.view.Case(key).Honoured != 0 {
			d := ds.of(key, purse.Home.Account)
			d.taken, d.offer = bounded(d.taken-line.Amount), RobbedPurse
		}
	}
}

// isListed reports whether a key may spend an address's current purse.
func (ds *deals) isListed(home charter.Address, key charter.Key) bool {
	id, _ := ds.view.Visitor(home)
	current, _ := ds.view.Account(id)
	return slices.Contains(current.Keys, ledger.AccountKey{Key: key})
}

// signerOfPayment returns the key behind a line, if that paid somebody else and has not come back.
func (ds *deals) signerOfPayment(purse ledger.Account, line *ledger.Posting) (signer charter.Key, paid bool) {
	whole := ledger.InReach(func() {
		switch to := line.Counterparty; line.Kind {
		case ledger.Paid:
			payee, _ := ds.view.Account(to.Account)
			paid = payee.Home != purse.Home
		case ledger.Exported:
			export, _ := ds.view.Export(to.Region, line.Index)
			paid = to != purse.Home && export.State == ledger.Delivered && export.Record.Purpose == certificate.Payment
		}
		if paid {
			_, signed, found := ds.view.Receipt(purse.ID, line.Order)
			if paid = found; found {
				signer = signed.Keys()[0]
			}
		}
	})
	ds.partial = ds.partial || !whole
	return signer, paid && whole
}
