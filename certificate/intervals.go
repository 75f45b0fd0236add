package certificate

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"sort"

	"kestrelsound.coop/islandline/internal/wire"
)

// An Interval is the indexes from First up to, and not including, End.
type Interval struct {
	First uint64 `json:"first"`
	End   uint64 `json:"end"`
}

// Empty reports whether the interval holds no index.
func (in Interval) Empty() bool { return in.End <= in.First }

// Len is the number of indexes in the interval.
func (in Interval) Len() uint64 { return max(in.End, in.First) - in.First }

// Contains reports whether the interval holds the index.
func (in Interval) Contains(index uint64) bool { return in.First <= index && index < in.End }

func (in Interval) String() string { return fmt.Sprintf("[%d, %d)", in.First, in.End) }

// Intervals is a set of indexes, kept as the fewest intervals. The zero value
// is empty. Copy it with Clone.
type Intervals struct {
	// Lone certificates in random order leave a gap after every other index.
	// Pages keep each insertion from moving all the intervals above it.
	pages [][]Interval
}

const pageLen = 256

// seek finds the first interval that ends at or after index.
func (s *Intervals) seek(index uint64) (page, at int) {
	page = sort.Search(len(s.pages), func(i int) bool { return s.pages[i][len(s.pages[i])-1].End >= index })
	if page < len(s.pages) {
		at = sort.Search(len(s.pages[page]), func(i int) bool { return s.pages[page][i].End >= index })
	}
	return page, at
}

// Add puts the interval's indexes in the set.
func (s *Intervals) Add(in Interval) {
	if in.Empty() {
		return
	}
	page, at := s.seek(in.First)
	for page < len(s.pages) {
		held, stop := s.pages[page], at
		for ; stop < len(held) && held[stop].First <= in.End; stop++ {
			in = Interval{min(in.First, held[stop].First), max(in.End, held[stop].End)}
		}
		if stop < len(held) || page == len(s.pages)-1 {
			s.setPage(page, slices.Replace(held, at, stop, in))
			return
		}
		// It swallowed the end of this page, and may reach into the next.
		if at == 0 {
			s.pages = slices.Delete(s.pages, page, page+1)
		} else {
			s.pages[page], page, at = held[:at], page+1, 0
		}
	}
	if page == 0 {
		s.pages = [][]Interval{{in}}
	} else {
		s.setPage(page-1, append(s.pages[page-1], in))
	}
}

func (s *Intervals) setPage(page int, held []Interval) {
	if len(held) > pageLen {
		s.pages = slices.Insert(s.pages, page+1, slices.Clone(held[pageLen/2:]))
		held = held[:pageLen/2]
	}
	s.pages[page] = held
}

// Contains reports whether the set holds the index.
func (s *Intervals) Contains(index uint64) bool {
	return index < math.MaxUint64 && s.Covers(Interval{index, index + 1})
}

// Around returns the set's interval that holds the index, or an empty one.
func (s *Intervals) Around(index uint64) Interval {
	if !s.Contains(index) {
		return Interval{}
	}
	page, at := s.seek(index + 1)
	return s.pages[page][at]
}

// Covers reports whether the set holds every index of the interval.
func (s *Intervals) Covers(in Interval) bool {
	page, at := s.seek(in.End)
	return in.Empty() || page < len(s.pages) && s.pages[page][at].First <= in.First
}

// Missing yields the parts of the interval that the set lacks, in order. The
// set must not change meanwhile.
func (s *Intervals) Missing(in Interval) iter.Seq[Interval] {
	return func(yield func(Interval) bool) {
		next := in.First
		for held := range s.from(s.seek(in.First)) {
			if held.First >= in.End {
				break
			}
			if next < held.First && !yield(Interval{next, held.First}) {
				return
			}
			next = held.End
		}
		if next < in.End {
			yield(Interval{next, in.End})
		}
	}
}

// All yields the set's intervals in order.
func (s *Intervals) All() iter.Seq[Interval] { return s.from(0, 0) }

func (s *Intervals) from(page, at int) iter.Seq[Interval] {
	return func(yield func(Interval) bool) {
		for i, held := range s.pages[page:] {
			if i == 0 {
				held = held[at:]
			}
			for _, in := range held {
				if !yield(in) {
					return
				}
			}
		}
	}
}

// Len is the number of intervals.
func (s *Intervals) Len() (total int) {
	for _, held := range s.pages {
		total += len(held)
	}
	return total
}

// Count is the number of indexes.
func (s *Intervals) Count() (total uint64) {
	for in := range s.All() {
		total += in.Len()
	}
	return total
}

// Prefix is the lowest index that the set lacks.
func (s *Intervals) Prefix() uint64 {
	if len(s.pages) == 0 || s.pages[0][0].First > 0 {
		return 0
	}
	return s.pages[0][0].End
}

// Last returns the highest interval, which is empty if the set is.
func (s *Intervals) Last() Interval {
	if len(s.pages) == 0 {
		return Interval{}
	}
	page := s.pages[len(s.pages)-1]
	return page[len(page)-1]
}

// Clone returns a set that shares nothing with this one.
func (s *Intervals) Clone() (clone Intervals) {
	for _, held := range s.pages {
		clone.pages = append(clone.pages, slices.Clone(held))
	}
	return clone
}

// AppendBinary appends the set's canonical bytes. It never fails.
func (s *Intervals) AppendBinary(b []byte) ([]byte, error) { return s.append(b), nil }

// UnmarshalBinary reads what AppendBinary wrote.
func (s *Intervals) UnmarshalBinary(b []byte) error {
	r := wire.NewReader(b)
	*s = readIntervals(r, len(b))
	return r.Close()
}

func (s *Intervals) append(b []byte) []byte {
	b = appendNumbers(b, uint64(s.Len()))
	var end uint64
	for in := range s.All() {
		b, end = appendNumbers(b, in.First-end, in.Len()), in.End
	}
	return b
}

func readIntervals(r *wire.Reader, most int) (s Intervals) {
	all := make([]Interval, r.Count(min(most, r.Len()/2)))
	var end uint64
	for i := range all {
		gap, length := readIndex(r), readIndex(r)
		all[i], end = Interval{end + gap, end + gap + length}, end+gap+length
		if gap == 0 && i > 0 || length == 0 || end > maxSize {
			r.Fail("intervals that touch, are empty, or are too large")
			return Intervals{}
		}
	}
	return Intervals{slices.Collect(slices.Chunk(all, pageLen))}
}
