package audit

import (
	"context"
	"iter"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/wire"
	"kestrelsound.coop/islandline/order"
)

// extracts say where a checkpoint has the facts that later history may ask about, however old they are:
// an id may be used again, and a payment refunded or corrected. They are too many to hold in memory.
type extracts struct {
	ids      list // the fingerprint of each order's
	received list // each payment that an account has received
	slices   map[uint64]span
	end      int64 // of all those
	// sales are as the books had filed them, once the audit had counted them all. A later payment overwrites its sale's row.
	sales list
}

// blockBytes is how much of a list is written or read at once.
const blockBytes = 256 << 10

// A list is a run of records in a checkpoint.
type list struct {
	blocks []span
	open   []byte `saved:"no"`
}

// flush writes the open block, if it has so many bytes.
func (l *list) flush(to *checkpointWriter, least int) {
	if len(l.open) >= least {
		l.blocks = append(l.blocks, to.add(l.open))
		l.open = l.open[:0]
	}
}

// records yields a reader at each record of a list. The caller must read all of that record.
func (r *checkpointReader) records(l list) iter.Seq[*wire.Reader] {
	return func(yield func(*wire.Reader) bool) {
		for _, block := range l.blocks {
			for rest := wire.NewReader(r.read(block)); rest.Len() > 0 && rest.Err() == nil; {
				if !yield(rest) {
					return
				}
			}
		}
	}
}

func (d *deep) extractEvent(event *ledger.Event) {
	switch p, ids, received := &event.Posting, &d.extracts.ids, &d.extracts.received; {
	case d.next == nil:
	case event.Order != nil:
		fingerprint := d.ids.fingerprint(nameOf(event.Order))
		ids.open = append(ids.open, fingerprint[:]...)
		ids.flush(d.next, blockBytes)
	case p.Kind == ledger.Received || p.Kind == ledger.Imported:
		received.open = wire.AppendUvarints(received.open,
			uint64(p.Account), p.Seq, uint64(p.Kind), uint64(p.Amount), uint64(p.Counterparty.Region), uint64(p.Counterparty.Account), p.Index)
		received.flush(d.next, blockBytes)
	}
}

func readReceived(r *wire.Reader) ledger.Posting {
	return ledger.Posting{
		Account: charter.AccountID(r.Uvarint()), Seq: r.Uvarint(), Kind: ledger.PostingKind(r.Uvarint()),
		Amount: charter.Amount(r.Uvarint()), Counterparty: readAddress(r), Index: r.Uvarint(),
	}
}

func readAddress(r *wire.Reader) charter.Address {
	return charter.Address{Region: charter.RegionID(r.Uvarint()), Account: charter.AccountID(r.Uvarint())}
}

// extractSlice keeps exports whole. One may wait under a cap, and the mark of any takes its neighbours to work out.
// A control record has all its effect when it comes.
func (d *deep) extractSlice(s *certificate.Slice, number uint64) {
	if d.next != nil && s.Stream().Kind == certificate.Exports {
		d.extracts.slices[number] = d.next.add(s.Bytes())
	}
}

func (d *deep) finishExtracts() {
	d.extracts.ids.flush(d.next, 1)
	d.extracts.received.flush(d.next, 1)
	d.extracts.end = d.next.written
	var sales list
	for s, p := range d.view.FiledSales() {
		sales.open = wire.AppendUvarints(sales.open, uint64(s.Home.Region), uint64(s.Home.Account), uint64(s.Payee), uint64(s.Amount), s.Name,
			uint64(p.Payee), uint64(p.Source), p.Number, p.Mark)
		sales.flush(d.next, blockBytes)
	}
	sales.flush(d.next, 1)
	d.extracts.sales = sales
}

func readSale(r *wire.Reader) (sale, payment) {
	return sale{readAddress(r), charter.AccountID(r.Uvarint()), charter.Amount(r.Uvarint()), r.Uvarint()},
		payment{charter.AccountID(r.Uvarint()), charter.RegionID(r.Uvarint()), r.Uvarint(), r.Uvarint()}
}

// resumed are books whose history begins at a checkpoint, which answers for what came before.
type resumed struct {
	Books
	from     *checkpointReader
	extracts extracts
	history  iter.Seq[ledger.Event]
	refunded map[ledger.Line]ledger.Posting // the earlier lines that a refund in that history names
}

// findRefunded takes how many lines each account had at the checkpoint.
func (b *resumed) findRefunded(ctx context.Context, lines map[charter.AccountID]uint64) {
	b.refunded = map[ledger.Line]ledger.Posting{}
	for event := range until(ctx, b.history) {
		if event.Order == nil {
			continue
		}
		if refund, is := event.Order.Body.(order.Refund); is && refund.Posting <= lines[event.Order.Account] {
			b.refunded[ledger.Line{Account: event.Order.Account, Seq: refund.Posting}] = ledger.Posting{}
		}
	}
	for record := range b.from.records(b.extracts.received) {
		p := readReceived(record)
		line := ledger.Line{Account: p.Account, Seq: p.Seq}
		if _, named := b.refunded[line]; named {
			b.refunded[line] = p
		}
	}
}

func (b *resumed) History() iter.Seq[ledger.Event] { return b.history }

func (b *resumed) Posting(account charter.AccountID, seq uint64) (ledger.Posting, bool) {
	if p, earlier := b.refunded[ledger.Line{Account: account, Seq: seq}]; earlier {
		return p, seq > 0
	}
	return b.Books.Posting(account, seq)
}

func (b *resumed) Archived(number uint64) []byte {
	if part, kept := b.extracts.slices[number]; kept {
		return b.from.read(part)
	}
	return b.Books.Archived(number)
}

func (b *resumed) earlierIDs(yield func(fingerprint) bool) {
	for record := range b.from.records(b.extracts.ids) {
		var f fingerprint
		if record.Fill(f[:]); !yield(f) {
			return
		}
	}
}
