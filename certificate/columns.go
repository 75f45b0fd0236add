package certificate

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// A slice carries exports as
//
//	start payers payees amounts times { gap details }
//
// The four columns are packed. Start is the second in which the first export
// was made, and each time is a zig-zag difference from the one before. Then
// come the details of each export that has any, after the number of plain
// payments since the last.
type columns [columnCount][]uint64

var columnWidths = [columnCount]int{payerColumn: 32, payeeColumn: 32, amountColumn: 63, madeColumn: 63}

// An exportWriter splits leaves into columns.
type exportWriter struct {
	columns     columns
	start, made uint64
	details     []byte
	gap         uint64
}

func (w *exportWriter) add(leaf []byte) error {
	r := wire.NewReader(leaf)
	payer, payee, amount, made := r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uvarint()
	if len(w.columns[madeColumn]) == 0 {
		w.start, w.made = made, made
	}
	step := int64(made - w.made)
	for i, number := range [columnCount]uint64{payer, payee, amount, uint64(step<<1 ^ step>>63)} {
		w.columns[i] = append(w.columns[i], number)
	}
	w.made = made
	if r.Len() == 0 {
		w.gap++
	} else {
		w.details, w.gap = append(appendNumbers(w.details, w.gap), r.Rest()...), 0
	}
	return r.Err()
}

func (w *exportWriter) append(b []byte) []byte {
	b = appendNumbers(b, w.start)
	for _, column := range w.columns {
		b = appendColumn(b, column)
	}
	return append(b, w.details...)
}

// readExports reads the rest of r, and hashes each export's leaf. This is the
// inner loop of a backlog, so it allocates nothing for a payment.
func (s *Slice) readExports(r *wire.Reader, records Interval, saltAt func(uint64) Salt) (leafBytes int) {
	count := int(records.Len())
	start := readAtMost(r, maxSeconds, "a time")
	rest, ok := r.Rest(), false
	for i := range s.columns {
		s.columns[i] = slices.Grow(s.columns[i][:0], count)[:count]
		if rest, ok = readColumn(rest, s.columns[i], columnWidths[i]); !ok {
			r.Fail("a column is badly packed")
			return 0
		}
	}
	if !s.joinColumns(start) {
		r.Fail("an amount or a time is out of range")
		return 0
	}
	if err := readAllDetails(rest, s.exports); err != nil {
		r.Fail("an export's details: %v", err)
		return 0
	}
	leaf := s.leaf
	for i := range s.exports {
		leaf = s.exports[i].AppendLeaf(appendLeafHead(leaf[:0], saltAt(records.First+uint64(i))))
		s.hashes.add(leaf)
		leafBytes += len(leaf) - leafHeadBytes
	}
	s.leaf = leaf
	return leafBytes
}

func (s *Slice) joinColumns(made uint64) bool {
	steps := s.columns[madeColumn]
	s.exports = slices.Grow(s.exports, len(steps))[:len(steps)]
	clear(s.exports)
	for i, step := range steps {
		made += step>>1 ^ -(step & 1)
		e := &s.exports[i]
		e.Payer, e.Payee = charter.AccountID(s.columns[payerColumn][i]), charter.AccountID(s.columns[payeeColumn][i])
		e.Amount, e.Made = charter.Amount(s.columns[amountColumn][i]), charter.Time(1000*made)
		if e.Amount == 0 || made > maxSeconds {
			return false
		}
	}
	return steps[0] == 0
}

func readAllDetails(details []byte, exports []Export) error {
	r, text := wire.NewReader(details), string(details)
	for r.Len() > 0 {
		gap := r.Uvarint()
		if gap >= uint64(len(exports)) {
			r.Fail("they belong to no export")
			break
		}
		exports[gap].readDetails(r, text)
		exports = exports[gap+1:]
	}
	return r.Close()
}
