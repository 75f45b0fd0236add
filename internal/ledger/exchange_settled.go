package ledger

import (
	"iter"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// Once a destination has certified receiving a record, and has decided it if it is an
// export, no rule needs that record again. Release then shelves it: its row moves out of
// the tables and into history, with the rest of its block. The hashes above the blocks
// stay, so later records can be proved without it. Only views read what is shelved.
const (
	// blockRecords lie under one kept hash.
	blockRecords = 1 << certificate.KeptLevel
	// shelvingStep is about as much work as one outcome.
	shelvingStep = certificate.MaxJudged
)

func blockOf(index uint64) (first uint64) { return index / blockRecords * blockRecords }

// finished returns the end of the whole blocks, from a stream's start, that are done with.
func (p *peer) finished(kind certificate.Kind) uint64 {
	end := p.acked[kind].Prefix()
	if kind == certificate.Exports {
		end = min(end, p.settled.Prefix())
	}
	return blockOf(end)
}

func (p *peer) mayShelve() bool {
	return slices.ContainsFunc(kinds[:], func(kind certificate.Kind) bool { return p.shelved[kind] < p.finished(kind) })
}

// shelve takes a step through each of the streams to a peer.
func (l *Ledger) shelve(to *peer) {
	to.unsaved = true
	for _, kind := range kinds {
		end := to.finished(kind)
		var rows []recordRow
		for row := range l.view.stream(to.Region, kind).tableRows(certificate.Interval{First: to.shelved[kind], End: end}) {
			if len(rows) >= shelvingStep && row.index%blockRecords == 0 {
				end = row.index
				break
			}
			rows = append(rows, recordRow{row.index, slices.Clone(row.value)})
		}
		to.shelved[kind] = end

		var block []byte
		for i, row := range rows {
			l.books.Replace(recordTable, streamKey(to.Region, kind, row.index), row.value, nil)
			block = wire.AppendBytes(block, row.value)
			if i+1 == len(rows) || rows[i+1].index%blockRecords == 0 {
				l.books.Shelve(streamKey(to.Region, kind, blockOf(row.index)), block)
				block = block[:0]
			}
		}
	}
}

// A recordRow is a record's row, wherever it lies. Its value begins with the leaf.
type recordRow struct {
	index uint64
	value []byte
}

// rows yields some of a stream's records, shelved or not. Each lasts one step.
func (o outbound) rows(in certificate.Interval) iter.Seq[recordRow] {
	return func(yield func(recordRow) bool) {
		to, _ := o.Peer(o.destination)
		for first := blockOf(in.First); first < min(in.End, to.shelved[o.kind]); first += blockRecords {
			var block []byte
			read := func() { block = o.Shelved(streamKey(o.destination, o.kind, first)) }
			if o.readBlock == nil {
				read()
			} else if done, more := o.readBlock(first, read); !more {
				return
			} else if !done {
				continue
			}
			if block == nil { // Its generation ended earlier.
				first = certificate.Floor(certificate.GenerationOf(first)+1) - blockRecords
			}
			for index, r := first, wire.NewReader(block); r.Len() > 0; index++ {
				value := r.Bytes(r.Len())
				if in.Contains(index) && !yield(recordRow{index, value}) {
					return
				}
			}
		}
		o.tableRows(in)(yield)
	}
}

// tableRows is rows, less those that are shelved.
func (o outbound) tableRows(in certificate.Interval) iter.Seq[recordRow] {
	return func(yield func(recordRow) bool) {
		prefix := len(streamKey(o.destination, o.kind))
		for key, value := range o.Scan(recordTable, streamKey(o.destination, o.kind, in.First), streamKey(o.destination, o.kind, in.End)) {
			var index uint64
			for _, digit := range key[prefix+1:] {
				index = index<<8 | uint64(digit)
			}
			if !yield(recordRow{index, value}) {
				return
			}
		}
	}
}

// tableExport returns an export unless it is shelved. It is all that a rule may ask.
func (v View) tableExport(destination charter.RegionID, index uint64) (e Export, found bool) {
	found = v.get(recordTable, streamKey(destination, certificate.Exports, index), &e)
	return e, found
}
