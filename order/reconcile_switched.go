package order

import (
	"encoding/binary"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// switchedReconcile stands for [KindReconcile] in the bytes of a reconciliation that
// has any field of level 2. Those follow all the others.
const switchedReconcile = byte(KindReconcile) + 1

// MaxAdjustments is well within what fits in one order.
const MaxAdjustments = 512

// An Adjustment moves money between two accounts by the trustees' order, to settle one case. It
// takes no more than its payer holds, plus the advance. No freeze stops it, and nobody can cancel it.
type Adjustment struct {
	Kind AdjustmentKind
	// Account is the one here whose case it is, and Other is at the far end of the payment, or is the purse in debt.
	Account charter.AccountID
	Other   charter.Address
	charter.Case
	// Amount is what Account pays, or if negative, what it is paid.
	Amount charter.Amount
	// Advance is the most that the treasury lends to a payer who holds too little.
	Advance charter.Amount
	// Refunded is what the books counted as refunded of the payment when this was drafted.
	Refunded charter.Amount
}

// Payer returns the account that the adjustment charges, if any.
func (a Adjustment) Payer() (account charter.AccountID, pays bool) {
	switch {
	case a.Kind == Claim || a.Kind == Waive:
		return 0, false
	case a.Amount > 0:
		return a.Account, true
	case a.Kind == Settle:
		return a.Other.Account, true
	}
	return charter.Treasury, a.Kind == Honour
}

// An AdjustmentKind says who is at the other end of an adjustment.
type AdjustmentKind uint8

const (
	// Settle is between Account and Other. Only an account of the same region can be made to pay.
	Settle AdjustmentKind = iota + 1
	// Honour is between Account and the treasury, which makes good a forged payment.
	Honour
	// Supply is between Account and the supply. It finishes what a correction of level 1
	// began, when that booked a refund as held twice or as void.
	Supply
	// Claim moves nothing. It asks Other's region to undo so much, in all, of what Account has paid in this case.
	Claim
	// Waive moves nothing. It closes a payment's case, or leaves so much of a debt uncollected.
	Waive
)

// A Pair names a peer, and the generation of the streams with it.
type Pair struct {
	Peer       charter.RegionID
	Generation uint32
}

// A Cap is the bound on the net inflow from one source, as in a [SetCap].
type Cap struct {
	Source charter.RegionID
	Cap    charter.Amount
}

// Switched reports whether the reconciliation has anything that only level 2 knows.
func (c Reconcile) Switched() bool {
	return c.Booked != 0 || c.StatesCaps || len(c.Adjustments)+len(c.Reconciled)+len(c.Caps) > 0 ||
		slices.ContainsFunc(c.Exports, func(e ExportCorrection) bool { return e.extras() != 0 })
}

// These say which fields of levels 2 and 4 a correction has.
const (
	isWaived = 1 << iota
	anchorFollows
	payeeAnchorFollows
	tripFollows
	caseFollows
	idHashFollows
	madeFollows
)

func (c ExportCorrection) extras() (flags byte) {
	for i, has := range []bool{c.Waived, c.Anchor != charter.Anchor{}, c.PayeeAnchor != charter.Anchor{}, c.Trip != 0, c.Purpose == adjustmentPurpose, c.IDHash != 0, c.Made != 0} {
		if has {
			flags |= 1 << i
		}
	}
	return flags
}

func (c Reconcile) appendSwitched(to []byte) []byte {
	for _, e := range c.Exports {
		to = e.appendExtras(to)
	}
	to = appendList(appendNumber(to, c.Booked), c.Adjustments, appendAdjustment)
	to = appendList(to, c.Reconciled, func(to []byte, pair Pair) []byte {
		return binary.BigEndian.AppendUint32(appendRegion(to, pair.Peer), pair.Generation)
	})
	return appendList(wire.AppendBool(to, c.StatesCaps), c.Caps, func(to []byte, stated Cap) []byte {
		return appendNumber(appendRegion(to, stated.Source), stated.Cap)
	})
}

func readSwitchedReconcile(r *wire.Reader) Body {
	c := readReconcileFields(r)
	for i := range c.Exports {
		c.Exports[i].readExtras(r)
	}
	c.Booked = r.Uint64()
	for range r.Count(MaxAdjustments) {
		c.Adjustments = append(c.Adjustments, readAdjustment(r))
	}
	for range r.Count(MaxList) {
		c.Reconciled = append(c.Reconciled, Pair{readRegion(r), r.Uint32()})
	}
	c.StatesCaps = r.Bool()
	for range r.Count(MaxList) {
		c.Caps = append(c.Caps, Cap{readRegion(r), readAmountOrZero(r)})
	}
	if !c.Switched() {
		r.Fail("a reconciliation of level 2 has nothing of that level")
	}
	return c
}

func (c ExportCorrection) appendExtras(to []byte) []byte {
	flags := c.extras()
	to = append(to, flags)
	if flags&anchorFollows != 0 {
		to = append(to, c.Anchor[:]...)
	}
	if flags&payeeAnchorFollows != 0 {
		to = append(to, c.PayeeAnchor[:]...)
	}
	if flags&tripFollows != 0 {
		to = appendNumber(to, c.Trip)
	}
	if flags&caseFollows != 0 {
		to = appendCase(to, c.Case)
	}
	if flags&idHashFollows != 0 {
		to = binary.BigEndian.AppendUint32(to, c.IDHash)
	}
	if flags&madeFollows != 0 {
		to = appendNumber(to, c.Made)
	}
	return to
}

func (c *ExportCorrection) readExtras(r *wire.Reader) {
	flags := r.Byte()
	c.Waived = flags&isWaived != 0
	if flags&anchorFollows != 0 {
		r.Fill(c.Anchor[:])
	}
	if flags&payeeAnchorFollows != 0 {
		r.Fill(c.PayeeAnchor[:])
	}
	if flags&tripFollows != 0 {
		c.Trip = r.Uint64()
	}
	if flags&caseFollows != 0 {
		c.Case = readCase(r)
	}
	if flags&idHashFollows != 0 {
		c.IDHash = r.Uint32()
	}
	if flags&madeFollows != 0 {
		c.Made = charter.Time(r.Uint64()) // A forged export may bear any date.
	}
	if flags != c.extras() || c.Made < 0 || c.Waived && c.Remedy == CreditPayee {
		r.Fail("a correction has an empty or unknown field, or waives a credit")
	}
}

func appendCase(to []byte, c charter.Case) []byte {
	for _, name := range []charter.PaymentName{c.Payment, c.DuplicateOf} {
		to = appendNumber(appendNumber(appendRegion(to, name.Source), name.Number), name.Mark)
	}
	return to
}

func readCase(r *wire.Reader) charter.Case {
	name := func() charter.PaymentName {
		return charter.PaymentName{Source: readRegion(r), Number: r.Uint64(), Mark: r.Uint64()}
	}
	return charter.Case{Payment: name(), DuplicateOf: name()}
}

func appendAdjustment(to []byte, a Adjustment) []byte {
	to = appendAddress(appendAccount(append(to, byte(a.Kind)), a.Account), a.Other)
	return appendNumber(appendNumber(appendNumber(appendCase(to, a.Case), a.Amount), a.Advance), a.Refunded)
}

func readAdjustment(r *wire.Reader) Adjustment {
	a := Adjustment{
		Kind: AdjustmentKind(r.Byte()), Account: readAccount(r), Other: readAddress(r), Case: readCase(r),
		Amount: readChange(r), Advance: readAmountOrZero(r), Refunded: readAmountOrZero(r),
	}
	if a.Kind < Settle || a.Kind > Waive {
		r.Fail("an adjustment of an unknown kind")
	}
	if a.Amount == 0 && a.Kind != Claim || a.Amount < 0 && (a.Kind == Claim || a.Kind == Waive) {
		r.Fail("an adjustment of nothing, or a claim or waiver of less")
	}
	return a
}

// Level implements [Order.Level].
func (c Reconcile) Level() charter.Level {
	if slices.ContainsFunc(c.Exports, func(e ExportCorrection) bool { return e.extras()&(idHashFollows|madeFollows) != 0 }) {
		return charter.GateExportsCarryIDs
	}
	if c.Switched() {
		return charter.Level2
	}
	return charter.Level1
}
