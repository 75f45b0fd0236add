package audit

import (
	"context"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// archive holds one verified slice open, since lines come in the order of the slices.
type archive struct {
	verifier certificate.Verifier
	slice    certificate.Slice
	number   uint64
}

// openSlice returns a slice that another region signed for this one, or nil.
// It is valid until the next is opened.
func (d *deep) openSlice(number uint64) *certificate.Slice {
	a := &d.archive
	if number >= d.totals.Archived {
		return nil
	}
	if a.number != number || a.slice.Records().Empty() {
		a.number = number
		_ = a.verifier.Slice(d.newest(), d.books.Archived(number), &a.slice) // A bad one is left empty.
	}
	if a.slice.Records().Empty() || a.slice.Stream().Destination != d.report.Region {
		return nil
	}
	return &a.slice
}

// sliceWith returns the verified slice that brought a record, or nil. The ledger says
// where to look, which takes no trust: whatever is there must prove itself.
func (d *deep) sliceWith(source charter.RegionID, kind certificate.Kind, index uint64) *certificate.Slice {
	stream := certificate.Stream{Source: source, Destination: d.report.Region, Kind: kind}
	last := &d.tradeWith(source).arrivals[kind]
	if !last.run.Contains(index) {
		last.run, last.archived = d.view.Arrival(stream, index)
	}
	s := d.openSlice(last.archived)
	if s == nil || s.Stream() != stream || !s.Records().Contains(index) {
		return nil
	}
	return s
}

// An arrival is a run of records, and the slice that was the first to bring it.
type arrival struct {
	run      certificate.Interval
	archived uint64
}

// controlAt returns a control record from another region, or nil. It had been taken
// in by the time of the line that it caused, and so had every earlier slice.
func (d *deep) controlAt(source charter.RegionID, index uint64) certificate.Control {
	s := d.sliceWith(source, certificate.Controls, index)
	if s == nil {
		return nil
	}
	d.hearBefore(d.archive.number)
	return s.Controls()[index-s.Records().First]
}

// readArchive verifies every slice again, and gathers what they say of purses.
func (d *deep) readArchive(ctx context.Context) {
	for number := uint64(0); number < d.totals.Archived && ctx.Err() == nil; number++ {
		d.report.Slices++
		s := d.openSlice(number)
		if s == nil {
			d.find(ForgedCargo, "slice %d of the archive is not another region's word to this one", number)
			continue
		}
		if d.retired(s) {
			d.find(ForgedCargo, "slice %d of the archive is signed with keys that were retired before its generation", number)
		}
		d.notePurses(s, number)
	}
}

func (d *deep) retired(s *certificate.Slice) bool {
	generation := generationOf(s.Records().First)
	for _, c := range d.charters {
		own := c.Region(d.report.Region)
		source := c.Named().Region(s.Stream().Source)
		if generation > 0 && own != nil && source != nil && own.Generation+source.Generation == generation {
			return s.Checkpoint().Epoch < source.Epoch
		}
	}
	return false
}

func generationOf(index uint64) uint32 { return uint32(index >> certificate.GenerationLevel) }

func isLoad(purpose certificate.Purpose) bool {
	return purpose == certificate.Purse || purpose == certificate.Grant
}
