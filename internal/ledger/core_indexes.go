package ledger

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// Indexes are the rows, other than the accounts' own, that say where money will go. They follow
// from the history, but nobody signs them, and so an audit of a backup must compare the two.
type Indexes struct {
	Visitors     map[charter.Address]charter.AccountID
	Anchored     map[PurseName]charter.AccountID
	Forgotten    map[charter.AccountID]ForgottenNumber
	Debts        map[charter.AccountID]charter.Amount
	CameHome     map[PurseAbroad]charter.Amount
	Corrected    map[CorrectedExport]Correction
	Forgeries    map[MarkedCrossing]Forgery
	Amends       map[charter.AccountID]Amends
	KeyHistories map[charter.AccountID]KeyHistory
	Stops        map[StoppedAccount]uint64 // the generation that had last left history behind
	NamedKeys    map[NamedKey]uint32       // the generation that first named each
	Standings    []Standing
	Invitations  map[charter.Key]bool // true if withdrawn
}

// A PurseName names a purse here.
type PurseName struct {
	Home   charter.Address
	Anchor charter.Anchor
}

// A PurseAbroad names an account, and the peer that holds a purse of its.
type PurseAbroad struct {
	Account charter.AccountID
	Peer    charter.RegionID
}

// A StoppedAccount names an account, and the peer on whose word it was stopped.
type StoppedAccount struct {
	Account charter.AccountID
	Peer    charter.RegionID
}

// A NamedKey is one that a purse's home has named as revoked. It counts while Since is the rank below which home's words are void.
type NamedKey struct {
	Purse charter.AccountID
	Since uint64
	Key   charter.KeyHash
}

// A CorrectedExport names an export that the trustees have corrected.
type CorrectedExport struct {
	Peer        charter.RegionID
	Outward     bool
	Index, Mark uint64
}

// correctedUnder undoes [correctionKey].
func correctedUnder(parts []uint64) CorrectedExport {
	return CorrectedExport{narrow[charter.RegionID](parts[0]), parts[1] == 1, parts[2], parts[3]}
}

// CorrectionOf returns what the books keep of an order's correction.
func CorrectionOf(c order.ExportCorrection) Correction {
	export := certificate.Entry{
		Index: c.Index, Mark: c.Mark, Payer: c.Payer, Payee: c.Payee, Amount: c.Amount, Purpose: certificate.Purpose(c.Purpose),
		Ref: c.Ref, RefMark: c.RefMark, Sale: c.Sale, Home: c.PayerHome, PayeeHome: c.PayeeHome,
		Anchor: c.Anchor, PayeeAnchor: c.PayeeAnchor, Trip: c.Trip, Case: c.Case, IDHash: c.IDHash, Made: c.Made,
	}
	return Correction{Export: export, Remedy: c.Remedy}
}

// Indexes reads them all. They grow with accounts and corrections, and not with payments.
func (v View) Indexes() Indexes {
	all := Indexes{
		Visitors: map[charter.Address]charter.AccountID{}, Forgotten: map[charter.AccountID]ForgottenNumber{},
		Debts: map[charter.AccountID]charter.Amount{}, Corrected: map[CorrectedExport]Correction{},
		Invitations: map[charter.Key]bool{}, Forgeries: map[MarkedCrossing]Forgery{},
		Amends: map[charter.AccountID]Amends{}, KeyHistories: map[charter.AccountID]KeyHistory{},
		Stops: map[StoppedAccount]uint64{}, NamedKeys: map[NamedKey]uint32{},
		CameHome: map[PurseAbroad]charter.Amount{},
		Anchored: v.anchoredPurses(),
	}
	for key, id := range keyedRows[count](v, visitorTable, 2) {
		home := charter.Address{Region: narrow[charter.RegionID](key[0]), Account: narrow[charter.AccountID](key[1])}
		all.Visitors[home] = charter.AccountID(id)
	}
	for key, number := range keyedRows[ForgottenNumber](v, forgottenTable, 1) {
		all.Forgotten[narrow[charter.AccountID](key[0])] = number
	}
	for key, debt := range keyedRows[count](v, debtTable, 1) {
		all.Debts[narrow[charter.AccountID](key[0])] = charter.Amount(debt)
	}
	for key, sum := range keyedRows[count](v, cameHomeTable, 2) {
		all.CameHome[PurseAbroad{narrow[charter.AccountID](key[1]), narrow[charter.RegionID](key[0])}] = charter.Amount(sum)
	}
	for key, made := range keyedRows[Correction](v, correctionTable, 4) {
		all.Corrected[correctedUnder(key)] = made
	}
	for key, forged := range keyedRows[Forgery](v, forgeryTable, 5) {
		at := Crossing{narrow[charter.AccountID](key[0]), narrow[charter.RegionID](key[1]), key[2] == 1, key[3]}
		all.Forgeries[MarkedCrossing{at, key[4]}] = forged
	}
	for key, amends := range keyedRows[Amends](v, amendsTable, 1) {
		all.Amends[narrow[charter.AccountID](key[0])] = amends
	}
	for key, history := range keyedRows[KeyHistory](v, keyHistoryTable, 1) {
		all.KeyHistories[narrow[charter.AccountID](key[0])] = history
	}
	for key, made := range keyedRows[stopped](v, stopTable, 2) {
		all.Stops[StoppedAccount{narrow[charter.AccountID](key[0]), narrow[charter.RegionID](key[1])}] = made.lost
	}
	for key, generation := range keyedRows[count](v, revokedAtHomeTable, 3) {
		all.NamedKeys[NamedKey{narrow[charter.AccountID](key[0]), key[1], charter.KeyHash(key[2])}] = narrow[uint32](uint64(generation))
	}
	for key, standing := range keyedRows[Standing](v, standingTable, 2) {
		if key[0] != uint64(standing.Account) || key[1] != uint64(standing.Region) {
			broken("the allowance of account %d is filed under account %d", standing.Account, key[0])
		}
		all.Standings = append(all.Standings, standing)
	}
	for invited := range rows[invitation](v, invitationTable, nil, nil) {
		all.Invitations[invited.Key] = invited.Withdrawn
	}
	return all
}

