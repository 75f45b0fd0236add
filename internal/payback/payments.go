package payback

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

// A Payment is one that an account made or received, with what has followed it.
type Payment struct {
	*client.Line
	Party string
	Named client.About
	Asked []charter.Time // of each request for it
	Left  charter.Amount // what has not gone back
}

// Repayments returns the later payments that went the other way and still stand, and so may have repaid this one by hand.
// Its own account's are told from earlier ones by their numbers, and those of the holder's other accounts by their times.
func (p *Payment) Repayments(own, elsewhere []*Payment, homes Homes) (found []*Payment) {
	for i, other := range slices.Concat(own, elsewhere) {
		isLater := i < len(own) && other.Seq > p.Seq || i >= len(own) && other.Time > p.Time
		if isLater && other.Left > 0 && other.Amount > 0 != (p.Amount > 0) && (other.Party == p.Party || p.isLike(other, homes)) {
			found = append(found, other)
		}
	}
	return found
}

// Homes has the region in which each address's holder lives, or nothing if that was asked and not told.
// Any other address is taken for a home account.
type Homes map[string]string

func (h Homes) of(address string) string {
	if home, asked := h[address]; asked {
		return home
	}
	return RegionOf(address)
}

// RegionOf returns the name with which an address begins.
func RegionOf(address string) string {
	region, _, _ := strings.Cut(address, "-")
	return region
}

// MayRepayElsewhere reports whether a payment could have gone to a second account of another's payer. Its sum says nothing,
// since people repay a part, or round up.
func (p *Payment) MayRepayElsewhere(received *Payment) bool {
	return RegionOf(p.Party) != RegionOf(received.Party)
}

// isLike reports whether a payment may be with the same person. Nobody is told whose
// a purse is, only where its holder lives, and that it is in another region.
func (p *Payment) isLike(other *Payment, homes Homes) bool {
	isVerySum := other.Left == p.Left || other.Left == p.Named.Amount
	one, another := homes.of(p.Party), homes.of(other.Party)
	return other.MayRepayElsewhere(p) && (isVerySum || one == another || one == "" || another == "")
}

type claim struct {
	party string
	client.About
}

// Payments returns those among a run of an account's newest lines. Both are oldest first.
func Payments(lines []client.Line) (payments []*Payment) {
	bySeq, byExport, byClaim := map[uint64]*Payment{}, map[string]*Payment{}, map[claim]*Payment{}
	equalRows := map[claim]int{}
	for i := range slices.Backward(lines) {
		line := &lines[i]
		if line.Purpose != client.PurposePayment || line.Kind == client.KindReturned || line.Kind == client.KindCorrected && line.Amount <= 0 {
			continue
		}
		row := claim{partyTo(line), client.About{Payment: referenceOf(line).String(), Amount: max(line.Amount, -line.Amount)}}
		payment := &Payment{Line: line, Party: row.party, Left: row.Amount, Named: client.About{Payment: Name(referenceOf(line), equalRows[row]), Amount: row.Amount}}
		if line.Export != nil || line.Kind == client.KindCorrected {
			byExport[row.Payment] = payment
		} else {
			equalRows[row]++
		}
		bySeq[line.Seq], byClaim[claim{row.party, payment.Named}] = payment, payment
		payments = append(payments, payment)
	}
	for i := range lines {
		line := &lines[i]
		payment := byClaim[claim{partyTo(line), line.About}]
		if line.GivesBack() {
			payment = cmp.Or(bySeq[line.Refunds], payment, byExport[line.About.Payment])
		} else if line.Purpose == client.PurposePayment { // It may have come back, or been taken back.
			payment = byExport[referenceOf(line).String()]
		}
		switch {
		case payment == nil || payment.Seq == line.Seq:
		case line.Purpose == client.PurposeRequest:
			if line.Kind != client.KindReturned && line.Amount > 0 == (payment.Amount > 0) {
				payment.Asked = append(payment.Asked, line.Time)
			}
		case payment.Amount > 0:
			payment.Left += line.Amount
		default:
			payment.Left -= line.Amount
		}
	}
	slices.Reverse(payments)
	return payments
}

func partyTo(line *client.Line) string { return cmp.Or(line.Corrects.Counterparty, line.Counterparty) }

func referenceOf(line *client.Line) fmt.Stringer {
	if line.Kind == client.KindCorrected {
		return line.Corrects.Export
	} else if line.Export != nil {
		return line.Export
	}
	return line.Order
}
