package flow

import (
	"encoding/binary"
	"math"
	"time"

	"kestrelsound.coop/islandline/internal/wire"
)

const (
	// A member's request takes several turns at a core, and waits for each. So a node keeps
	// idle this many times as long as it spends on its members.
	headroomFactor = 2
	// MostHeadroom is the largest share of the cores that is kept idle while members do not wait.
	MostHeadroom = 0.12
	// neededHeadroom takes its place while the region has no node to spare. The absent nodes' members come
	// by hedges, which leave them little time to wait, and multiply if they do.
	neededHeadroom = 0.5
	// Once members wait, more is kept idle, by the square of their wait for a turn: little for the few milliseconds that
	// any busy node has, and all of it at LongestWaitSeconds. That also covers what the processor's
	// clock cannot see, such as time that a host withholds.
	LongestWaitSeconds = 0.025
	// A node that serves members for less of each second than this sets no limit.
	idleSeconds = 0.001
	// bulkSeconds is a guess at the processor time of one bulk entry. It sets how quickly
	// the rate settles, and not where.
	bulkSeconds = 0.003
	// smoothingMs is about how long a LoadMeter remembers. It is shorter than a garbage
	// collection or a flush of the store, so that bulk makes way for those too.
	smoothingMs = 150
)

// A Sample is a reading of a node's processor.
type Sample struct {
	Cores float64
	// Used is the processor time so far, and Serving the part that members' own requests took.
	Used, Serving time.Duration
	// Wait is how long those have usually waited for a core since the last Sample.
	Wait time.Duration
	// Needed is set while the region has no sound node to spare.
	Needed bool
}

// A Load is what a node tells the others of its processor.
type Load struct {
	busyPercent uint8
	// limited is set if it can spare only sparePerSecond bulk entries.
	limited        bool
	sparePerSecond uint64
}

const unlimited = math.MaxUint64

// spare returns the rate of bulk that the node can take.
func (l Load) spare() uint64 {
	if !l.limited {
		return unlimited
	}
	return l.sparePerSecond
}

// Append appends what ReadLoad reads.
func (l Load) Append(data []byte) []byte {
	data = append(data, l.busyPercent)
	data = wire.AppendBool(data, l.limited)
	data = binary.AppendUvarint(data, l.sparePerSecond)
	return append(data, 0, 0) // Level 1 has two hints here, about collecting garbage.
}

// ReadLoad reads a Load.
func ReadLoad(r *wire.Reader) Load {
	l := Load{busyPercent: r.Byte(), limited: r.Bool(), sparePerSecond: r.Uvarint()}
	_, _ = r.Bool(), r.Bool()
	return l
}

// An activity is what a node has done: either in all, or in each second.
type activity struct {
	processorSeconds float64
	servingSeconds   float64
	bulk             float64 // entries applied
}

// loadOf judges a second's activity. The node can spare the bulk that it is applying now,
// and as much more, or less, as would leave just its headroom idle. Since that starts from what was
// applied and not from what was allowed, no credit builds up before a flood.
func loadOf(rate activity, waitSeconds, cores float64, needed bool) Load {
	l := Load{busyPercent: uint8(min(100*rate.processorSeconds/cores, 100))}
	if rate.servingSeconds < idleSeconds {
		return l
	}
	pressure := math.Pow(min(waitSeconds/LongestWaitSeconds, 1), 2)
	// Cores that are full while no member waits are full of work that is no more urgent than bulk.
	share, mostHeadroom := LeastBulkPerSecond*(1-pressure), MostHeadroom
	if needed {
		share, mostHeadroom = 0, neededHeadroom
	}
	headroom := min(rate.servingSeconds*headroomFactor, cores*mostHeadroom) + cores*pressure
	unused := cores - headroom - rate.processorSeconds
	l.limited = true
	l.sparePerSecond = uint64(max(rate.bulk+unused/bulkSeconds, share))
	return l
}

// A LoadMeter turns a node's running totals into smoothed rates, and works out how much bulk it can spare.
type LoadMeter struct {
	total, earlier activity
	readAt         int64 // by the monotonic clock
	rate           activity
	waitSeconds    float64
}

// AppliedBulk counts one bulk entry.
func (m *LoadMeter) AppliedBulk() { m.total.bulk++ }

// Measure returns the node's Load as of a new Sample.
func (m *LoadMeter) Measure(s Sample, now int64) Load {
	m.total.processorSeconds = s.Used.Seconds()
	m.total.servingSeconds = s.Serving.Seconds()
	m.read(now, s.Wait)
	return loadOf(m.rate, m.waitSeconds, s.Cores, s.Needed)
}

func (m *LoadMeter) read(now int64, wait time.Duration) {
	elapsedMs := float64(now - m.readAt)
	if elapsedMs <= 0 {
		return
	}
	weight := min(elapsedMs/smoothingMs, 1)
	smooth := func(rate *float64, change float64) { *rate += weight * (1000*change/elapsedMs - *rate) }
	smooth(&m.rate.processorSeconds, m.total.processorSeconds-m.earlier.processorSeconds)
	smooth(&m.rate.servingSeconds, m.total.servingSeconds-m.earlier.servingSeconds)
	smooth(&m.rate.bulk, m.total.bulk-m.earlier.bulk)
	m.waitSeconds += weight * (wait.Seconds() - m.waitSeconds)
	m.earlier = m.total
	m.readAt = now
}
