package certificate

import (
	"iter"
	"slices"
)

// ExportsIn yields a run of the slice's exports, with their indexes. Each is valid until
// the next, and must not be changed. It is far cheaper than [Slice.Exports].
func (s *Slice) ExportsIn(run Interval) iter.Seq2[uint64, *Export] {
	return func(yield func(uint64, *Export) bool) {
		t, first := &s.exports, s.header.Records.First
		next, _ := slices.BinarySearch(t.detailedAt, int(run.First-first))
		simple := new(Export)
		for index := run.First; index < run.End; index++ {
			export, row := simple, int(index-first)
			if t.isDetailed(row, next) {
				export, next = &t.detailed[next], next+1
			} else {
				t.fill(simple, row)
			}
			if !yield(index, export) {
				return
			}
		}
	}
}

// DetailedIn returns some of a run's exports. Each of the others is a payment with at most a memo.
func (s *Slice) DetailedIn(run Interval) []Export {
	from, _ := slices.BinarySearch(s.exports.detailedAt, int(run.First-s.header.Records.First))
	to, _ := slices.BinarySearch(s.exports.detailedAt, int(run.End-s.header.Records.First))
	return s.exports.detailed[from:to]
}

// Payees returns those of a run of the slice's exports. They must not be changed.
func (s *Slice) Payees(run Interval) []uint64 {
	return s.exports.columns[payeeColumn][run.First-s.header.Records.First:][:run.Len()]
}

// Payments are consecutive exports by column, each a payment with at most a short memo. They must not be changed.
type Payments struct {
	Payers, Payees, Amounts []uint64

	memos []span
	text  string
}

// Memo returns that of one of them.
func (p *Payments) Memo(row int) string { return p.memos[row].memoIn(p.text) }

// PaymentsIn returns the exports with which a run begins, up to the first that is anything more.
func (s *Slice) PaymentsIn(run Interval) Payments {
	t := &s.exports
	first, end := int(run.First-s.header.Records.First), int(run.End-s.header.Records.First)
	if next, _ := slices.BinarySearch(t.detailedAt, first); next < len(t.detailedAt) {
		end = min(end, t.detailedAt[next])
	}
	c := &t.columns
	return Payments{c[payerColumn][first:end], c[payeeColumn][first:end], c[amountColumn][first:end], t.memos[first:end], t.text}
}

// Exports returns the records of a slice of exports, from Records().First on.
func (s *Slice) Exports() []Export {
	t := &s.exports
	t.expand.Do(func() {
		t.all = slices.Grow(t.all, t.len())
		for _, export := range s.ExportsIn(Interval{s.header.Records.First, s.header.Records.First + uint64(t.len())}) {
			t.all = append(t.all, *export)
		}
	})
	return t.all
}
