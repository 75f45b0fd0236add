package ledger

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
)

// LimitGaps lowers the limit on a stream's gaps until the test ends.
func LimitGaps(t *testing.T, gaps int) {
	was := maxGaps
	maxGaps = gaps
	t.Cleanup(func() { maxGaps = was })
}

// RecordRows counts the rows that hold records of this region's streams.
func RecordRows(v View) (count int) {
	for range v.Scan(recordTable, nil, nil) {
		count++
	}
	return count
}

// MarkRows counts the rows that keep the marks of waiting exports.
func MarkRows(v View) (count int) {
	for range v.Scan(marksTable, nil, nil) {
		count++
	}
	return count
}

// LimitAdmitted lowers the limit on one registrar's members until the test ends, and returns what it was.
func LimitAdmitted(t *testing.T, members uint64) (was uint64) {
	was = maxAdmitted
	maxAdmitted = members
	t.Cleanup(func() { maxAdmitted = was })
	return was
}

// CreditOneByOne has a ledger take no short cut with ordinary payments.
func CreditOneByOne(l *Ledger) { l.exchange.oneByOne = true }

// Indebt has an account owe something, as after a correction.
func Indebt(l *Ledger, account charter.AccountID, amount charter.Amount) { l.addDebt(account, amount) }

// FillHoldings leaves a region so much room below the bound on what it may hold.
func FillHoldings(l *Ledger, room charter.Amount) { l.summary.Holdings = charter.MaxAmount - room }

// PursesPerStep is how many of its members' purses a region goes through in one entry.
const PursesPerStep = resumeStep

// GiveOldPurse has home remember a purse with no anchor, as a load of level 1 did.
func GiveOldPurse(l *Ledger, account charter.AccountID, region charter.RegionID) {
	l.savePurse(purse{account: account, region: region})
}

// OpenPurse opens one as its home's first word would.
func OpenPurse(l *Ledger, home charter.Address, anchor charter.Anchor) {
	l.visitor(l.peer(home.Region), home.Account, anchor)
}
