package ledger

import (
	"bufio"
	"bytes"
	"cmp"
	"iter"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/migrate/opening"
	tillsale "kestrelsound.coop/islandline/internal/sale"
	"kestrelsound.coop/islandline/order"
)

// openingTable is empty unless the region was migrated. Its keys are:
//
//	peer          the first index of the streams with it that came after the opening
//	peer, index   the index under which that export was sent again
//	0, event      the record of an order that this release cannot read
const openingTable Table = 120

// The opening's document and the old exports are shelved, under keys that begin with no region.
const openingPartBytes = 256 << 10

func openingPartKey(part int) []byte { return key(0, 0, uint64(part)) }

func carriedKey(destination charter.RegionID, index uint64) []byte {
	return key(0, uint64(destination), blockOf(index))
}

// Carry adds the next record of the history file, as it stands.
func (o *Opener) Carry(l *Ledger, record opening.Record) {
	switch r := record.(type) {
	case *opening.Line:
		l.now = r.Time
		l.post(Posting{Account: r.Account, Kind: PostingKind(r.Kind), Amount: r.Amount, Counterparty: r.Counterparty, Order: r.Order, Index: r.Index, Memo: r.Memo})
		l.summary.Holdings += r.Amount
		if l.posting.Balance != r.Balance || l.books.Posted(r.Account) != r.Seq {
			broken("line %d of account %d does not follow from those before it", r.Seq, r.Account)
		}
		l.carrySales(l.posting, r.Seq)
		o.events++
	case *opening.Order:
		l.carryOrder(r, o.events)
		o.events++
	case *opening.Export:
		if closed, found := o.closed[ExportID{r.Destination, r.Index}]; found {
			r = &closed
		}
		o.block.add(l, r)
	}
}

// carrySales has a sale that was paid twice stand by its first payment.
func (l *Ledger) carrySales(line Posting, seq uint64) {
	line.Seq = seq
	homeOf := func(payer charter.AccountID) charter.Address { return l.accounts.get(payer).Home }
	for _, paid := range CarriedSales(l.summary.Region, &line, homeOf) {
		if row := (sale{paid.Home, paid.Payee, paid.Amount, paid.Name}).key(); l.view.Get(saleTable, row) == nil {
			l.putKey(saleTable, row, (&markedPosting{Posting: line}).paymentKey())
		}
	}
}

// CarriedSales returns the sales that a line of an earlier release has paid. It goes by the memo, as a till
// does, since an import has no order's id. homeOf gives that of a purse, and zero for a member's account.
func CarriedSales(here charter.RegionID, line *Posting, homeOf func(charter.AccountID) charter.Address) (paid []Sale) {
	if line.Kind != Received && line.Kind != Imported {
		return nil
	}
	for _, name := range tillsale.Names(charter.Address{Region: here, Account: line.Account}, line.Amount, line.Memo) {
		home := line.Counterparty
		if line.Kind == Received {
			home = cmp.Or(homeOf(home.Account), home)
		}
		paid = append(paid, Sale{home, line.Account, line.Amount, name})
	}
	return paid
}

// carryOrder keeps an order's id used, so that a retry gets the old receipt. Nobody can retry one that no longer parses.
func (l *Ledger) carryOrder(r *opening.Order, event uint64) {
	signed, err := order.Parse([]byte(r.Signed))
	if err != nil || string(signed.Bytes()) != r.Signed {
		l.books.Put(openingTable, key(0, event), opening.Append(nil, r))
		return
	}
	receipt := Receipt{Time: r.Time, Refusal: Refusal(r.Refusal), Balance: r.Balance, Number: r.Number}
	if signed.Account == charter.Treasury {
		l.recordOfficial(signed, receipt)
	}
	l.books.PutReceipt(signed, receipt)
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

// A carriedBlock gathers the old exports that are shelved together.
type carriedBlock struct{ key, records []byte }

func (b *carriedBlock) add(l *Ledger, e *opening.Export) {
	if under := carriedKey(e.Destination, e.Index); !bytes.Equal(under, b.key) {
		b.shelve(l)
		b.key = under
	}
	b.records = opening.Append(b.records, e)
}

func (b *carriedBlock) shelve(l *Ledger) {
	if len(b.records) > 0 {
		l.books.Shelve(b.key, b.records)
	}
	b.records = b.records[:0]
}

func exportOf(old opening.Export) Export {
	e := Export{
		Destination: old.Destination, Index: old.Index, Order: old.Order, Refunds: old.Refunds, Made: old.Made, Settled: old.Settled, Reason: old.Verdict,
		Record: certificate.Export{
			Payer: old.Payer, Payee: old.Payee, Amount: old.Amount, Made: old.Made, DeliverBy: old.DeliverBy, Purpose: old.Purpose, Ref: old.Ref, Memo: old.Memo,
			Sale: old.Sale,
		},
	}
	if old.Verdict.Refused() {
		e.State = Refunded
	} else if old.Settled != 0 {
		e.State = Delivered
	}
	return e
}

// PredatesOpening reports whether an index of a stream with a peer is of an earlier release. No archive holds those.
func (v View) PredatesOpening(peer charter.RegionID, index uint64) bool {
	first, _ := v.count(openingTable, key(uint64(peer)))
	return index < first
}

// presentIndex returns the index under which an export travels, which is its own unless a migration sent it again.
func (v View) presentIndex(destination charter.RegionID, index uint64) uint64 {
	if !v.PredatesOpening(destination, index) {
		return index
	}
	if resent, found := v.count(openingTable, key(uint64(destination), index)); found {
		return resent
	}
	return index
}

// carriedExport returns one that was made under an earlier release.
func (v View) carriedExport(destination charter.RegionID, index uint64) (Export, bool) {
	if resent := v.presentIndex(destination, index); resent != index {
		return v.Export(destination, resent)
	}
	block := bufio.NewReader(bytes.NewReader(v.Shelved(carriedKey(destination, index))))
	for {
		record, _ := opening.Read(block)
		if old, more := record.(*opening.Export); !more {
			return Export{}, false
		} else if old.Index == index {
			return exportOf(*old), true
		}
	}
}

// Opening returns the document from which the books began, or nil.
func (v View) Opening() (document []byte) {
	for i := 0; ; i++ {
		part := v.Shelved(openingPartKey(i))
		if part == nil {
			return document
		}
		document = append(document, part...)
	}
}

// UnreadableOrders yields the records of the old orders that the history leaves out, each after how many events it came.
func (v View) UnreadableOrders() iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for row, record := range v.Scan(openingTable, key(0), after(key(0))) {
			if !yield(keyParts(openingTable, row, 2)[1], bytes.Clone(record)) {
				return
			}
		}
	}
}
