package ledger

import (
	"bytes"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// The tables of recovery at level 2, each with the parts of its keys.
const (
	bookingsTable      Table = iota + 65 // 0: how many corrections and adjustments have been made
	caseTable                            // account, peer, and the payment's source, number and mark
	caseClaimTable                       // peer, payer, payee, index, mark
	forgedDebtTable                      // account: the part of its debt that is booked as held twice
	correctedLineTable                   // account, line: the key of the correction that credited a payment there
	rivalTable                           // a sale's key, then a payment's: another payment of that sale
)

// A CaseKey names one account's side of a payment or of a purse's debt. Peer is the region at the other end.
type CaseKey struct {
	Account charter.AccountID
	Peer    charter.RegionID
	Payment charter.PaymentName
}

// CaseOf returns the case that an adjustment is for.
func CaseOf(a order.Adjustment) CaseKey { return CaseKey{a.Account, a.Other.Region, a.Payment} }

// OfPayee reports whether the account received the payment.
func (k CaseKey) OfPayee() bool { return k.Payment.Source == k.Peer }

// Filed returns the key as a region's books have it. Within one history a line's number names a local payment.
func (k CaseKey) Filed(in charter.RegionID) CaseKey {
	if k.Peer == in {
		k.Payment.Mark = 0
	}
	return k
}

func (k CaseKey) key() []byte {
	return key(uint64(k.Account), uint64(k.Peer), uint64(k.Payment.Source), k.Payment.Number, k.Payment.Mark)
}

// A CaseRecord sums the adjustments of one case.
type CaseRecord struct {
	// Paid is what the account has paid to the other end, less what it has had from there.
	Paid charter.Amount
	// Honoured and Supplied are what it has had from the treasury and from the supply, less what it has given back.
	Honoured, Supplied charter.Amount
	Waived             charter.Amount
	// DuplicateOf is as the last settlement that was ordered here gave it.
	DuplicateOf charter.PaymentName
}

func (r *CaseRecord) code(c *coder) {
	number(c, &r.Paid, &r.Honoured, &r.Supplied, &r.Waived)
	c.paymentName(&r.DuplicateOf)
}

func (c *coder) paymentName(names ...*charter.PaymentName) {
	for _, name := range names {
		number(c, &name.Source)
		number(c, &name.Number, &name.Mark)
	}
}

// Case returns what has been booked in a case.
func (v View) Case(of CaseKey) (record CaseRecord) {
	v.get(caseTable, of.Filed(v.Region()).key(), &record)
	return record
}

func (l *Ledger) saveCase(of CaseKey, record CaseRecord) {
	l.put(caseTable, of.Filed(l.summary.Region).key(), &record)
}

func (l *Ledger) addPaid(in CaseKey, change charter.Amount) {
	record := l.view.Case(in)
	record.Paid = bounded(record.Paid + change)
	l.saveCase(in, record)
	if in.Payment.IsDebt() {
		l.countCollection(in.Account, -change)
	}
}

// RefundedIn returns what an adjustment in a case must give as Refunded.
func (v View) RefundedIn(of CaseKey) charter.Amount {
	if !of.OfPayee() {
		return 0
	}
	return min(v.Refunded(of.Account, of.Peer, of.Payment.Number, of.Payment.Mark), charter.MaxAmount)
}

// givenBack returns how much of a payment its payee no longer holds, after refunds, corrections and adjustments.
func (l *Ledger) givenBack(payment []byte) charter.Amount {
	var record CaseRecord
	p := paymentUnder(payment, l.summary.Region)
	l.view.get(caseTable, CaseKey{p.Payee, p.Source, charter.PaymentName{Source: p.Source, Number: p.Number, Mark: p.Mark}}.key(), &record)
	return max(l.view.refunded(payment)+record.Paid, 0) // An adjustment may have brought a refund back.
}

// Booked returns how many corrections and adjustments the region has made at level 2.
func (v View) Booked() uint64 {
	booked, _ := v.count(bookingsTable, key(0))
	return booked
}

func (l *Ledger) countBooking() { l.putCount(bookingsTable, key(0), l.view.Booked()+1) }

// A ClaimKey names the claim on a payer for one payment.
type ClaimKey struct {
	Payer       charter.Address
	Payee       charter.AccountID
	Index, Mark uint64
}

// ClaimOf returns the claim that an adjustment would set.
func ClaimOf(a order.Adjustment) ClaimKey {
	return ClaimKey{a.Other, a.Account, a.Payment.Number, a.Payment.Mark}
}

func (k ClaimKey) key() []byte {
	return key(uint64(k.Payer.Region), uint64(k.Payer.Account), uint64(k.Payee), k.Index, k.Mark)
}

func claimUnder(parts []uint64) ClaimKey {
	payer := charter.Address{Region: narrow[charter.RegionID](parts[0]), Account: narrow[charter.AccountID](parts[1])}
	return ClaimKey{payer, narrow[charter.AccountID](parts[2]), parts[3], parts[4]}
}

// Claimed returns the amount of a claim, or zero if there is none.
func (v View) Claimed(claim ClaimKey) charter.Amount {
	amount, _ := v.count(caseClaimTable, claim.key())
	return charter.Amount(amount)
}

func (l *Ledger) setClaim(a order.Adjustment) { l.putSum(caseClaimTable, ClaimOf(a).key(), a.Amount) }

// putSum keeps no row for a sum of zero.
func (l *Ledger) putSum(t Table, key []byte, sum charter.Amount) {
	if sum == 0 {
		l.books.Delete(t, key)
	} else {
		l.putCount(t, key, uint64(sum))
	}
}

// listClaims shortens the page if it reaches its limit.
func (v View) listClaims(c *certificate.Confirmation) {
	for row, value := range v.Scan(caseClaimTable, key(uint64(c.Peer), c.Covers.First), key(uint64(c.Peer), c.Covers.End)) {
		claim := claimUnder(keyParts(caseClaimTable, row, 5))
		if len(c.Claims) >= confirmationStep && uint64(claim.Payer.Account) > c.Covers.First {
			c.Covers.End = uint64(claim.Payer.Account)
			return
		}
		var amount count
		decode(caseClaimTable, value, &amount)
		c.Claims = append(c.Claims, certificate.Claim{
			Payer: claim.Payer.Account, Payee: claim.Payee, Index: claim.Index, Mark: claim.Mark, Amount: charter.Amount(amount),
		})
	}
}

// listDebts does the same.
func (v View) listDebts(c *certificate.Confirmation) {
	read := 0
	for purse := range v.VisitorsOf(c.Peer, c.Covers) {
		if read++; read > confirmationStep && uint64(purse.Home.Account) > c.Covers.First {
			c.Covers.End = uint64(purse.Home.Account)
			return
		}
		if owes := v.Debt(purse.ID); owes > 0 {
			collected := -v.Case(CaseKey{purse.ID, c.Peer, charter.DebtOf(purse.Anchor)}).Paid
			_, sending := first(under[pending](v, pendingTable, key(uint64(purse.ID))))
			c.Debts = append(c.Debts, certificate.Debt{
				Home: purse.Home.Account, Purse: purse.ID, Anchor: purse.Anchor, Owes: owes, Collected: max(collected, 0), Pending: sending,
			})
		}
	}
}

// CaseIndexes are the [Indexes] that recovery keeps at level 2.
type CaseIndexes struct {
	Booked         uint64
	Cases          map[CaseKey]CaseRecord
	Claims         map[ClaimKey]charter.Amount
	ForgedDebts    map[charter.AccountID]charter.Amount
	CorrectedLines map[Line]CorrectedExport
	Rivals         map[Payment]Sale
}

// A Line names one in an account's history.
type Line struct {
	Account charter.AccountID
	Seq     uint64
}

// NoCases returns the indexes of books that have had no recovery.
func NoCases() CaseIndexes {
	return CaseIndexes{
		Cases: map[CaseKey]CaseRecord{}, Claims: map[ClaimKey]charter.Amount{}, ForgedDebts: map[charter.AccountID]charter.Amount{},
		CorrectedLines: map[Line]CorrectedExport{}, Rivals: map[Payment]Sale{},
	}
}

// CaseIndexes reads them all.
func (v View) CaseIndexes() CaseIndexes {
	all := NoCases()
	all.Booked = v.Booked()
	for key, record := range keyedRows[CaseRecord](v, caseTable, 5) {
		payment := charter.PaymentName{Source: narrow[charter.RegionID](key[2]), Number: key[3], Mark: key[4]}
		all.Cases[CaseKey{narrow[charter.AccountID](key[0]), narrow[charter.RegionID](key[1]), payment}] = record
	}
	for key, amount := range keyedRows[count](v, caseClaimTable, 5) {
		all.Claims[claimUnder(key)] = charter.Amount(amount)
	}
	for key, debt := range keyedRows[count](v, forgedDebtTable, 1) {
		all.ForgedDebts[narrow[charter.AccountID](key[0])] = charter.Amount(debt)
	}
	for row, value := range v.Scan(correctedLineTable, nil, nil) {
		line := keyParts(correctedLineTable, row, 2)
		all.CorrectedLines[Line{narrow[charter.AccountID](line[0]), line[1]}] = correctedUnder(keyParts(correctedLineTable, value, 4))
	}
	region := v.Region()
	for row, payment := range v.Scan(rivalTable, nil, nil) {
		all.Rivals[paymentUnder(payment, region)] = saleUnder(bytes.TrimSuffix(row, payment)).public()
	}
	return all
}
