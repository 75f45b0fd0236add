package certificate

import (
	"encoding/binary"
	"slices"

	"kestrelsound.coop/islandline/internal/wire"
)

// A slice carries exports as
//
//	start payers payees amounts times [id_hashes] { gap details }
//
// The columns are packed. Start is the second in which the first export
// was made, and each time is a zig-zag difference from the one before. Then
// come the details of each export that has any, after the number of plain
// payments since the last.
type columns [columnCount][]uint64

var columnWidths = [columnCount]int{payerColumn: 32, payeeColumn: 32, amountColumn: 63, madeColumn: 63, idHashColumn: 32}

// version returns that of a slice with these exports, any of which may say that a key is confined.
func (c *columns) version(confines bool) byte {
	if confines {
		return reportsVersion
	}
	if slices.ContainsFunc(c[idHashColumn], func(hash uint64) bool { return hash != 0 }) {
		return idHashesVersion
	}
	return version
}

// columnsIn counts those of a slice of some version.
func columnsIn(format byte) int {
	if format == idHashesVersion || format == reportsVersion {
		return columnCount
	}
	return idHashColumn
}

// An exportWriter splits leaves into columns.
type exportWriter struct {
	columns     columns
	start, made uint64
	details     []byte
	gap         uint64
	confines    bool
}

func (w *exportWriter) version() byte { return w.columns.version(w.confines) }

func (w *exportWriter) add(leaf []byte) error {
	r := wire.NewReader(leaf)
	payer, payee, amount, made := r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uvarint()
	if len(w.columns[madeColumn]) == 0 {
		w.start, w.made = made, made
	}
	step := int64(made - w.made)
	for i, number := range [columnCount]uint64{payer, payee, amount, uint64(step<<1 ^ step>>63), uint64(readIDHash(r, leaf))} {
		w.columns[i] = append(w.columns[i], number)
	}
	w.made = made
	if r.Len() == 0 {
		w.gap++
	} else {
		details := r.Rest()
		purpose, _ := binary.Uvarint(details)
		w.confines = w.confines || purpose&confinedFollow != 0
		w.details, w.gap = append(appendNumbers(w.details, w.gap), details...), 0
	}
	return r.Err()
}

func (w *exportWriter) append(b []byte) []byte {
	b = appendNumbers(b, w.start)
	for _, column := range w.columns[:columnsIn(w.version())] {
		b = appendColumn(b, column)
	}
	return append(b, w.details...)
}
