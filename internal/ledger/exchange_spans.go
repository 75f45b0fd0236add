package ledger

import (
	"iter"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// A span is one interval of a set of indexes. A row for each lets a set with
// many gaps change at little cost.
type span certificate.Interval

func (s *span) code(c *coder) { number(c, &s.First, &s.End) }

// One acknowledgement, or a new generation, may close a million gaps. It deletes only
// so many of the rows that it covers. The rest stay, and readers step over them.
const mostSpansDeleted = 16

func streamKey(region charter.RegionID, kind certificate.Kind, rest ...uint64) []byte {
	return appendKey(key(uint64(region), uint64(kind)), rest...)
}

// spans yields a set's intervals in order.
func (v View) spans(t Table, region charter.RegionID, kind certificate.Kind) iter.Seq[certificate.Interval] {
	return func(yield func(certificate.Interval) bool) {
		var end uint64
		for covered := true; covered; {
			covered = false
			for s := range rows[span](v, t, streamKey(region, kind, end), after(streamKey(region, kind))) {
				if s.First < end {
					covered = true
					break
				}
				if !yield(certificate.Interval(s)) {
					return
				}
				end = s.End
			}
		}
	}
}

func (v View) indexes(t Table, region charter.RegionID, kind certificate.Kind) (set certificate.Intervals) {
	for in := range v.spans(t, region, kind) {
		set.Add(in)
	}
	return set
}

// include adds to a set of indexes, in memory and in its table.
func (l *Ledger) include(t Table, region charter.RegionID, kind certificate.Kind, set *certificate.Intervals, in certificate.Interval) {
	if set.Covers(in) {
		return
	}
	deleted := 0
	for gap := range set.Missing(in) {
		if deleted == mostSpansDeleted {
			break
		}
		if set.Contains(gap.End) {
			l.books.Delete(t, streamKey(region, kind, gap.End))
			deleted++
		}
	}
	set.Add(in)
	merged := span(set.Around(in.First))
	l.put(t, streamKey(region, kind, merged.First), &merged)
}

func (l *Ledger) receive(from *peer, kind certificate.Kind, in certificate.Interval) {
	l.include(receivedTable, from.Region, kind, &from.received[kind], in)
}

func (l *Ledger) acknowledge(by *peer, kind certificate.Kind, in certificate.Interval) {
	l.include(ackedTable, by.Region, kind, &by.acked[kind], in)
}

func (l *Ledger) markSettled(to *peer, in certificate.Interval) {
	l.include(settledTable, to.Region, certificate.Exports, &to.settled, in)
}

// Received returns the records held of a stream from another region.
func (v View) Received(stream certificate.Stream) certificate.Intervals {
	return v.indexes(receivedTable, stream.Source, stream.Kind)
}
