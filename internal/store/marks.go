package store

import (
	"encoding/binary"
	"iter"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// An account's marks are the index of its history, and form a tree that grows from below.
// As soon as there are eight of one size, they go on the tape as a blob, and one mark eight
// times as large leads to that. The account's row holds only the marks that are left over:
// as many of each size as that digit of its count of strides, in base eight.
//
// So the rows hardly grow with history, and any posting among a billion is eight reads and
// a stride away, in however many volumes they lie.
const (
	// stride is how many of an account's postings lie under a mark of the smallest size.
	stride = 64
	fanout = 8
)

// A mark leads to the last posting of a stride, or to a blob of smaller marks. Clocks step
// back, so its times are the extremes of all that lies under it, and not the ends.
type mark struct {
	last             place
	earliest, latest charter.Time
}

func (m mark) append(to []byte) []byte {
	to = binary.AppendUvarint(binary.AppendUvarint(to, uint64(m.last)), uint64(m.earliest))
	return binary.AppendUvarint(to, uint64(m.latest-m.earliest))
}

func readMark(r *wire.Reader) mark {
	m := mark{last: place(r.Uvarint()), earliest: charter.Time(r.Uvarint())}
	m.latest = m.earliest + charter.Time(r.Uvarint())
	sound(r, "a mark")
	return m
}

func appendMarks(to []byte, marks []mark) []byte {
	for _, m := range marks {
		to = m.append(to)
	}
	return to
}

func readMarks(raw []byte, into []mark) []mark {
	for r := wire.NewReader(raw); r.Len() > 0; {
		into = append(into, readMark(r))
	}
	return into
}

func marksKey(account charter.AccountID) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, 5), markSpace), uint32(account))
}

// keepMark adds the mark of an account's newest stride, which makes so many.
func (b *books) keepMark(account charter.AccountID, strides uint64, newest mark) {
	key, row := marksKey(account), b.spareRow[:0]
	if strides > 1 {
		row = b.row(key, row)
		b.discount(key, row)
	}
	row = newest.append(row)
	if strides%fanout == 0 {
		marks := readMarks(row, make([]mark, 0, 8*fanout))
		for ; strides%fanout == 0; strides /= fanout {
			kept := len(marks) - fanout
			if kept < 0 {
				corrupt("account %d has too few marks", account)
			}
			marks = append(marks[:kept], b.fold(marks[kept:]))
		}
		row = appendMarks(row[:0], marks)
	}
	b.insert(key, row)
	b.cache.keep(key, row)
	b.spareRow = row
}

func (b *books) fold(marks []mark) mark {
	b.scratch = appendMarks(b.scratch[:0], marks)
	folded := mark{b.writeBlob(b.scratch), marks[0].earliest, marks[0].latest}
	for _, m := range marks {
		folded.earliest = min(folded.earliest, m.earliest)
		folded.latest = max(folded.latest, m.latest)
	}
	return folded
}

// A branch is a mark, with the postings that lie under it: so many, up to one numbered end.
type branch struct {
	mark
	postings, end uint64
}

func (b branch) holds(seq uint64) bool { return b.end-b.postings < seq && seq <= b.end }

// branches gives their places to marks that cover so many postings, after the one numbered start.
func branches(raw []byte, start, postings, largest uint64) (found []branch) {
	end := start + postings
	for _, m := range readMarks(raw, nil) {
		for start+largest > end && largest >= stride {
			largest /= fanout
		}
		start += largest
		found = append(found, branch{m, largest, start})
	}
	if start != end || largest < stride {
		corrupt("%d marks do not cover %d postings", len(found), postings)
	}
	return found
}

// strides yields those of an account's full strides that are wanted, oldest or newest
// first. It looks under no larger mark that is not wanted too.
func (r *reader) strides(account charter.AccountID, newestFirst bool, wanted func(branch) bool) iter.Seq[branch] {
	return func(yield func(branch) bool) {
		var descend func([]branch) bool
		descend = func(level []branch) bool {
			if newestFirst {
				slices.Reverse(level)
			}
			for _, b := range level {
				switch {
				case !wanted(b):
				case b.postings == stride && !yield(b):
					return false
				case b.postings > stride && !descend(branches(r.blobAt(b.last), b.end-b.postings, b.postings, b.postings/fanout)):
					return false
				}
			}
			return true
		}
		const largest = stride << (3 * 16) // A power of the fanout that no history reaches.
		descend(branches(r.rows.get(marksKey(account), nil), 0, r.chainOf(account).count/stride*stride, largest))
	}
}
