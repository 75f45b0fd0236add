package cargo

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/certificate"
)

// ShortGap is about as many records as weigh what a parcel's checkpoint, proof
// and wraps do. Sending a shorter gap again is cheaper than going round it.
const ShortGap = 128

// A Span is a run of one stream's records.
type Span struct {
	Stream  certificate.Stream   `json:"stream"`
	Records certificate.Interval `json:"records"`
}

// Records returns how many records there are in spans that do not overlap.
func Records(spans []Span) (records uint64) {
	for _, span := range spans {
		records += span.Records.Len()
	}
	return records
}

// Spans is a set of records in any number of streams.
type Spans map[certificate.Stream]*certificate.Intervals

// Add puts spans in the set.
func (s Spans) Add(spans ...Span) {
	for _, span := range spans {
		if span.Records.Empty() {
			continue
		}
		if s[span.Stream] == nil {
			s[span.Stream] = new(certificate.Intervals)
		}
		s[span.Stream].Add(span.Records)
	}
}

// Covers reports whether all of a span is in the set.
func (s Spans) Covers(span Span) bool {
	return s[span.Stream] != nil && s[span.Stream].Covers(span.Records)
}

// Count returns how many of a span's records are in the set.
func (s Spans) Count(span Span) uint64 {
	count := span.Records.Len()
	for missing := range s.missing(span) {
		count -= missing.Len()
	}
	return count
}

func (s Spans) missing(span Span) iter.Seq[certificate.Interval] {
	return cmp.Or(s[span.Stream], new(certificate.Intervals)).Missing(span.Records)
}

// List returns the set in order of stream and index.
func (s Spans) List() (spans []Span) {
	for _, stream := range slices.SortedFunc(maps.Keys(s), CompareStreams) {
		for records := range s[stream].All() {
			spans = append(spans, Span{stream, records})
		}
	}
	return spans
}

// Lacking returns what must be sent to give the set all of wanted, keeping its
// order. Short gaps are bridged: a burst of cancels leaves a stream in crumbs,
// and each would otherwise need a parcel of its own.
func (s Spans) Lacking(wanted []Span) (lacking []Span) {
	for _, span := range wanted {
		for records := range s.missing(span) {
			if last := len(lacking) - 1; last >= 0 && lacking[last].Stream == span.Stream &&
				records.First-lacking[last].Records.End <= ShortGap {
				lacking[last].Records.End = records.End
			} else {
				lacking = append(lacking, Span{span.Stream, records})
			}
		}
	}
	return lacking
}

// Acknowledged returns the records that a region's statement certifies having
// received. No courier need carry them any further.
func Acknowledged(statement *certificate.Statement) (spans []Span) {
	for _, pair := range statement.Pairs {
		stream := certificate.Stream{Source: pair.Peer, Destination: statement.Region, Kind: certificate.Controls}
		for records := range pair.ControlsReceived.All() {
			spans = append(spans, Span{stream, records})
		}
		stream.Kind = certificate.Exports
		for records := range pair.ExportsReceived.All() {
			spans = append(spans, Span{stream, records})
		}
	}
	return spans
}

// CompareStreams orders streams by source, destination and kind.
func CompareStreams(a, b certificate.Stream) int {
	return cmp.Or(cmp.Compare(a.Source, b.Source), cmp.Compare(a.Destination, b.Destination), cmp.Compare(a.Kind, b.Kind))
}
