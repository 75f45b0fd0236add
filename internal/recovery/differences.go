package recovery

import (
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// Two regions' books can disagree about an export because one has forgotten it, or
// because a thief spoke in one's name. The same disagreement then needs opposite
// remedies. An export that its source does not know was either paid for by a member,
// who must be charged again, or by nobody, and must be taken back from its payee.
//
// The books cannot tell which. The charter can: the trustees said why they began each
// generation, and a region that has never lost its books has forgotten nothing.

// A Forgery is a credit, a refund or a delivery that rested on stolen keys.
type Forgery struct {
	Region     charter.RegionID // that holds the account, and must make the correction
	Correction order.ExportCorrection
}

// A cause is why a region's books belie what the peer was told in its name.
type cause uint8

const (
	forgotten cause = iota
	forged
	either
	neither // The trustees have said of no such thing.
)

func causeOf(p audit.Past, export certificate.Entry) cause {
	forgot, robbed := export.Index < p.ForgotBelow, export.Index < p.RobbedBelow
	switch {
	case forgot && robbed:
		return either
	case forgot:
		return forgotten
	case robbed:
		return forged
	}
	return neither
}

type difference struct {
	certificate.Entry
	remedy order.Remedy
	cause  cause

	proved       bool
	why          string // it is not
	openedBefore uint64
}

func (d *difference) doubt(why string) {
	d.proved = false
	d.why = why
}

func (d difference) correction(peer charter.RegionID, generation uint32) order.ExportCorrection {
	c := ledger.CorrectionFor(d.Entry, d.remedy, peer)
	c.Generation = generation
	c.OpenedBefore = d.openedBefore
	return c
}

// A pairing goes through the exports of one region to another, as each has them.
type pairing struct {
	exports, imports cursor
	gaps             *certificate.Intervals // in either
}

func pair(known *charter.Charter, source, destination confirmed) *pairing {
	return &pairing{cursor{known: known, unread: source.exports}, cursor{known: known, unread: destination.imports}, gapsIn(source.exports, destination.imports)}
}

// all yields each export as it was sent and as it was credited. It passes over gaps, and stops at a page that is missing.
func (p *pairing) all(yield func(sent, credited *certificate.Entry) bool) {
	for sent, credited := range p.withGaps {
		if !p.gaps.Contains(cmp.Or(sent, credited).Index) && !yield(sent, credited) {
			return
		}
	}
}

func (p *pairing) withGaps(yield func(sent, credited *certificate.Entry) bool) {
	for p.exports.peek() != nil || p.imports.peek() != nil {
		sent, credited := earlier(p.exports.peek(), p.imports.peek())
		if len(p.missing()) > 0 || !yield(sent, credited) {
			return
		}
		if sent != nil {
			p.exports.advance()
		}
		if credited != nil {
			p.imports.advance()
		}
	}
}

func (p *pairing) missing() []Missing { return slices.Concat(p.exports.missing, p.imports.missing) }

// differences finds what two regions disagree about, among the exports of one to the other.
// It also returns the refunds among those that a correction of level 1 made void. Unless back is nil, it notes there what goes back to its payer.
func differences(known *charter.Charter, source, destination confirmed, back *returns) (found []difference, voided []certificate.Entry, missing []Missing) {
	both := pair(known, source, destination)
	exports := &both.exports
	imports := &both.imports
	for sent, credited := range both.all {
		if credited == nil && back != nil {
			back.note(exports.page, sent, destination.past.ForgotBelow)
		}
		void := credited != nil && credited.Refunded != 0
		if void {
			voided = append(voided, *credited)
		}
		if d, differ := compare(sent, credited, source.past, destination.past); differ {
			switch d.remedy {
			case order.ChargePayer:
				d.weigh(imports.page.proofOf(known, *credited))
			case order.CreditPayee:
				d.weigh(exports.page.proofOf(known, *sent))
				d.allowForTakingBack(source.past)
			case order.ChargePayee:
				refused := d.Entry // These books say what was credited, and the peer's word for that counts for nothing.
				refused.State = certificate.Returned
				d.weigh(exports.page.proofOf(known, refused))
			case order.UndoCredit:
				d.weighForgery(source.cures)
			case order.UndoRefund:
				d.weighForgery(destination.cures)
			}
			if void && d.remedy.TakesBack() {
				d.doubt("an earlier correction has taken that refund from its payee already")
			}
			found = append(found, d)
		}
	}
	return found, voided, both.missing()
}

// earlier returns both entries if they are of one export, and otherwise only the one that comes first.
func earlier(a, b *certificate.Entry) (_, _ *certificate.Entry) {
	switch {
	case a == nil || b == nil:
	case certificate.CompareEntries(*a, *b) < 0:
		return a, nil
	case certificate.CompareEntries(*a, *b) > 0:
		return nil, b
	}
	return a, b
}

// compare takes an export as its source and its destination have it; either may lack it. Each
// difference is one side's alone. An export in flight is neither's, since the destination will
// answer from its books.
func compare(sent, credited *certificate.Entry, source, destination audit.Past) (d difference, differ bool) {
	refunded := sent != nil && credited != nil && sent.State == certificate.Returned
	switch {
	case sent == nil && causeOf(source, *credited) == forged:
		return difference{Entry: *credited, remedy: order.UndoCredit, cause: forged}, true
	case sent == nil:
		return difference{Entry: *credited, remedy: order.ChargePayer, cause: causeOf(source, *credited)}, true
	case refunded && causeOf(destination, *sent) == forged:
		return difference{Entry: *sent, remedy: order.UndoRefund, cause: forged}, true
	case refunded:
		return difference{Entry: *credited, remedy: order.ChargePayee, cause: causeOf(destination, *sent)}, true
	case credited == nil && sent.State == certificate.Paid:
		return difference{Entry: *sent, remedy: order.CreditPayee, cause: causeOf(destination, *sent)}, true
	}
	return difference{}, false
}

// weigh decides whether the correcting region's own signature bears a difference out.
func (d *difference) weigh(signed proof, found bool) {
	d.Made = cmp.Or(signed.made, d.Made)
	robbed := d.cause == forged || d.cause == either
	if found && !robbed && d.remedy != order.ChargePayee { // That one takes back what these very books credited.
		d.openedBefore = signed.downtime + 1
	}
	switch {
	case !found:
		d.why = "only the other region's word bears it out"
	case robbed:
		d.why = "a thief may have signed for it"
	default:
		d.why = "the keys that signed for it are now void"
	}
	if d.remedy != order.CreditPayee {
		// A thief with keys that are now void may have named any member.
		d.proved = found && !signed.void && !robbed
		return
	}
	// Whoever signed the receipt, the payee is owed the money. But a thief's may give any home.
	d.proved = found && (!signed.void || robbed)
	switch {
	case !found: // The peer's word for the home is as good as its word for the export.
	case signed.void && robbed:
		d.PayeeHome, d.PayeeAnchor = charter.Address{}, charter.Anchor{}
	default:
		d.PayeeHome, d.PayeeAnchor = signed.payee.Home, signed.payee.Anchor
	}
}

// A datedCure says that a thief may have spoken for a region below an index of its streams with one peer, since a time.
// That is zero if the trustees gave none.
type datedCure struct {
	below uint64
	since charter.Time
}

func datedCures(known *charter.Charter, region, peer charter.RegionID) (cures []datedCure) {
	for c := range known.History() {
		if c.Cured() == region {
			cures = append(cures, datedCure{audit.PastOf(c, region, peer).RobbedBelow, c.MadeBy().StolenSince})
		}
	}
	return cures
}

// weighForgery takes the trustees' word that a region was robbed, since nobody can show that he did
// not sign. But the region's confirmation could disown any export, so that counts only since the theft.
func (d *difference) weighForgery(cures []datedCure) {
	d.proved = slices.ContainsFunc(cures, func(cure datedCure) bool { return cure.since != 0 && d.Index < cure.below && d.Date >= cure.since })
	d.why = "it is not known to be later than the theft, as the cure dates that"
}
