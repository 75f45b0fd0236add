package ledger

import (
	"iter"
	"math"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// An Export is a payment to another region, as its source knows it.
type Export struct {
	Destination charter.RegionID
	Index       uint64
	Record      certificate.Export
	Order       order.ID // zero if a control record asked for it
	Refunds     uint64   // the Seq of the payment that it refunds, if any
	Made        charter.Time

	State   ExportState
	Settled charter.Time
	Reason  certificate.Verdict
	Outcome uint64 // the index of the destination's control record that settled it
}

func (e *Export) code(c *coder) {
	var leaf []byte
	if c.in == nil {
		leaf = e.Record.AppendLeaf(make([]byte, 0, 32))
	}
	c.bytes(&leaf)
	number(c, &e.Destination)
	number(c, &e.Index, &e.Refunds, &e.Outcome)
	number(c, &e.Made, &e.Settled)
	number(c, &e.State)
	number(c, &e.Reason)
	c.fixed(e.Order[:])
	if c.in != nil {
		var err error
		if e.Record, err = certificate.ParseExport(leaf); err != nil {
			c.in.Fail("%v", err)
		}
	}
}

// An ExportState says how far an export has come.
type ExportState uint8

// The states. Only the destination's signed outcome leads to the last two.
const (
	Pending ExportState = iota
	Cancelling
	Delivered
	Refunded
)

// String returns the state's stable name.
func (s ExportState) String() string {
	return [...]string{"pending", "cancelling", "delivered", "refunded"}[s]
}

// Open reports whether the export is still pending, cancelled or not.
func (s ExportState) Open() bool { return s <= Cancelling }

// export debits the payer and locks the value until the destination decides.
func (l *Ledger) export(e Export) (uint64, Refusal) {
	to, refusal := l.reach(e.Destination)
	if refusal != Accepted {
		return 0, refusal
	}
	if refusal := l.maySpend(e.Record.Payer, e.Record.Amount); refusal != Accepted {
		return 0, refusal
	}
	e.Record.Home = l.accounts.get(e.Record.Payer).Home
	index := l.lockByOrder(to, asOrdered, e)
	l.askTopUps(e.Record.Payer)
	return index, Accepted
}

// reach returns a peer, if an export to it could ever be settled.
func (l *Ledger) reach(region charter.RegionID) (*peer, Refusal) {
	to := l.peer(region)
	switch {
	case to == nil:
		return nil, UnknownRegion
	case to.haltedOut || to.haltedIn[certificate.Controls]:
		return nil, StreamHalted
	}
	return to, Accepted
}

// lockByOrder is lock for an export that its payer ordered.
func (l *Ledger) lockByOrder(to *peer, why departure, e Export) uint64 {
	if l.NetworkLevel() >= charter.GateExportsCarryIDs {
		e.Record.IDHash = e.Order.Hash()
	}
	return l.lock(to, why, e)
}

// lock is how all money leaves the region. Its caller has asked [Ledger.mayLeave], and knows what to do if it may not.
func (l *Ledger) lock(to *peer, why departure, e Export) uint64 {
	if !l.mayLeave(to, why) {
		broken("money would leave for region %d, whose trade is not reconciled", to.Region)
	}
	l.enqueue(to, &e)
	l.postExplained(e.posting(Exported, -e.Record.Amount), e.Meaning())
	return e.Index
}

// enqueue makes an export pending, and gives it its index. It debits nobody.
func (l *Ledger) enqueue(to *peer, e *Export) {
	e.Destination, e.Made, e.Record.Made = to.Region, l.now, l.now
	if e.Record.Home.Region != 0 || e.Record.Purpose == certificate.Homecoming {
		e.Record.Purse = l.accounts.get(e.Record.Payer).AsPayer()
	}
	e.Index = l.extend(to, certificate.Exports, e.Record.AppendLeaf(make([]byte, 0, 32)))
	l.insert(recordTable, e.key(), e)
	l.addPending(e.Record.Payer, 1, e.Record.Amount)
	l.insert(pendingTable, e.pendingKey(), e.pending())
	if e.Record.Purpose == certificate.Homecoming {
		l.insert(goingHomeTable, e.goingHomeKey(), e.pending())
	}
	if to.PendingCount == 0 {
		to.OldestPending = e.Made
	}
	to.PendingCount++
	to.PendingValue += e.Record.Amount
	to.Exported.Add(e.Index, e.Record.Amount)
}

func (e *Export) posting(kind PostingKind, amount charter.Amount) Posting {
	return Posting{
		Account: e.Record.Payer, Kind: kind, Amount: amount, Order: e.Order, Index: e.Index, Memo: e.Record.Memo,
		Counterparty: charter.Address{Region: e.Destination, Account: e.Record.Payee},
	}
}

func (e *Export) key() []byte { return streamKey(e.Destination, certificate.Exports, e.Index) }

// cancel only asks. Even if the certificate seems never to have left, a copy
// may be on a boat, so nothing comes back without the destination's refusal.
func (l *Ledger) cancel(o *order.Signed, cancel order.Cancel) Refusal {
	cancel.Index = l.view.presentIndex(cancel.Destination, cancel.Index)
	e, found := l.view.tableExport(cancel.Destination, cancel.Index)
	to := l.peer(cancel.Destination)
	switch {
	case to != nil && cancel.Index < to.shelved[certificate.Exports]:
		return AlreadySettled // whoever made it
	case !found || !l.mayCancelFor(o, e.Record.Payer):
		return UnknownExport
	case e.Record.Purpose == certificate.Adjustment:
		return UnknownExport // It is the trustees'.
	case !e.State.Open():
		return AlreadySettled
	case e.State == Pending:
		pending := encoded(&e)
		e.State = Cancelling
		l.books.Replace(recordTable, e.key(), pending, encoded(&e))
		l.askRefusal(l.peer(e.Destination), &e)
	case l.accounts.get(o.Account).Frozen:
		return AccountFrozen // Or it could go on filling the disk by asking again.
	}
	return Accepted
}

func (l *Ledger) askRefusal(to *peer, e *Export) { l.tell(to, l.requestFor(to, e)) }

func (l *Ledger) requestFor(to *peer, e *Export) certificate.CancelRequest {
	return certificate.CancelRequest{Index: e.Index, Amount: e.Record.Amount, Root: l.exportsRoot(to, e.Index+1)}
}

// pending lists an export under its payer.
type pending struct {
	destination charter.RegionID
	index       uint64
	amount      charter.Amount
}

func (p *pending) code(c *coder) {
	number(c, &p.destination)
	number(c, &p.index)
	number(c, &p.amount)
}

func (e *Export) pending() *pending { return &pending{e.Destination, e.Index, e.Record.Amount} }

func (e *Export) pendingKey() []byte {
	return key(uint64(e.Record.Payer), uint64(e.Destination), e.Index)
}

// Export returns one of this region's exports. If a migration sent it again, it has another index than was asked for.
func (v View) Export(destination charter.RegionID, index uint64) (e Export, found bool) {
	if e, found = v.tableExport(destination, index); found {
		return e, true
	}
	if v.PredatesOpening(destination, index) {
		return v.carriedExport(destination, index)
	}
	return first(v.exports(destination, certificate.Interval{First: index, End: index + 1}))
}

// ExportsAmong is Export for a run of one generation's indexes. It reads each shelved block once.
func (v View) ExportsAmong(destination charter.RegionID, run certificate.Interval) iter.Seq[Export] {
	if !v.PredatesOpening(destination, run.First) {
		return v.exports(destination, run)
	}
	return func(yield func(Export) bool) {
		for index := run.First; index < run.End; index++ {
			if e, found := v.Export(destination, index); found && !yield(e) {
				return
			}
		}
	}
}

// Pending yields an account's pending exports, by destination and then index.
func (v View) Pending(account charter.AccountID) iter.Seq[Export] {
	return v.PendingFrom(account, 0, 0)
}

// PendingFrom is Pending, resumed at a destination and an index.
func (v View) PendingFrom(account charter.AccountID, destination charter.RegionID, index uint64) iter.Seq[Export] {
	return func(yield func(Export) bool) {
		from, to := key(uint64(account), uint64(destination), index), after(key(uint64(account)))
		for p := range rows[pending](v, pendingTable, from, to) {
			if e, _ := v.Export(p.destination, p.index); !yield(e) {
				return
			}
		}
	}
}

// PendingTo yields the pending exports to a region, oldest first.
func (v View) PendingTo(destination charter.RegionID) iter.Seq[Export] {
	return func(yield func(Export) bool) {
		between := func(first, end uint64) bool {
			for e := range v.exports(destination, certificate.Interval{First: first, End: end}) {
				if !yield(e) {
					return false
				}
			}
			return true
		}
		var next uint64
		for settled := range v.spans(settledTable, destination, certificate.Exports) {
			if next < settled.First && !between(next, settled.First) {
				return
			}
			next = settled.End
		}
		between(next, math.MaxUint64)
	}
}

// Uncancelled returns the first run of some exports in which none waits for the answer to a
// cancel. It is no longer than a slice, and if it is empty, it begins at their end.
func (v View) Uncancelled(destination charter.RegionID, among certificate.Interval) certificate.Interval {
	run := certificate.Interval{First: among.First, End: among.First}
	for e := range v.exports(destination, among) {
		switch {
		case e.State != Cancelling && run.Len() < certificate.MaxRecords:
			run.End = e.Index + 1
		case run.Empty():
			run = certificate.Interval{First: e.Index + 1, End: e.Index + 1}
		default:
			return run
		}
	}
	return run
}

func (v View) exports(destination charter.RegionID, in certificate.Interval) iter.Seq[Export] {
	return exportsIn(v.stream(destination, certificate.Exports).rows(in))
}

func exportsIn(rows iter.Seq[recordRow]) iter.Seq[Export] {
	return func(yield func(Export) bool) {
		for row := range rows {
			var e Export
			decode(recordTable, row.value, &e)
			if !yield(e) {
				return
			}
		}
	}
}
