package ledger

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// StatementDue reports whether anything that a statement says has changed, its history aside.
// Taking in a statement changes nothing of the kind, so they breed no others.
func (l *Ledger) StatementDue() bool {
	home := l.home()
	return l.summary.Unstated && !l.summary.Fence.Up && home != nil &&
		l.summary.LastStatement+1 < certificate.Floor(home.Generation+1) // Only a thief uses up the numbers.
}

func (l *Ledger) addToHistory(signed *order.Signed, receipt Receipt) {
	var stack [256]byte
	l.summary.History = certificate.NextHistory(l.summary.History, receipt.Time, uint8(receipt.Refusal), signed.Append(stack[:0]))
	l.summary.HistoryUnstated = true
}

// HistoryUnstated reports whether orders have been answered since the last statement. That alone
// makes none due, since no other region needs to hear of a local payment.
func (l *Ledger) HistoryUnstated() bool { return l.summary.HistoryUnstated && !l.summary.Fence.Up }

// StateHistory makes a statement due if the history is unstated. An auditor needs that.
func (l *Ledger) StateHistory() {
	if l.HistoryUnstated() {
		l.summary.Unstated = true
	}
}

// MakeStatement writes down the books as they stand, if a statement is due. It
// is then what [View.Unsigned] returns, until ApplyNotice is given it signed.
func (l *Ledger) MakeStatement(now charter.Time) (made bool) {
	if !l.StatementDue() {
		return false
	}
	// A restored region's numbers must pass those that it has forgotten.
	l.summary.LastStatement = max(l.summary.LastStatement, certificate.Floor(l.home().Generation)) + 1
	l.summary.Unstated = false
	l.summary.HistoryUnstated = false
	statement := l.Statement(now)
	body, _ := statement.AppendBinary(nil)
	notice := NoticeOf(statement, body)
	l.put(unsignedTable, key(0), &notice)
	return true
}

// Statement returns the books as they stand, under the last number used.
func (l *Ledger) Statement(now charter.Time) *certificate.Statement {
	statement := &certificate.Statement{
		Network: l.charter.Network, Region: l.summary.Region, Epoch: l.home().Epoch,
		Number: l.summary.LastStatement, Made: now,
		Issued: l.summary.Issued, Balances: l.sumOfBalances(), Carried: l.summary.Carried, Loss: l.summary.Loss,
		History: l.summary.History, Divisible: true,
	}
	if statement.Balances+l.sumOfPending() != l.summary.Holdings {
		broken("the balances do not add up to the region's holdings")
	}
	mostVouched := l.vouchedShare()
	for _, p := range l.exchange.peers {
		share := certificate.MostListed(len(l.exchange.peers))
		exports, unlisted := abridge(&p.received[certificate.Exports], share)
		controls, _ := abridge(&p.received[certificate.Controls], share)
		statement.Pairs = append(statement.Pairs, certificate.Pair{
			Peer: p.Region, Generation: p.Generation, Halted: p.Halted(),
			ExportsMade: p.sizes[certificate.Exports], ControlsMade: p.sizes[certificate.Controls],
			Rotations: p.rotationsToState(),
			Vouched:   [2]certificate.Vouched{l.vouch(p, certificate.Exports, mostVouched), l.vouch(p, certificate.Controls, mostVouched)},
			Exported:  p.Exported, Arrived: p.Delivered, Refunded: p.Refunded, Stranded: p.stranded(),
			Imported: p.Imported, Refused: p.Refused, Waiting: p.Waiting, RefusedEarly: p.early + unlisted, Cap: p.Cap,
			ExportsReceived: exports, ControlsReceived: controls,
			ExportsMark: l.markOf(p, certificate.Exports), ControlsMark: l.markOf(p, certificate.Controls),
		})
	}
	return statement
}

// abridge keeps a set's first intervals, and its last, by which a statement is
// known to be newer than another. What it leaves out is only sent again.
func abridge(set *certificate.Intervals, most int) (kept certificate.Intervals, leftOut uint64) {
	place, last := 0, set.Len()
	for in := range set.All() {
		if place++; place < most || place == last {
			kept.Add(in)
		} else {
			leftOut += in.Len()
		}
	}
	return kept, leftOut
}

// markOf says which history of a peer's stream was received. The end of every
// run received is a claim, unless it is the end of a closed generation.
func (l *Ledger) markOf(from *peer, kind certificate.Kind) uint64 {
	var end claim
	if size := from.received[kind].Last().End; size > from.floor() {
		l.view.get(claimTable, streamKey(from.Region, kind, size), &end)
	}
	return certificate.Mark(end.Root)
}

// Unsigned returns the region's newest statement, if three nodes have yet to sign it.
func (v View) Unsigned() (*certificate.Statement, bool) {
	statement, made := v.lastMade()
	return statement, made && !v.Holds(NoticeOf(statement, nil))
}

// Unstated reports whether the books have changed since the region's newest signed statement.
func (v View) Unstated() bool {
	_, unsigned := v.Unsigned()
	return unsigned || v.summary().Unstated
}

func (v View) lastMade() (*certificate.Statement, bool) {
	var notice Notice
	if !v.get(unsignedTable, key(0), &notice) {
		return nil, false
	}
	statement := new(certificate.Statement)
	if err := statement.UnmarshalBinary(notice.Raw); err != nil {
		broken("this region's own statement: %v", err)
	}
	return statement, true
}
