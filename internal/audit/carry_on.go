package audit

import (
	"context"
	"io"
	"iter"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
)

// CutBooks can give their history from where earlier ones ended. A *[store.View] is such.
type CutBooks interface {
	Books
	Cut() store.Cut
	PassesThrough(store.Cut) bool
	HistoryAfter(cut store.Cut, postings map[charter.AccountID]uint64) iter.Seq[ledger.Event]
}

// Unusable is the error that says why an audit cannot carry on from a checkpoint. It says nothing against the books.
type Unusable string

func (why Unusable) Error() string { return string(why) }

const (
	errDamaged      Unusable = "it is damaged"
	errOtherKey     Unusable = "it is damaged, or was written under another key"
	errOtherVersion Unusable = "another version of Islandline wrote it"
	errOtherHistory Unusable = "these books are older than it, or of another history"
	errOtherPast    Unusable = "these books' rows no longer say of the past what they said then"
	// ErrOldStatement is for one that the last audit never saw, such as a thief's.
	ErrOldStatement Unusable = "a statement that the books must bear out is older than it"
)

// CarryOn is [Deep] from the last checkpoint, or from the beginning if that is nil. It reads none of the
// volumes that were closed by then. If it finds nothing wrong, it writes the next checkpoint.
//
// It ends in the same report as Deep, but that it may have judged a refusal which Deep no longer can.
func CarryOn(ctx context.Context, founding *charter.Charter, books CutBooks, last *io.SectionReader, next io.Writer, signed ...*certificate.Statement) (DeepReport, error) {
	d, from := newDeep(founding, books), &checkpointReader{file: last}
	d.next = newCheckpointWriter(next)
	if last != nil {
		if err := d.resume(ctx, books, from); err != nil {
			return DeepReport{}, err
		}
	}
	began, earlier := d.latest, d.report.Orders
	report, err := d.run(ctx, signed)
	report.CarriedOnFrom, report.CheckedEarlier = d.cut.Volumes, earlier
	switch {
	case err != nil:
		return report, err
	case from.err != nil:
		return DeepReport{}, from.err
	case last != nil && slices.ContainsFunc(d.unreached(), func(s *certificate.Statement) bool { return s.Made <= began }):
		return DeepReport{}, ErrOldStatement
	case len(report.Findings) == 0:
		d.cut = books.Cut()
		d.closeTrade()
		d.premises = d.hashPremises()
		d.finishExtracts()
		report.Unsaved = d.next.finish(d)
	}
	return report, nil
}

// resume takes up the last audit's state, if the books are those that it passed and what has come of them since.
func (d *deep) resume(ctx context.Context, books CutBooks, from *checkpointReader) error {
	if err := from.readState(d); err != nil {
		return err
	}
	inForce := slices.IndexFunc(d.charters, func(c *charter.Charter) bool { return c.Hash() == d.premises.charter })
	if d.report.Region != d.view.Region() || inForce < 0 || !books.PassesThrough(d.cut) {
		return errOtherHistory
	}
	d.inForce = d.charters[inForce]
	if d.hashPremises() != d.premises || !d.keepsItsRows() {
		return errOtherPast
	}

	lines := map[charter.AccountID]uint64{}
	for _, a := range d.accounts {
		lines[a.row.ID] = a.lines
	}
	rest := &resumed{Books: books, from: from, extracts: d.extracts, history: books.HistoryAfter(d.cut, lines)}
	rest.findRefunded(ctx, lines)
	d.books = rest
	d.ids.earlier = rest.earlierIDs
	d.extracts.slices = maps.Clone(d.extracts.slices)
	from.copyTo(d.next, d.extracts.end)

	d.noteLateDeliveries()
	for record := range from.records(d.extracts.sales) {
		d.holdIfRefiled(readSale(record))
	}
	return nil
}

// closeTrade notes where the streams to each peer stand, so that no later audit need read what has been shelved.
func (d *deep) closeTrade() {
	for _, peer := range d.view.Peers() {
		t := d.tradeWith(peer.Region)
		for len(d.capHistoryOf(peer.Region).starts) > 0 {
			d.startNextCap(peer.Region)
		}
		for kind := range t.unshelved {
			t.unshelved[kind] = d.view.FirstUnshelved(peer.Region, certificate.Kind(kind))
		}
		t.told = t.controlsMade[peer.Generation]
		t.open = certificate.Intervals{}
		for index, e := range d.exportsFrom(peer.Region, 0) {
			if e.State.Open() {
				once(&t.open, index)
			}
		}
	}
}

// noteLateDeliveries counts the exports that were open at the checkpoint, as Deep would have when they were made.
func (d *deep) noteLateDeliveries() {
	for peer, t := range d.trade {
		for index, e := range d.exportsFrom(peer, 0) {
			if t.open.Contains(index) {
				d.noteDelivery(ledger.ExportID{Destination: peer, Index: index}, e)
			}
		}
	}
}
