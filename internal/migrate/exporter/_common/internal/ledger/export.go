package ledger

import (
	"iter"
	"math"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/opening"
)

// Books returns what the tables hold. The caller adds the balances, and what only the history shows.
func (v View) Books() *opening.Books {
	totals, inForce := v.Totals(), v.Charter()
	b := &opening.Books{Amendments: inForce.Number, Former: formerCharters(inForce), Fenced: totals.Fence.Up}
	b.Network, b.Region, b.Issued, b.Loss = inForce.Network, v.Region(), totals.Issued, totals.Loss
	b.Restored, b.Numbering = totals.Fence.Generation, v.numbering()
	for account := range v.Accounts() {
		b.Accounts = append(b.Accounts, account.exported())
	}
	for p := range rows[purse](v, purseTable, nil, nil) {
		b.Purses = append(b.Purses, opening.Purse{Account: p.account, Region: p.region})
	}
	for s := range rows[Standing](v, standingTable, nil, nil) {
		b.Standings = append(b.Standings, opening.Standing{
			Account: s.Account, Region: s.Region, Cap: s.Cap, Low: s.Low, High: s.High, Granted: s.Granted, Ended: s.Ended, FirstExport: s.firstExport,
		})
	}
	for _, account := range b.Accounts {
		for _, a := range v.Allowances(account.ID) {
			b.Allowances = append(b.Allowances, opening.Allowance{Holder: a.Holder, From: a.From, Low: a.Low, High: a.High, Ended: a.Ended})
		}
	}
	for i := range rows[invitation](v, invitationTable, nil, nil) {
		b.Invitations = append(b.Invitations, opening.Invitation{Key: i.Key, Name: i.Name, Until: i.Until, Withdrawn: i.Withdrawn, By: i.madeBy(inForce.Region(b.Region))})
	}
	for parts, amount := range v.counts(issueTable) {
		b.Issues = append(b.Issues, opening.Issue{Number: parts[0], Amount: amount})
	}
	for parts, amount := range v.counts(refundedTable) {
		b.Refunded = append(b.Refunded, v.refundedUnder(parts, amount))
	}
	b.LastOrders = v.lastOrders()
	for _, p := range v.Peers() {
		b.Trade = append(b.Trade, v.trade(p))
		if p.Cap != 0 {
			b.Caps = append(b.Caps, opening.Cap{Source: p.Region, Cap: p.Cap, Inflow: p.Inflow})
		}
	}
	return b
}

func (a *Account) exported() opening.Account {
	out := opening.Account{
		ID: a.ID, Name: a.Name, Frozen: a.Frozen, Closed: a.Closed, Budget: a.budget(),
		Home: a.Home, FrozenAtHome: a.FrozenAtHome, RecalledBefore: a.recalledBefore,
	}
	for _, held := range a.Keys {
		out.Keys = append(out.Keys, opening.Key(held))
	}
	return out
}

// counts yields the rows of a table of sums, each with the numbers of its key.
func (v View) counts(t Table) iter.Seq2[[]uint64, charter.Amount] {
	return func(yield func([]uint64, charter.Amount) bool) {
		for key, value := range v.Scan(t, nil, nil) {
			var sum count
			if decode(t, value, &sum); !yield(partsOf(key), charter.Amount(sum)) {
				return
			}
		}
	}
}

func partsOf(key []byte) (parts []uint64) {
	for ; len(key) > 0; key = key[1+key[0]:] {
		var part uint64
		for _, digit := range key[1 : 1+key[0]] {
			part = part<<8 | uint64(digit)
		}
		parts = append(parts, part)
	}
	return parts
}

// refundedUnder takes the key of an account's line, or of an import.
func (v View) refundedUnder(parts []uint64, amount charter.Amount) opening.Refunded {
	of := opening.Refunded{Payee: charter.AccountID(parts[0]), Source: v.Region(), Number: parts[1], Amount: amount}
	if len(parts) == 3 {
		of.Source, of.Number = charter.RegionID(parts[1]), parts[2]
	} else if line, _ := v.Posting(of.Payee, of.Number); line.Kind == Imported {
		of.Source, of.Number = line.Counterparty.Region, line.Index
	}
	return of
}

func (v View) trade(p Peer) opening.Trade {
	received := func(kind certificate.Kind) []certificate.Interval {
		set := v.indexes(receivedTable, p.Region, kind)
		return slices.Collect(set.All())
	}
	t := opening.Trade{
		Peer: p.Region, Generation: p.Generation, Halted: p.Halted(), Delivered: p.Delivered, Imported: p.Imported,
		Received: received(certificate.Exports), ControlsReceived: received(certificate.Controls),
		Refused: map[uint64]certificate.Verdict{}, Unacked: v.unacked(p.Region),
	}
	for e := range v.PendingTo(p.Region) {
		t.Pending = append(t.Pending, e.exported())
	}
	for run := range under[waiting](v, waitingTable, key(uint64(p.Region))) {
		t.Waiting = append(t.Waiting, run.Interval)
	}
	for refused := range under[refusal](v, refusedTable, key(uint64(p.Region))) {
		t.Refused[refused.index] = refused.verdict
	}
	return t
}

func (v View) unacked(peer charter.RegionID) (notices []opening.Notice) {
	for _, run := range v.Unsettled(certificate.Stream{Source: v.Region(), Destination: peer, Kind: certificate.Controls}) {
		index := run.First
		_ = v.stream(peer, certificate.Controls).Leaves(run.First, run.End, func(leaf []byte) bool {
			switch record, _ := certificate.ParseControl(leaf); record := record.(type) {
			case certificate.SendHome:
				notices = append(notices, opening.Notice{Index: index, Account: record.Home, Recall: true, Before: record.Before})
			case certificate.Standing:
				notices = append(notices, opening.Notice{Index: index, Account: record.Account})
			}
			index++
			return true
		})
	}
	return notices
}

// AllExports yields every export, by destination and then index.
func (v View) AllExports() iter.Seq[opening.Export] {
	return func(yield func(opening.Export) bool) {
		for _, p := range v.Peers() {
			for e := range v.exports(p.Region, certificate.Interval{End: math.MaxUint64}) {
				if !yield(e.exported()) {
					return
				}
			}
		}
	}
}

func (e *Export) exported() opening.Export {
	return opening.Export{
		Destination: e.Destination, Index: e.Index, Payer: e.Record.Payer, Payee: e.Record.Payee, Amount: e.Record.Amount,
		Purpose: e.Record.Purpose, Ref: e.Record.Ref, Order: e.Order, Refunds: e.Refunds, Made: e.Made, DeliverBy: e.Record.DeliverBy,
		Cancelled: e.State == Cancelling, Settled: e.Settled, Verdict: e.Reason, Memo: e.Record.Memo,
	}
}

// Record returns an event as a history file holds it.
func (e *Event) Record() opening.Record {
	if r := e.Receipt; e.Order != nil {
		return &opening.Order{Time: r.Time, Refusal: uint8(r.Refusal), Balance: r.Balance, Number: r.Number, Signed: string(e.Order.Bytes())}
	}
	p := &e.Posting
	return &opening.Line{
		Account: p.Account, Seq: p.Seq, Time: p.Time, Kind: uint8(p.Kind), Amount: p.Amount, Balance: p.Balance,
		Counterparty: p.Counterparty, Order: p.Order, Index: p.Index, Memo: p.Memo,
	}
}
