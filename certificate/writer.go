package certificate

import (
	"fmt"

	"kestrelsound.coop/islandline/internal/wire"
)

// A sliceWriter takes consecutive leaves until its slice is full.
type sliceWriter struct {
	under     SignedCheckpoint
	want      Interval
	records   Interval
	leafBytes int
	full      bool
	failure   error

	exports  exportWriter
	controls []byte
	version  byte // the lowest that can carry those
}

func newSliceWriter(under SignedCheckpoint, want Interval) *sliceWriter {
	w := &sliceWriter{under: under, want: want, records: Interval{want.First, want.First}}
	if under.Stream.Kind == Exports {
		for i := range w.exports.columns {
			w.exports.columns[i] = make([]uint64, 0, want.Len())
		}
	}
	return w
}

// add reports whether it took the leaf.
func (w *sliceWriter) add(leaf []byte) bool {
	if w.leafBytes += len(leaf); w.leafBytes > maxLeafBytes {
		w.full = true
		return false
	}
	if w.under.Stream.Kind == Exports {
		w.failure = w.exports.add(leaf)
	} else {
		w.controls = wire.AppendBytes(w.controls, leaf)
		w.version = max(w.version, versionOfControl(leaf))
	}
	w.records.End++
	return w.failure == nil
}

// err says whether the leaves were sound, and as many as were wanted or fitted.
func (w *sliceWriter) err() error {
	if w.failure != nil {
		return fmt.Errorf("certificate: stored record %d: %w", w.records.End-1, w.failure)
	}
	if w.records.Empty() || w.records != w.want && !w.full {
		return fmt.Errorf("certificate: storage gave the records %v, not %v", w.records, w.want)
	}
	return nil
}

// finish returns the slice, with a proof made of the hashes that it asks for.
func (w *sliceWriter) finish(salt saltField, hashOf func(Subtree) Hash) []byte {
	b := w.under.append([]byte{sliceTag, max(w.version, w.exports.version())})
	b = appendNumbers(b, w.records.First, w.records.Len())
	b = append(b, salt[:]...)
	for subtree := range proofSubtrees(w.records, w.under.Size) {
		hash := hashOf(subtree)
		b = append(b, hash[:]...)
	}
	if w.under.Stream.Kind == Exports {
		return w.exports.append(b)
	}
	return append(b, w.controls...)
}
