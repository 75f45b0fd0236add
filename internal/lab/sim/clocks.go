package sim

import (
	"slices"

	"kestrelsound.coop/islandline/internal/consensus"
)

const (
	minute = 60 * second
	hour   = 60 * minute
	// dateSlack is more than clocks that agree may differ, and than a run lasts. So
	// it covers both the wait for a commit, and any blackout that went uncounted.
	dateSlack = 10 * minute
)

// A wallClock is one machine's. Its offset is its reading less the world's steady time.
type wallClock struct {
	skew int64
	// offsets are all that it has been read at.
	offsets []int64
}

func (w *world) trueTime() int64 { return epoch + w.now + w.leapt }

func (m *member) wall() int64 {
	if offset := m.leapt + m.skew; !slices.Contains(m.offsets, offset) {
		m.offsets = append(m.offsets, offset)
	}
	return m.trueTime() + m.skew
}

// setClock leaves three clocks right until the region's first entry, since a region
// that is founded on wrong clocks has no better time to keep, and needs an operator.
func (m *member) setClock(skew int64) {
	wrong := 0
	for _, other := range m.members {
		if other != m && other.skew != 0 {
			wrong++
		}
	}
	if len(m.witness.entries) > 1 || wrong < 2 {
		m.skew = skew
	}
}

func (r *region) setClocks(skew int64) {
	for _, m := range r.members {
		m.setClock(skew)
	}
}

// skewTo1970 is the skew of a clock that has just begun again from nothing.
func (w *world) skewTo1970() int64 { return -w.trueTime() }

// wrongClocks strikes several of a region's clocks at once.
func (m *member) wrongClocks() {
	skew := pick(m.world, m.skewTo1970(), 400*day+m.between(0, 30*day), m.between(-30*day, 30*day))
	switch m.IntN(5) {
	case 0:
		m.setClocks(skew)
	case 1:
		m.setClocks(0)
	case 2:
		m.note("two clocks wrong with a node down", m)
		m.setClock(skew)
		m.anyMember().setClock(skew)
		m.anyMember().restart(true)
	case 3:
		m.note("clocks wiped by a blackout", m)
		for _, each := range m.serving() {
			each.restart(true)
		}
		m.leapt += pick[int64](m.world, 0, 30*day)
		m.setClocks(m.skewTo1970())
	case 4:
		for _, each := range m.serving() {
			each.setClock(m.between(-400*day, 400*day))
		}
	}
}

// judgeTime holds an entry's stamp to the clocks as they truly were. It knows
// nothing of how the stamp was worked out.
func (r *region) judgeTime(entry, previous consensus.Entry) {
	offset := entry.Time - epoch - r.now
	if vouching := r.clocksEverNear(offset); vouching < 3 {
		r.fail("r%d dates entry %d %d ms from the true time, and only %d clocks ever said so", r.id, entry.Index, offset-r.leapt, vouching)
	}
	if offset < r.foundedAt-dateSlack {
		r.fail("r%d dates entry %d %d ms before a time that had surely passed", r.id, entry.Index, r.foundedAt-offset)
	}
	if entry.Elapsed < previous.Elapsed || entry.Elapsed > r.now {
		r.fail("in r%d the elapsed time goes from %d to %d", r.id, previous.Elapsed, entry.Elapsed)
	}
	if jump := entry.Time - previous.Time; previous.Time != 0 && max(jump, -jump) > dateSlack {
		r.note("time jumped", r.id, jump)
	}
}

func (r *region) clocksEverNear(offset int64) (clocks int) {
	near := func(other int64) bool { return max(offset-other, other-offset) <= dateSlack }
	for _, m := range r.members {
		if slices.ContainsFunc(m.offsets, near) {
			clocks++
		}
	}
	return clocks
}