// A Sale is one member's payment of a till's code, of a certain amount.
type Sale struct {
	Home   charter.Address
	Payee  charter.AccountID
	Amount charter.Amount
	Name   uint64
}

// A Payment is one that an account has received, numbered as in [View.Refunded].
type Payment struct {
	Payee  charter.AccountID
	Source charter.RegionID
	Number uint64
	Mark   uint64
}

// Sales counts the sales that have been paid, and returns what corrections have moved back to purses of their payments.
func (v View) Sales() (paid int, givenBack map[Payment]charter.Amount) {
	givenBack = map[Payment]charter.Amount{}
	region, prefix := v.summary().Region, givenBackKey(nil)
	for row, value := range v.Scan(saleTable, nil, nil) {
		if payment, is := bytes.CutPrefix(row, prefix); is {
			var sum count
			decode(saleTable, value, &sum)
			givenBack[paymentUnder(payment, region)] = charter.Amount(sum)
			continue
		}
		paid++
	}
	return paid, givenBack
}

// LastPayment returns that of a sale in this region, or the zero Payment.
func (v View) LastPayment(here charter.RegionID, of Sale) Payment {
	payment := v.Get(saleTable, sale{of.Home, of.Payee, of.Amount, of.Name}.key())
	if payment == nil || of.Home.Region == 0 { // That would be the key of what was given back.
		return Payment{}
	}
	return paymentUnder(payment, here)
}

// Overtaken returns the imports that had paid a sale before another payment did.
func (v View) Overtaken() map[Payment]Sale {
	all := map[Payment]Sale{}
	region := v.summary().Region
	for payment, row := range v.Scan(overtakenTable, nil, nil) {
		all[paymentUnder(payment, region)] = saleUnder(row).public()
	}
	return all
}

func (s sale) public() Sale { return Sale{s.home, s.payee, s.amount, s.name} }

// paymentUnder undoes [localKey] and [importKey].
func paymentUnder(payment []byte, here charter.RegionID) Payment {
	if isLocalPayment(payment) {
		parts := keyParts(saleTable, payment, 2)
		return Payment{narrow[charter.AccountID](parts[0]), here, parts[1], 0}
	}
	parts := keyParts(saleTable, payment, 4)
	if parts[1] == uint64(here) {
		broken("a sale is filed as imported from this very region")
	}
	return Payment{narrow[charter.AccountID](parts[0]), narrow[charter.RegionID](parts[1]), parts[2], parts[3]}
}

// An ExportID names one of this region's exports.
type ExportID struct {
	Destination charter.RegionID
	Index       uint64
}

// OwnPursePayments returns the exports that, by their outcomes, went from one of a member's purses to another.
func (v View) OwnPursePayments() map[ExportID]bool {
	noted := map[ExportID]bool{}
	for key := range keyedRows[count](v, ownPurseTable, 2) {
		noted[ExportID{narrow[charter.RegionID](key[0]), key[1]}] = true
	}
	return noted
}

// ReturnedPayments returns the marks of the payments abroad that came back, whose refunds are refused.
func (v View) ReturnedPayments() map[ExportID]uint64 {
	marks := map[ExportID]uint64{}
	for key, mark := range keyedRows[count](v, returnedTable, 2) {
		marks[ExportID{narrow[charter.RegionID](key[0]), key[1]}] = uint64(mark)
	}
	return marks
}

