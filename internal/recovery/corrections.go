package recovery

import (
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A Plan is what a region must correct, as far as the confirmations at hand show.
// Each peer's part stands alone, so a plan may be carried out while some are missing.
type Plan struct {
	// Corrections have the credits first, so that a charge finds the money.
	Corrections []order.ExportCorrection
	// Stops are the revocations and freezes that the region has forgotten, and a peer has not.
	Stops []order.Stop
	// Unproved may charge the wrong member or pay a thief, so they are kept apart. They
	// rest on the peer's word alone or on keys that are void, or else a region has been both
	// restored and robbed. True ones come of a rotation since the backup, or of a peer that
	// has itself been corrected.
	Unproved []order.ExportCorrection
	// UnprovedStops are kept apart for the same reasons. A false one sends a member to a registrar.
	UnprovedStops []order.Stop
	// Disputed are never to be made as things stand. By the charter the region has neither lost
	// that part of its books nor been robbed, so the peer lies or the wrong region was restarted.
	Disputed []order.ExportCorrection
	// Forgeries are all that a thief did to the trade with each peer. Those that are
	// this region's to book are among the Corrections too.
	Forgeries []Forgery
	// Missing says which confirmations are still needed, and why.
	Missing []Missing
	// Others are the peers that have corrections of their own to make.
	Others []charter.RegionID
	// Unchecked are the confirmations of regions that have lost some history. What lies there was not compared.
	Unchecked []Unchecked
	// Unreconciled are the peers that have confirmed, and that the trustees have yet to mark as reconciled.
	Unreconciled []order.Pair
	// WentBack needs no correction, but its payees should hear of it.
	WentBack []WentBack

	returns  returns
	doubts   map[order.ExportCorrection]string // why each is unproved
	compared map[charter.RegionID]*comparison
}

// A comparison is what cases need of the confirmations between a region and one peer.
type comparison struct {
	ours, theirs confirmed
	// differences are those that either region has yet to correct, among its exports and its imports.
	outward, inward []difference
	// voided are the region's refunds that the peer made void at level 1.
	voided []certificate.Entry
}

// A Missing is a confirmation that is not at hand, or is of no use.
type Missing struct {
	From charter.RegionID `json:"from"`
	Of   charter.RegionID `json:"of"` // its trade with this region
	Why  string           `json:"why"`
}

// Corrections works out what a region's books have wrong about its trade, after a restore,
// a fork or a theft of keys, from its own confirmations and its peers', in any order.
//
// It compares only closed generations. A destination that has closed one credits
// nothing more of it, so an export that is still on a boat needs no correction: if
// its source remembers it, it is refunded as stranded, and if not, it never left.
func Corrections(known *charter.Charter, region charter.RegionID, held *Confirmations) Plan {
	plan := Plan{doubts: map[order.ExportCorrection]string{}, compared: map[charter.RegionID]*comparison{}}
	plan.returns.byPayee = map[charter.AccountID]*WentBack{}
	for _, peer := range known.Regions {
		switch generation := known.Region(region).Generation + peer.Generation; {
		case peer.ID == region:
		case generation == 0:
			if theirs, missing := held.books(known, peer.ID, region); len(missing) == 0 {
				plan.compared[peer.ID] = &comparison{theirs: theirs}
			}
		default:
			plan.Missing = append(plan.Missing, plan.compareWith(known, region, order.Pair{Peer: peer.ID, Generation: generation}, held)...)
		}
	}
	creditsFirst(plan.Corrections)
	plan.WentBack = plan.returns.list()
	return plan
}

// compareWith adds one peer's part, unless something is missing.
func (p *Plan) compareWith(known *charter.Charter, region charter.RegionID, with order.Pair, held *Confirmations) []Missing {
	ours, oursMissing := held.books(known, region, with.Peer)
	theirs, theirsMissing := held.books(known, with.Peer, region)
	if missing := slices.Concat(oursMissing, theirsMissing); len(missing) > 0 {
		return missing
	}
	outward, voided, outwardMissing := differences(known, ours, theirs, nil)
	inward, _, inwardMissing := differences(known, theirs, ours, &p.returns)
	chargesMissing := slices.Concat(admitChargesForVoids(known, outward, ours, theirs), admitChargesForVoids(known, inward, theirs, ours))
	doubtRobbedPurses(known, region, with.Peer, outward)
	own := slices.Concat(withRemedies(outward, true), withRemedies(inward, false))
	stops, unprovedStops, stopsMissing := stopsBetween(known, with.Peer, ours, theirs, own)
	if missing := slices.Concat(outwardMissing, inwardMissing, chargesMissing, stopsMissing); len(missing) > 0 {
		return slices.Compact(missing)
	}
	p.noteUnchecked(region, with.Peer, ours)
	p.noteUnchecked(with.Peer, region, theirs)
	p.Stops = append(p.Stops, stops...)
	p.UnprovedStops = append(p.UnprovedStops, unprovedStops...)
	p.addOwn(region, with.Peer, with.Generation, own)
	p.addOthers(region, with.Peer, with.Generation, slices.Concat(withRemedies(inward, true), withRemedies(outward, false)))
	if ours.imports[0].Unreconciled {
		p.Unreconciled = append(p.Unreconciled, with)
	}
	p.compared[with.Peer] = &comparison{ours, theirs, outward, inward, voided}
	return nil
}

func creditsFirst(corrections []order.ExportCorrection) {
	rank := map[order.Remedy]int{order.CreditPayee: 0, order.ChargePayee: 1, order.UndoCredit: 1, order.ChargePayer: 2, order.UndoRefund: 2}
	slices.SortStableFunc(corrections, func(a, b order.ExportCorrection) int { return cmp.Compare(rank[a.Remedy], rank[b.Remedy]) })
}

// withRemedies returns the differences that the exports' source must correct, or else those for their destination.
func withRemedies(found []difference, outward bool) []difference {
	return slices.DeleteFunc(slices.Clone(found), func(d difference) bool { return d.remedy.Outward() != outward })
}

func (p *Plan) addOwn(region, peer charter.RegionID, generation uint32, found []difference) {
	for _, d := range found {
		correction := d.correction(peer, generation)
		if d.cause == forged && d.proved {
			p.Forgeries = append(p.Forgeries, Forgery{region, correction})
		}
		switch {
		case d.cause == neither:
			p.Disputed = append(p.Disputed, correction)
		case d.proved:
			p.Corrections = append(p.Corrections, correction)
		default:
			p.Unproved = append(p.Unproved, correction)
			p.doubts[correction] = d.why
		}
	}
}

func (p *Plan) addOthers(region, peer charter.RegionID, generation uint32, found []difference) {
	for _, d := range found {
		if d.cause == forged {
			p.Forgeries = append(p.Forgeries, Forgery{peer, d.correction(region, generation)})
		}
	}
	if len(found) > 0 {
		p.Others = append(p.Others, peer)
	}
}

// correctionsPerOrder fit beside [order.MaxStops], even if each has every field of level 2.
const correctionsPerOrder = 1000

// Orders divides corrections among as few reconciliations as will hold them. It puts the
// credits first, unproved ones too, so that a charge finds the money.
func Orders(corrections []order.ExportCorrection, reason string) (orders []order.Reconcile) {
	corrections = slices.Clone(corrections)
	creditsFirst(corrections)
	for part := range slices.Chunk(corrections, correctionsPerOrder) {
		orders = append(orders, order.Reconcile{Exports: part, Reason: reason})
	}
	return orders
}
