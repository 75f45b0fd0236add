package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
)

// A region may have lost a volume of history for good, and must still confirm all the rest. A page
// proves what the books do not hold, so it names each run of exports that it could not read.

// A Lacking is a panic with which a [Reader] unwinds. It says whether that was for want of a closed volume.
type Lacking interface{ LacksVolume() bool }

// A Rotten is such a panic too. It says whether the read met a damaged page of history.
type Rotten interface{ MetDamagedPage() bool }

// A reach runs a read, and reports whether it came to its end.
type reach func(read func()) (done bool)

// reachFor lets a page go without the volumes that are not here, if it is allowed to, and marks it if it does.
func reachFor(c *certificate.Confirmation, allowed bool) reach {
	return func(read func()) (done bool) {
		if allowed {
			defer func() {
				cause := recover()
				if why, says := cause.(Lacking); says && why.LacksVolume() {
					c.Partial = true
				} else if cause != nil {
					panic(cause)
				}
			}()
		}
		read()
		return true
	}
}

// reachOfPage also passes over damage, which only the node that asks for a partial page knows to be beyond repair.
func reachOfPage(c *certificate.Confirmation, page Page) reach {
	try := reachFor(c, page.Partial)
	if !page.Partial {
		return try
	}
	return func(read func()) (done bool) {
		defer func() {
			cause := recover()
			if why, says := cause.(Rotten); says && why.MetDamagedPage() {
				c.Partial = true
			} else if cause != nil {
				panic(cause)
			}
		}()
		return try(read)
	}
}

// InReach runs a read, and reports whether it came to its end without needing a volume that is not here.
func InReach(read func()) bool { return reachFor(new(certificate.Confirmation), true)(read) }

// addGap takes runs in ascending order.
func addGap(c *certificate.Confirmation, run certificate.Interval) {
	run.First = max(run.First, c.Covers.First)
	if last := len(c.Gaps) - 1; last >= 0 && c.Gaps[last].End == run.First {
		c.Gaps[last].End = run.End
	} else {
		c.Gaps = append(c.Gaps, run)
	}
}

// trimGaps comes once a page's end is known.
func trimGaps(c *certificate.Confirmation) {
	for i := range c.Gaps {
		c.Gaps[i].End = min(c.Gaps[i].End, c.Covers.End)
	}
	c.Gaps = slices.DeleteFunc(c.Gaps, certificate.Interval.Empty)
}

// passingOver returns the stream of a page's exports, less the shelved blocks that are out of reach.
func (v View) passingOver(c *certificate.Confirmation, try reach) outbound {
	stream := v.stream(c.Peer, certificate.Exports)
	passed := 0
	stream.readBlock = func(first uint64, read func()) (done, more bool) {
		if passed == confirmationStep {
			c.Covers.End = first
			return false, false
		}
		if try(read) {
			return true, true
		}
		passed++
		addGap(c, certificate.Interval{First: first, End: first + blockRecords})
		return false, true
	}
	return stream
}

// Answerable divides a slice of control records. It leaves out the cancel requests that
// need a slice which cannot be read here, and returns the runs between them.
func (v View) Answerable(s *certificate.Slice) (runs []certificate.Interval, left []certificate.CancelRequest) {
	from, _ := v.Peer(s.Stream().Source)
	inReach := map[uint64]bool{}
	asked := askedPieces{v, &from, new(pieceFinder), map[uint64]bool{}}
	for i, record := range s.Controls() {
		if held, opens := asked.by(record); opens {
			if _, tried := inReach[held.archived]; !tried {
				inReach[held.archived] = v.canReadArchived(held.archived)
			}
			if request := record.(certificate.CancelRequest); !inReach[held.archived] && !v.answersWithoutSlice(&from, request) {
				left = append(left, request)
				continue
			}
		}
		at := s.Records().First + uint64(i)
		if len(runs) == 0 || runs[len(runs)-1].End != at {
			runs = append(runs, certificate.Interval{First: at})
		}
		runs[len(runs)-1].End = at + 1
	}
	return runs, left
}