// ExportMark returns the mark of an export that this region has made.
func (v View) ExportMark(destination charter.RegionID, index uint64) uint64 {
	tree := v.stream(destination, certificate.Exports).frontier(index + 1)
	return certificate.Mark(tree.Head().Root)
}

// Refunded returns how much has been given back of a payment. Its number is the
// export's index or, if the source is this region, that of the payee's line. Only an export has a mark.
func (v View) Refunded(payee charter.AccountID, source charter.RegionID, number, mark uint64) charter.Amount {
	if source == v.summary().Region {
		return v.refunded(localKey(payee, number))
	}
	return v.refunded(importKey(payee, source, number, mark))
}

// ChargedPart returns what corrections have charged for one named part of an import's refunds, or under zero, for them all.
func (v View) ChargedPart(of Payment, name uint64) charter.Amount {
	return v.refunded(partKey(importKey(of.Payee, of.Source, of.Number, of.Mark), name))
}

// RevokedForEver reports whether no word of a purse's home can give an account that key again.
func (v View) RevokedForEver(account charter.AccountID, key charter.Key) bool {
	record, _ := v.keyRecord(account, key)
	return record.revoked && record.revokedAt == forEver
}

// CureOf returns the least rank of a word from after the last cure of a purse's home, or zero if there has been
// no cure. A confirmation takes so many of the purse's lines to have come before it followed one.
func (v View) CureOf(purse *Account) (rank, lines uint64) {
	home, _ := v.Peer(purse.Home.Region)
	if home.awaitsCure(purse) {
		return home.vouching.robbedBelow, math.MaxUint64
	}
	return home.vouching.robbedBelow, purse.robbedLines
}

// Past returns the places in a peer's streams below which it may have forgotten what
// it said, a thief may have spoken for it, and its word on a purse's keys is void.
func (p *Peer) Past() (forgotBelow, robbedBelow, doubtedBelow uint64) {
	return p.vouching.forgotBelow, p.vouching.robbedBelow, p.doubtedBelow
}

// A Memory is what a purse's row keeps for its home, which may have forgotten it.
type Memory struct {
	AsOf                  uint64 // the rank of the last word that it followed
	DoubtedAtLoss         uint64 // keys that were named below this rank, by keys now void, are listed as doubted
	Frozen, DoubtedFreeze bool   // as a confirmation lists them
	Retold                bool   // a cure would have it list a doubted freeze
}

// Memory returns what a purse remembers.
func (v View) Memory(purse Account) Memory {
	home, _ := v.Peer(purse.Home.Region)
	return Memory{purse.keysAsOf, purse.doubtedAtLoss, home.listsFreeze(&purse), home.listsDoubtedFreeze(&purse), purse.freezeRetold}
}

// narrow keeps a row under an impossible number from passing for another's.
func narrow[N ~uint16 | ~uint32](part uint64) N {
	if uint64(N(part)) != part {
		broken("a row is filed under the number %d", part)
	}
	return N(part)
}

func (v View) anchoredPurses() map[PurseName]charter.AccountID {
	all := map[PurseName]charter.AccountID{}
	for key, id := range keyedRows[count](v, anchoredTable, 4) {
		home := charter.Address{Region: narrow[charter.RegionID](key[0]), Account: narrow[charter.AccountID](key[1])}
		anchor := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, key[2]), key[3])
		all[PurseName{home, charter.Anchor(anchor)}] = charter.AccountID(id)
	}
	return all
}

// KeysEverHad yields each account with every key that it has had or, if it is a purse, admitted.
func (v View) KeysEverHad() iter.Seq2[charter.AccountID, charter.Key] {
	return func(yield func(charter.AccountID, charter.Key) bool) {
		for row, value := range v.Scan(keyTable, nil, nil) {
			var record keyRecord
			var held charter.Key
			decode(keyTable, value, &record)
			if copy(held[:], row); !yield(record.account, held) {
				return
			}
		}
	}
}

// RecallHeard returns the highest stamp that a purse has heard.
func (v View) RecallHeard(purse charter.AccountID) uint64 {
	var r recallRegister
	v.get(recallTable, key(uint64(purse)), &r)
	return r.heard
}

// FiledSales yields each sale that has been paid, with its [View.LastPayment].
func (v View) FiledSales() iter.Seq2[Sale, Payment] {
	return func(yield func(Sale, Payment) bool) {
		region := v.summary().Region
		for row, payment := range v.Scan(saleTable, after(givenBackKey(nil)), nil) {
			parts := keyParts(saleTable, row, 5)
			home := charter.Address{Region: narrow[charter.RegionID](parts[0]), Account: narrow[charter.AccountID](parts[1])}
			of := Sale{Home: home, Payee: narrow[charter.AccountID](parts[2]), Amount: charter.Amount(parts[3]), Name: parts[4]}
			if !yield(of, paymentUnder(payment, region)) {
				return
			}
		}
	}
}
