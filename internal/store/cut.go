package store

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store/volume"
	"kestrelsound.coop/islandline/internal/wire"
)

// A Cut is where some books' history ended. Later books can be held to it without the volumes that were closed by then.
type Cut struct {
	Volumes, Place uint64
	// Hash covers the last of those volumes' labels, and so all their pages. It also covers
	// what the open volume held, and the rows that lead to slices and shelved records.
	Hash volume.Hash
}

// Cut returns the end of the view's history.
func (v *View) Cut() Cut { return v.cutAt(volume.Last(v.Volumes()), v.books.head.history.end()) }

func (v *View) cutAt(closed volume.Label, end place) Cut {
	hash := sha256.New()
	hash.Write(closed.Append(nil))
	for _, page := range v.books.pagesBetween(closed.End, end.page()) {
		hash.Write(page)
	}
	if end.offset() > 0 {
		hash.Write(v.books.bytesAt(end - place(end.offset()))[:end.offset()])
	}
	for key, row := range scan(v.books.rows, []byte{archiveSpace}, []byte{archiveSpace + 1}) {
		if placeOfSlice(row) < end {
			hash.Write(wire.AppendBytes(wire.AppendBytes(nil, key), row))
		}
	}
	for key, row := range scan(v.books.rows, []byte{shelvedSpace}, []byte{shelvedSpace + 1}) {
		if at, _ := binary.Uvarint(row); place(at) < end {
			hash.Write(wire.AppendBytes(wire.AppendBytes(nil, key), row))
		}
	}
	return Cut{closed.Number, uint64(end), volume.Hash(hash.Sum(nil))}
}

// PassesThrough reports whether the view's history begins with all that came before a cut.
func (v *View) PassesThrough(cut Cut) bool {
	return cut.Volumes <= uint64(len(v.Volumes())) && place(cut.Place) <= v.books.head.history.end() &&
		v.cutAt(volume.Last(v.Volumes()[:cut.Volumes]), place(cut.Place)) == cut
}

// HistoryAfter is History from a cut that it passes through, given how many postings each account had by then.
func (v *View) HistoryAfter(cut Cut, postings map[charter.AccountID]uint64) iter.Seq[ledger.Event] {
	return func(yield func(ledger.Event) bool) {
		counts := postingCounts{high: map[charter.AccountID]uint64{}}
		for record := range v.books.play(place(cut.Place).page()) {
			var event ledger.Event
			switch account := record.link.Account; {
			case record.at < place(cut.Place):
				continue
			case record.isReceipt:
				event.Receipt, event.Order = v.books.restore(&record.stored)
			default:
				event.Posting = v.books.complete(&record.link, postings[account]+counts.add(account))
			}
			if !yield(event) {
				return
			}
		}
	}
}
