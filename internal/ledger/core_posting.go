package ledger

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A Posting is one line of an account's history.
type Posting struct {
	Account charter.AccountID
	Seq     uint64 // its number in that history, which Books fill in
	Time    charter.Time
	Kind    PostingKind
	// Explained is set on a line of a payment, a refund or an export that keeps its [Meaning] in Note.
	Explained bool
	Amount    charter.Amount // negative for a debit, zero for an event
	Balance   charter.Amount // just after it
	// Counterparty is the other end of a payment. For an event that an officer
	// caused it is the treasury, under which officers' orders are kept.
	Counterparty charter.Address
	// Order is the id of the order behind the line: the payer's, at both ends of
	// a local payment, and the payee's of a collection. It is zero if the cause came from another region.
	Order order.ID
	// Index is the export's, if the counterparty is in another region. For a
	// local RefundSent it is the Seq of the payment refunded, and for a purse's
	// Recovered, where the generation began in which its home left it out.
	Index uint64
	Memo  string
	Note  string
}

// An Event is a posting or, if Order is set, the answer to that order. An
// order's postings come just before its answer.
type Event struct {
	Posting Posting
	Order   *order.Signed
	Receipt Receipt
}

// Time returns the time that the event bears.
func (e *Event) Time() charter.Time {
	if e.Order != nil {
		return e.Receipt.Time
	}
	return e.Posting.Time
}

// A PostingKind says what happened to an account.
type PostingKind uint8

// The kinds. Their numbers are on disk.
const (
	Issued   PostingKind = iota + 1
	Paid                 // to an account in this region
	Received             // from one
	Exported
	Imported
	Returned   // a refused export came back
	RefundSent // within the region; to another it is Exported
	RefundReceived
	Corrected // by the trustees' reconciliation
	KeyAdded
	KeyRevoked
	Recovered
	Frozen
	Thawed
	Closed
	MovedIn // the holder's own money: a purse's load, a top-up, or a purse come home
	LimitSet
	Inspected // a registrar asked for its history
	Collected // by a local payee, under a mandate
)

var postingKinds = [...]string{
	Issued: "issued", Paid: "paid", Received: "received", Exported: "exported", Imported: "imported",
	Returned: "returned", RefundSent: "refund_sent", RefundReceived: "refund_received", Corrected: "corrected",
	KeyAdded: "key_added", KeyRevoked: "key_revoked", Recovered: "recovered",
	Frozen: "frozen", Thawed: "thawed", Closed: "closed", MovedIn: "moved_in", LimitSet: "limit_set", Inspected: "inspected",
	Collected: "collected",
}

// String returns the kind's stable name.
func (k PostingKind) String() string {
	if k == 0 || int(k) >= len(postingKinds) {
		return "unknown"
	}
	return postingKinds[k]
}

func (l *Ledger) post(p Posting) {
	l.posting = p // Passing a field, and not p, spares an allocation.
	l.wrote(lineBytes + len(p.Memo) + len(p.Note))
	l.enter(&l.posting)
}

// enter is the only way that a balance changes, but for [Ledger.creditOrdinary]. It fills in the time and the balance.
func (l *Ledger) enter(p *Posting) {
	slot := l.Slot(p.Account)
	balance := &l.balances[slot]
	p.Time, p.Balance = l.now, *balance+p.Amount
	if p.Balance < 0 || p.Balance > charter.MaxAmount {
		broken("account %d would hold %d", p.Account, p.Balance)
	}
	*balance = p.Balance
	l.books.Post(p)
	if len(l.losses.debts) > 0 && p.Amount > 0 && l.losses.debts[p.Account] > 0 {
		l.losses.paidDebtors = append(l.losses.paidDebtors, p.Account)
	}
	if l.purses.retired.Has(slot) && p.Amount > 0 {
		l.queueSweep(p.Account)
	} else if l.purses.visitors.Has(slot) && p.Amount > 0 {
		l.followCredit(l.accounts.get(p.Account), p)
	}
}

// note writes an event into an account's history.
func (l *Ledger) note(account charter.AccountID, event PostingKind, cause *order.Order, memo string) {
	l.post(l.causedBy(cause).event(account, event, memo))
}

// causedBy returns what all the events that an order causes have in common.
func (l *Ledger) causedBy(o *order.Order) Posting {
	return Posting{Counterparty: l.address(o.Account), Order: o.ID}
}

// event returns a line with the same cause.
func (p Posting) event(account charter.AccountID, kind PostingKind, memo string) Posting {
	return Posting{Account: account, Kind: kind, Counterparty: p.Counterparty, Order: p.Order, Memo: memo}
}
