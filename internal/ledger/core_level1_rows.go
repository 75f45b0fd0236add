package ledger

import (
	"bytes"
	"iter"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// No rule of level 1 runs here. But its rows and lines stay in the books for ever, and the audit reads them.

// OrderOfCap reads an order, and reports whether it was signed for just that cap by the trustees of some charter,
// from a given number on. A statement rests only on its nodes' keys, which a thief may have.
func OrderOfCap(network *charter.Charter, since uint64, region, source charter.RegionID, limit charter.Amount, raw []byte) (*order.Signed, bool) {
	signed, err := order.Parse(raw)
	if err != nil || signed.CheckFor(network.Network, region) != nil {
		return nil, false
	}
	if set, sets := signed.Body.(order.SetCap); !sets || set.Source != source || set.Cap != limit {
		return nil, false
	}
	for past := range network.History() {
		if past.Number >= since && signersAmong(signed, past.Trustees.Keys) >= past.Trustees.Quorum {
			return signed, signed.Verify() == nil
		}
	}
	return nil, false
}

// LostStatements yields the signed statements from which caps were taken back.
func (v View) LostStatements() iter.Seq[Notice] { return rows[Notice](v, recalledTable, nil, nil) }

// partyAtLevel1 finds again the account that a correction was for, since its row does not say.
func (v View) partyAtLevel1(peer charter.RegionID, made Correction) charter.AccountID {
	return PartyTo(CorrectionFor(made.Export, made.Remedy, peer), func(home charter.Address, anchor charter.Anchor) charter.AccountID {
		purse, _ := v.Anchored(home, anchor)
		return purse
	})
}

// ForgedRefundMemo is on the line that takes back a refund of forged money, once it has been refused.
const ForgedRefundMemo = "this refund came back, and the payment that it gave back was forged"

// ReturnedRefundMemo is on that line if the payment was not forged, but had been refused by a forgotten history.
const ReturnedRefundMemo = "this refund came back, and its payment had already gone back to the payer"

// A Crossing names the line by which an export left an account, or came to one.
type Crossing struct {
	Account charter.AccountID
	Peer    charter.RegionID
	Outward bool
	Index   uint64
}

// A MarkedCrossing tells an export from another history's with the same index.
type MarkedCrossing struct {
	Crossing
	Mark uint64
}

// A Forgery is what has become of a forged credit or refund that the trustees have corrected.
type Forgery struct {
	Amount charter.Amount
	// Spent is what was not taken back from a purse, because a thief may have spent it there.
	Spent charter.Amount
	// Taken is what has been taken back.
	Taken charter.Amount
}

func (f *Forgery) code(c *coder) { number(c, &f.Amount, &f.Spent, &f.Taken) }

// partKey is that of what corrections have charged for one named part of a payment's refunds, or under zero, for them all.
func partKey(payment []byte, name uint64) []byte { return appendKey(bytes.Clone(payment), name, 0) }

// PaidTwiceMemo is on the two lines by which a correction's credit goes on to the buyer's purse.
const PaidTwiceMemo = "home and the purse both paid one sale, so one payment goes back to the purse"

// givenBackKey is no sale's, since no region has the number zero.
func givenBackKey(payment []byte) []byte { return append(key(0), payment...) }
