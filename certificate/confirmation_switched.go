package certificate

import (
	"encoding/binary"
	"math"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// PagesEnd returns how far a whole confirmation reaches. Two regions that have never been restarted have no
// closed trade. But a third's loss can leave debts and claims between them, so at level 2 they confirm those.
func PagesEnd(generation uint32, switched bool) uint64 {
	if switched {
		generation = max(generation, 1)
	}
	return Floor(generation)
}

// A Debt is what a purse owes in the region that holds it.
type Debt struct {
	Home, Purse charter.AccountID
	Anchor      charter.Anchor
	Owes        charter.Amount
	// Collected is all that adjustments from home have paid to the purse for its debts.
	// Home deducts what it has sent beyond that, so an old confirmation collects nothing twice.
	Collected charter.Amount
	// Pending is set if an export of the purse's has yet to arrive or come back.
	Pending bool
}

// A Claim says that a payment went back to its payer as a duplicate, and is no longer one.
type Claim struct {
	Payer, Payee charter.AccountID
	Index, Mark  uint64
	// Amount is how much of what adjustments have ever sent back should return to the payee.
	Amount charter.Amount
}

// appendSwitched appends the fields of level 2, which follow all the others.
func (c *Confirmation) appendSwitched(b []byte) []byte {
	for _, e := range c.Entries {
		b = appendOptionalAnchor(appendOptionalAnchor(b, e.Anchor), e.PayeeAnchor)
		b = appendNumbers(b, e.Trip, uint64(e.Date))
		if e.Purpose == Adjustment {
			b = appendCase(b, &e.Case)
		}
	}
	b = appendNumbers(wire.AppendBool(b, c.Unreconciled), c.Booked, uint64(len(c.Debts)))
	for _, debt := range c.Debts {
		b = appendNumbers(b, uint64(debt.Home), uint64(debt.Purse))
		b = appendNumbers(appendOptionalAnchor(b, debt.Anchor), uint64(debt.Owes), uint64(debt.Collected))
		b = wire.AppendBool(b, debt.Pending)
	}
	b = appendNumbers(b, uint64(len(c.Claims)))
	for _, claim := range c.Claims {
		b = appendNumbers(b, uint64(claim.Payer), uint64(claim.Payee), claim.Index, claim.Mark, uint64(claim.Amount))
	}
	return b
}

func (c *Confirmation) readSwitched(r *wire.Reader) {
	for i := range c.Entries {
		e := &c.Entries[i]
		e.Anchor = readOptionalAnchor(r)
		e.PayeeAnchor = readOptionalAnchor(r)
		e.Trip = r.Uvarint()
		e.Date = charter.Time(readAtMost(r, math.MaxInt64, "a time"))
		if e.Purpose == Adjustment {
			e.Case = *readCase(r)
		}
	}
	c.Unreconciled = r.Bool()
	c.Booked = r.Uvarint()
	for i := range r.Count(MaxConfirmationBytes) {
		debt := Debt{readAccount(r), readAccount(r), readOptionalAnchor(r), readSum(r), readSum(r), r.Bool()}
		if c.Outward || debt.Owes == 0 || !c.Covers.Contains(uint64(debt.Home)) {
			r.Fail("debt %d is out of place", i)
			break
		}
		c.Debts = append(c.Debts, debt)
	}
	for i := range r.Count(MaxConfirmationBytes) {
		claim := Claim{readAccount(r), readAccount(r), r.Uvarint(), r.Uvarint(), readSum(r)}
		if c.Outward || claim.Amount == 0 || !c.Covers.Contains(uint64(claim.Payer)) {
			r.Fail("claim %d is out of place", i)
			break
		}
		c.Claims = append(c.Claims, claim)
	}
}

func appendOptionalAnchor(b []byte, anchor charter.Anchor) []byte {
	if anchor == (charter.Anchor{}) {
		return wire.AppendBool(b, false)
	}
	return append(wire.AppendBool(b, true), anchor[:]...)
}

func readOptionalAnchor(r *wire.Reader) (anchor charter.Anchor) {
	if r.Bool() {
		r.Fill(anchor[:])
		if anchor == (charter.Anchor{}) {
			r.Fail("an anchor of zero is left out")
		}
	}
	return anchor
}

// appendCase takes no case for an empty one.
func appendCase(b []byte, c *charter.Case) []byte {
	if c == nil {
		c = new(charter.Case)
	}
	for _, name := range []charter.PaymentName{c.Payment, c.DuplicateOf} {
		b = binary.BigEndian.AppendUint64(appendNumbers(b, uint64(name.Source), name.Number), name.Mark)
	}
	return b
}

func readCase(r *wire.Reader) *charter.Case {
	name := func() charter.PaymentName {
		return charter.PaymentName{Source: charter.RegionID(readAtMost(r, math.MaxUint16, "a region")), Number: r.Uvarint(), Mark: r.Uint64()}
	}
	return &charter.Case{Payment: name(), DuplicateOf: name()}
}
