package consensus

import (
	"encoding/binary"
	"math"
	"time"

	"kestrelsound.coop/islandline/internal/wire"
)

// Each node measures how busy its processor is, and works out how much bulk it can spare.
// Every message carries the result. None of this bears on safety.

const (
	// A member's request takes several turns at a core, and waits for each. So a node keeps
	// idle this many times as long as it spends on its members.
	headroomFactor = 2
	// mostHeadroom is the largest share of the cores that is kept idle while members do not wait.
	mostHeadroom = 0.12
	// Once they do, more is, by the square of their wait for a turn: little for the few milliseconds that
	// any busy node has, and all of it at longestWaitSeconds. That also covers what the processor's
	// clock cannot see, such as time that a host withholds.
	longestWaitSeconds = 0.025
	// A node that serves members for less of each second than this sets no limit.
	idleSeconds = 0.001
	// bulkSeconds is a guess at the processor time of one bulk entry. It sets how quickly
	// the rate settles, and not where.
	bulkSeconds = 0.003
	// smoothingMs is about how long a meter remembers. It is shorter than a garbage
	// collection or a flush of the store, so that bulk makes way for those too.
	smoothingMs = 150
)

// A Processor is what a node runs on. The zero value is never busy.
type Processor struct {
	// Cores is how many the node may keep busy.
	Cores float64
	// Used returns the time that they have spent on it so far.
	Used func() time.Duration
	// Serving returns the time that members' own requests have taken so far.
	Serving func() time.Duration
	// Wait, if set, returns how long those have usually waited for a core since it was last called.
	Wait func() time.Duration
}

// A load is what a node tells the others of its processor.
type load struct {
	busyPercent uint8
	// limited is set if it can spare only sparePerSecond bulk entries.
	limited        bool
	sparePerSecond uint64
}

const unlimited = math.MaxUint64

// spare returns the rate of bulk that the node can take.
func (l load) spare() uint64 {
	if !l.limited {
		return unlimited
	}
	return l.sparePerSecond
}

func (l load) append(data []byte) []byte {
	data = append(data, l.busyPercent)
	data = wire.AppendBool(data, l.limited)
	data = binary.AppendUvarint(data, l.sparePerSecond)
	return append(data, 0, 0) // Level 1 has two hints here, about collecting garbage.
}

func readLoad(r *wire.Reader) load {
	l := load{busyPercent: r.Byte(), limited: r.Bool(), sparePerSecond: r.Uvarint()}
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
func loadOf(rate activity, waitSeconds, cores float64) load {
	l := load{busyPercent: uint8(min(100*rate.processorSeconds/cores, 100))}
	if rate.servingSeconds < idleSeconds {
		return l
	}
	pressure := math.Pow(min(waitSeconds/longestWaitSeconds, 1), 2)
	headroom := min(rate.servingSeconds*headroomFactor, cores*mostHeadroom) + cores*pressure
	unused := cores - headroom - rate.processorSeconds
	l.limited = true
	// Cores that are full while no member waits are full of work that is no more urgent than bulk.
	share := leastBulkPerSecond * (1 - pressure)
	l.sparePerSecond = uint64(max(rate.bulk+unused/bulkSeconds, share))
	return l
}

// A meter turns a node's running totals into smoothed rates.
type meter struct {
	total, earlier activity
	readAt         int64 // by the steady clock
	rate           activity
	waitSeconds    float64
}

func (m *meter) read(now int64, wait time.Duration) {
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

func (c *Core) tickLoad() {
	processor := c.config.Processor
	if processor.Used == nil {
		return
	}
	c.meter.total.processorSeconds = processor.Used().Seconds()
	c.meter.total.servingSeconds = processor.Serving().Seconds()
	var wait time.Duration
	if processor.Wait != nil {
		wait = processor.Wait()
	}
	c.meter.read(c.config.Steady(), wait)
	c.self.load = loadOf(c.meter.rate, c.meter.waitSeconds, processor.Cores)
	if c.lagging() {
		c.self.load = load{} // It has sent its members elsewhere.
	}
}
