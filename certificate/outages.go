package certificate

import (
	"slices"

	"kestrelsound.coop/islandline/internal/wire"
)

// Two roots of different sizes say nothing of each other, so slices with a gap between
// them could be of two histories. But a second history begins when a region is started from
// older disks, and to that region this looks like an outage, which the first history never
// had. So a checkpoint lists where in its stream the last few outages fell.

// An Outage marks the first record that a stream got after its source had been off.
type Outage struct {
	Index uint64
	// Downtime is how many milliseconds the source had been off by then, in all its life.
	Downtime uint64
}

// MostOutages bounds those of one checkpoint, at some 8 bytes each in every certificate.
const MostOutages = 16

// Outages are the last of a stream's present generation below some size, oldest
// first. They are kept encoded, so that checkpoints can be compared with ==.
type Outages string

// LastOutages keeps the last [MostOutages] of a list.
func LastOutages(all []Outage) Outages {
	if len(all) == 0 {
		return ""
	}
	listed := all[max(0, len(all)-MostOutages):]
	b := appendNumbers(nil, uint64(len(listed)))
	var last Outage
	for _, outage := range listed {
		b = appendNumbers(b, outage.Index-last.Index, outage.Downtime-last.Downtime)
		last = outage
	}
	return Outages(b)
}

// DowntimeAt returns how long the source had been off in all when it wrote a record. If the
// list does not reach back so far, it returns the least that the list has, which is no less.
func (o Outages) DowntimeAt(index uint64) (downtime uint64) {
	listed := o.list()
	for i, outage := range listed {
		if outage.Index <= index || i == 0 && len(listed) == MostOutages {
			downtime = outage.Downtime
		}
	}
	return downtime
}

// Below returns what a smaller checkpoint of the same history lists. A full list may lack some of that.
func (o Outages) Below(size uint64) (_ Outages, known bool) {
	listed := o.list()
	if len(listed) == MostOutages {
		return "", false
	}
	return LastOutages(slices.DeleteFunc(listed, func(outage Outage) bool { return outage.Index >= size })), true
}

func (o Outages) list() []Outage {
	if o == "" {
		return nil
	}
	return readOutages(wire.NewReader([]byte(o)), maxSize)
}

func readOutages(r *wire.Reader, size uint64) (listed []Outage) {
	var last Outage
	for i := range r.Count(MostOutages) {
		next := Outage{last.Index + readIndex(r), last.Downtime + readIndex(r)}
		if i > 0 && next.Index == last.Index || next.Index >= size || next.Downtime > maxSize {
			r.Fail("the outages are not in order, or not all in the stream")
			break
		}
		listed = append(listed, next)
		last = next
	}
	if len(listed) == 0 {
		r.Fail("an empty list of outages")
	}
	return listed
}

// outagesKnownFrom returns the first index from which the checkpoint lists every outage.
func (c Checkpoint) outagesKnownFrom() uint64 {
	if listed := c.Outages.list(); len(listed) == MostOutages {
		return listed[0].Index
	}
	return Floor(GenerationOf(c.Size - 1))
}

// sharedWith returns the records for which two checkpoints both list every outage.
func (c Checkpoint) sharedWith(other Checkpoint) Interval {
	return Interval{max(c.outagesKnownFrom(), other.outagesKnownFrom()), min(c.Size, other.Size)}
}

// Comparable reports whether [Checkpoint.ForksFrom] can tell anything. It cannot if
// [MostOutages] outages lie between the two checkpoints.
func (c Checkpoint) Comparable(other Checkpoint) bool {
	shared := c.sharedWith(other)
	return shared.First < shared.End
}

// ForksFrom reports whether two checkpoints of one stream disagree about its outages.
func (c Checkpoint) ForksFrom(other Checkpoint) bool {
	shared := c.sharedWith(other)
	unshared := func(outage Outage) bool { return !shared.Contains(outage.Index) }
	return !slices.Equal(slices.DeleteFunc(c.Outages.list(), unshared), slices.DeleteFunc(other.Outages.list(), unshared))
}
