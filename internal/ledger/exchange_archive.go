package ledger

import (
	"iter"
	"slices"
	"sort"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// The archive keeps every slice that brought something new, as it came. That
// gives fork checks their roots, forks their evidence, payers their refusals
// and the deep audit its proof. The slice last opened stays open.
type archive struct {
	View
	read    func(number uint64) []byte
	mayOpen func(number uint64) bool

	slice  certificate.Slice
	number uint64
}

// archive returns the whole archive, since a view may read any volume.
func (v View) archive() *archive {
	return &archive{View: v, read: v.Archived, mayOpen: func(uint64) bool { return true }}
}

func (a *archive) open(number uint64) *certificate.Slice {
	if a.number != number || a.slice.Records().Empty() {
		if err := certificate.Reopen(a.read(number), &a.slice); err != nil {
			broken("slice %d of the archive: %v", number, err)
		}
		a.number = number
	}
	return &a.slice
}

func (l *Ledger) addToArchive(raw []byte) (number uint64) {
	number = l.summary.Archived
	l.books.Archive(number, raw)
	l.summary.Archived++
	return number
}

// A piece is a run of a stream that an archived slice was the first to bring.
// Pieces never overlap.
type piece struct {
	certificate.Interval
	archived uint64
	bytes    uint64       // of that slice
	arrived  charter.Time // zero at level 1
}

func (p *piece) code(c *coder) {
	number(c, &p.First, &p.End, &p.archived, &p.bytes)
	if p.arrived != 0 || c.in != nil && c.in.Len() > 0 {
		number(c, &p.arrived)
	}
}

// keep archives a slice, with the roots that later ones must agree with.
func (l *Ledger) keep(from *peer, s *certificate.Slice, fresh []certificate.Interval) (archived uint64) {
	archived = l.addToArchive(s.Bytes())
	stream := s.Stream()
	claimAt := func(size uint64) {
		root, _ := s.RootAt(size)
		l.putClaim(stream, claim{certificate.Head{Size: size, Root: root}, archived})
	}
	for _, run := range fresh {
		l.insert(pieceTable, streamKey(from.Region, stream.Kind, run.End), &piece{run, archived, uint64(len(s.Bytes())), l.now})
		claimAt(run.First)
		claimAt(run.End)
	}
	if s.Checkpoint().Epoch >= from.epoch { // A thief can put true records under a false checkpoint.
		claimAt(s.Checkpoint().Size)
	}
	l.keepIfLongest(from, s.Checkpoint().Checkpoint, archived)
	from.LastHeard = l.now
	l.changed(from)
	return archived
}

// piecesFrom yields the pieces that hold an index or lie above it.
func (v View) piecesFrom(source charter.RegionID, kind certificate.Kind, index uint64) iter.Seq[piece] {
	return rows[piece](v, pieceTable, streamKey(source, kind, index+1), after(streamKey(source, kind)))
}

func (v View) pieceWith(source charter.RegionID, kind certificate.Kind, index uint64) (piece, bool) {
	next, found := first(v.piecesFrom(source, kind, index))
	return next, found && next.Contains(index)
}

// A pieceFinder remembers the pieces of one source's exports that it has lately found. A piece never changes.
type pieceFinder struct {
	source charter.RegionID
	found  []piece // ascending
}

// rememberedPieces hold four million exports if they are full, and take 40 KiB.
const rememberedPieces = 1024

func (f *pieceFinder) with(v View, source charter.RegionID, index uint64) (piece, bool) {
	if f.source != source || len(f.found) == rememberedPieces {
		f.source, f.found = source, f.found[:0]
	}
	at := sort.Search(len(f.found), func(i int) bool { return f.found[i].End > index })
	if at < len(f.found) && f.found[at].Contains(index) {
		return f.found[at], true
	}
	held, arrived := v.pieceWith(source, certificate.Exports, index)
	if arrived {
		f.found = slices.Insert(f.found, at, held)
	}
	return held, arrived
}

// Arrival returns the run of a stream that came together with one record, and the
// number of its slice in the archive. The run is empty if the record has not come.
func (v View) Arrival(stream certificate.Stream, index uint64) (run certificate.Interval, archived uint64) {
	if held, found := v.pieceWith(stream.Source, stream.Kind, index); found {
		return held.Interval, held.archived
	}
	return certificate.Interval{}, 0
}

// notHeld returns the runs of a slice that no piece holds.
func (v View) notHeld(s *certificate.Slice) (runs []certificate.Interval) {
	left := s.Records()
	for held := range v.piecesFrom(s.Stream().Source, s.Stream().Kind, left.First) {
		if held.First >= left.End {
			break
		}
		if left.First < held.First {
			runs = append(runs, certificate.Interval{First: left.First, End: held.First})
		}
		left.First = held.End
	}
	if !left.Empty() {
		runs = append(runs, left)
	}
	return runs
}
