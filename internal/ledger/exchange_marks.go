package ledger

import (
	"encoding/binary"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// Members cancel waiting exports in any order, so neighbouring requests may each name another slice. From
// [charter.GateSlicesOpenedOnce], the first request to open a slice keeps all that any other could want of it:
// each export's mark, and which exports are grants. These stay until a release opens the slice.

// marksTable has the [keptMarks] of an archived slice, by its number and index/marksPerRow.
const marksTable Table = 110

// marksPerRow makes a row of about 500 bytes. A request reads one row, and a full slice has 64 or 65.
const marksPerRow = 64

type keptMarks struct {
	first  uint64
	marks  []byte // eight bytes for each export, from the first on
	grants []markedGrant
}

type markedGrant struct {
	index uint64
	waitingGrant
}

func (k *keptMarks) code(c *coder) {
	number(c, &k.first)
	c.bytes(&k.marks)
	list(c, &k.grants, func(grant *markedGrant) {
		number(c, &grant.index, &grant.request)
		number(c, &grant.payer)
	})
}

func marksKey(archived, index uint64) []byte { return key(archived, index/marksPerRow) }

// hasMarks reports whether they are kept for a slice, given any of its exports.
func (v View) hasMarks(archived, index uint64) bool {
	return v.Get(marksTable, marksKey(archived, index)) != nil
}

func (l *Ledger) keepMarks(archived uint64) {
	s := l.exchange.archive.open(archived)
	var row keptMarks
	for index, export := range s.ExportsIn(s.Records()) {
		if len(row.marks) == 0 {
			row.first = index
		}
		row.marks = binary.BigEndian.AppendUint64(row.marks, s.MarkOf(index))
		if export.Purpose == certificate.Grant {
			row.grants = append(row.grants, markedGrant{index, waitingGrant{export.Payer, export.Ref}})
		}
		if next := index + 1; next%marksPerRow == 0 || next == s.Records().End {
			l.put(marksTable, marksKey(archived, index), &row)
			row = keptMarks{marks: row.marks[:0]}
		}
	}
}

func (l *Ledger) dropMarks(archived uint64) {
	for _, row := range slices.Collect(under[keptMarks](l.view, marksTable, key(archived))) {
		l.books.Delete(marksTable, marksKey(archived, row.first))
	}
}

// matchWaiting reports whether a head is that of the waiting export which ends it, and names the top-up that this answers, if any.
func (l *Ledger) matchWaiting(from *peer, head certificate.Head) (grant *waitingGrant, matches bool) {
	index := head.Size - 1
	if l.Level() < charter.GateSlicesOpenedOnce {
		if l.exchange.archive.disputes(from.Region, certificate.Exports, head) != nil {
			return nil, false
		}
		if export := l.archivedExport(from, index); export.Purpose == certificate.Grant {
			grant = &waitingGrant{export.Payer, export.Ref}
		}
		return grant, true
	}
	held, _ := l.exchange.pieces.with(l.view, from.Region, index)
	var row keptMarks
	if !l.view.get(marksTable, marksKey(held.archived, index), &row) {
		l.keepMarks(held.archived)
		l.view.get(marksTable, marksKey(held.archived, index), &row)
	}
	if at := slices.IndexFunc(row.grants, func(grant markedGrant) bool { return grant.index == index }); at >= 0 {
		grant = &row.grants[at].waitingGrant
	}
	return grant, binary.BigEndian.Uint64(row.marks[8*(index-row.first):]) == certificate.Mark(head.Root)
}
