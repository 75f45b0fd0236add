package audit

import (
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A region that is about to credit a forgotten payment of a sale may have imported another, in a
// generation that is now closed. Only that one's source can say whether it stands: it may be
// forged, or the forgotten history may have sent it back. If it stands the credit must be refunded, and
// if not, the trader must keep it. Neither can be undone, so the credit waits until the source has confirmed.

// otherPayments are what the confirmations show of some sales' imports.
type otherPayments struct {
	sales    map[sale]bool // those that are asked about
	standing map[sale]bool
	awaited  map[sale]bool
	// unknown is set if the region's own confirmation for some peer is missing.
	unknown bool
}

// weighOtherPayments marks each credit whose sale has another payment that stands, and withholds each whose sale may have.
func (p *Plan) weighOtherPayments(known *charter.Charter, region charter.RegionID, held *Confirmations) {
	others := otherPayments{sales: map[sale]bool{}, standing: map[sale]bool{}, awaited: map[sale]bool{}}
	for _, c := range slices.Concat(p.Corrections, p.Unproved) {
		if s, credits := saleCredited(c); credits {
			others.sales[s] = true
		}
	}
	if len(others.sales) == 0 {
		return
	}
	for _, peer := range known.Regions {
		if peer.ID == region || known.Region(region).Generation+peer.Generation == 0 {
			continue
		}
		for _, missing := range others.add(known, region, peer.ID, held) {
			if !slices.Contains(p.Missing, missing) {
				p.Missing = append(p.Missing, missing)
			}
		}
	}
	p.Corrections = p.withhold(p.Corrections, &others)
	p.Unproved = p.withhold(p.Unproved, &others)
}

func (p *Plan) withhold(corrections []order.ExportCorrection, others *otherPayments) (rest []order.ExportCorrection) {
	for _, c := range corrections {
		s, credits := saleCredited(c)
		c.OtherStands = credits && others.standing[s]
		if credits && !c.OtherStands && (others.unknown || others.awaited[s]) {
			p.Withheld = append(p.Withheld, c)
		} else {
			rest = append(rest, c)
		}
	}
	return rest
}

// add judges the payments that came from one peer.
func (o *otherPayments) add(known *charter.Charter, region, peer charter.RegionID, held *Confirmations) []Missing {
	ours, missing := held.books(known, region, peer)
	imports := cursor{known: known, unread: ours.imports, missing: missing}
	var found []certificate.Entry
	for ; imports.peek() != nil; imports.advance() {
		if o.sales[saleImported(peer, imports.peek())] {
			found = append(found, *imports.peek())
		}
	}
	o.unknown = o.unknown || len(imports.missing) > 0
	if len(found) == 0 {
		return imports.missing
	}
	theirs, missing := held.books(known, peer, region)
	var kept []certificate.Entry
	if len(missing) == 0 {
		kept, missing = keptOf(found, known, ours, theirs)
	}
	for _, payment := range kept {
		o.standing[saleImported(peer, &payment)] = true
	}
	for _, payment := range found {
		s := saleImported(peer, &payment)
		o.awaited[s] = o.awaited[s] || len(missing) > 0
	}
	return slices.Concat(imports.missing, missing)
}

func saleImported(source charter.RegionID, e *certificate.Entry) sale {
	return sale{cmp.Or(e.Home, charter.Address{Region: source, Account: e.Payer}), e.Payee, e.Amount, e.Sale}
}

// keptOf returns those of some imports that are not to be taken back, and that their payees have not wholly refunded.
func keptOf(imports []certificate.Entry, known *charter.Charter, ours, theirs confirmed) ([]certificate.Entry, []Missing) {
	inward, _, inwardMissing := differences(known, theirs, ours)
	refunded, refundsMissing := refundsOf(imports, known, ours, theirs)
	if missing := slices.Concat(inwardMissing, refundsMissing); len(missing) > 0 {
		return nil, missing
	}
	takenBack := map[markedExport]bool{}
	for _, d := range inward {
		if d.remedy == order.UndoCredit || d.remedy == order.ChargePayee && d.cause != neither {
			takenBack[markedExport{d.Index, d.Mark}] = true
		}
	}
	isGone := func(e certificate.Entry) bool {
		payment := markedExport{e.Index, e.Mark}
		return takenBack[payment] || refunded[payment] >= e.Amount
	}
	return slices.DeleteFunc(slices.Clone(imports), isGone), nil
}
