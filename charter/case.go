package charter

import "encoding/binary"

// A PaymentName names a payment to the region of its payee, in any history of that region.
type PaymentName struct {
	// Source is the region of the account that paid. It is zero in the name that [DebtOf] gives.
	Source RegionID
	// Number and Mark are the export's index and mark. For a local payment they are
	// the number of the payee's line, and a hash of the payer and the order's id.
	Number, Mark uint64
}

// DebtOf returns the name under which a purse's debts are collected from its home.
func DebtOf(purse Anchor) PaymentName {
	return PaymentName{Number: binary.BigEndian.Uint64(purse[:]), Mark: binary.BigEndian.Uint64(purse[8:])}
}

// IsDebt reports whether the name is one that [DebtOf] gives.
func (p PaymentName) IsDebt() bool { return p.Source == 0 }

// A Case is what an adjustment is for.
type Case struct {
	Payment PaymentName
	// DuplicateOf, unless zero, is the payment of the same sale that the payee keeps.
	DuplicateOf PaymentName
}
