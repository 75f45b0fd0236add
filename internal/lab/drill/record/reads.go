package record

import (
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A Read is one of the load's reads, of any kind, that was free to try every node.
// It is recorded whether or not it was answered. What it saw is recorded apart.
type Read struct {
	Call
	Account  Account
	Answered bool
	// Timed reads count in the latency figures.
	Timed bool
	// Sheddable means that a page went on trying under a load that was meant to overwhelm
	// the region.
	Sheddable bool
}

// An AccountRead is an account as one call saw it.
type AccountRead struct {
	Call
	Account Account
	Balance charter.Amount
	// Seq is the newest line of its history.
	Seq           uint64
	PendingAmount charter.Amount
	PendingCount  int
	// Final reads began after every order was answered and every export settled.
	Final bool
}

func (r *AccountRead) String() string {
	return fmt.Sprintf("read of %v %v: balance %d at line %d, %d pending in %d exports",
		r.Account, r.Call, r.Balance, r.Seq, r.PendingAmount, r.PendingCount)
}

// A Page is one request for history, and its answer.
type Page struct {
	Call
	Account Account
	// After is an exclusive cursor. Pages that are NewestFirst may have Before instead.
	After, Before uint64
	NewestFirst   bool
	Limit         int
	Lines         []Line
	More          bool
}

// A Feed is what one follower of an account received, across every failover.
type Feed struct {
	Account Account
	After   uint64
	Lines   []Line
	// Arrived holds the time at which each line came.
	Arrived []Time
	// Left means that the follower stopped before the end, or goes on in a later entry. It
	// must then have had the line that it was Owed, and otherwise the very last.
	Left bool
	Owed uint64
	// Till means that the follower was one, which shows "Paid" when a sale's line comes.
	Till bool
}

// A Line is one line of an account's history.
type Line struct {
	Seq  uint64
	Time charter.Time
	// Amount is negative if it left the account. Balance is what remained.
	Amount, Balance charter.Amount
	Counterparty    Account
	Order           order.ID
	Export          ExportID
	Memo            Memo
	Kind            LineKind
}

func (l Line) String() string {
	return fmt.Sprintf("line %d (%v of %+d with %v, balance %d, order %v, export %v, memo %d, at %d)",
		l.Seq, l.Kind, l.Amount, l.Counterparty, l.Balance, l.Order, l.Export, l.Memo, l.Time)
}

// A LineKind says why money moved.
type LineKind uint8

const (
	OtherLine LineKind = iota
	PaymentLine
	ExportLine
	ImportLine
	RefundLine
)

func (k LineKind) String() string {
	return [...]string{"other", "payment", "export", "import", "refund"}[k]
}

// A Knock is a stranger's attempt to read an account, or its owner's that was
// turned away.
type Knock struct {
	Call
	Account       Account
	Owner, Served bool
}

// An Errand is one step of a story on accounts of its own, which leaves only one
// right result.
type Errand struct {
	Topic           Topic
	At              Time
	Account         Account
	What, Saw, Want string
}

// A Topic is what an errand is about.
type Topic uint8

const (
	Payrolls Topic = iota
	Refunds
	Keys
	Purses
	Allowances
	Certificates
	Accounts
	Caps
	Rotations
	Drives
	Supply
	Alarms
	Audits
	Attacks
	Backups
)
