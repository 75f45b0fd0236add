package api

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/httpd/door"
)

const (
	// beatStep is fine enough that of ten thousand feeds only a few hundred wake together.
	beatStep = 25 * time.Millisecond
	// outOfTouch is how long feeds outlast the node's last word from a quorum. It is twice
	// the longest change of leader, counting the wait for the next check.
	outOfTouch = 2 * time.Second
	// afterLoss is how long standbys beat as screens do once another node has gone. Its tills take
	// up to 4 s to miss it, and lean on a standby for up to 10 s more if they hear from that.
	afterLoss = 15 * time.Second
	// firstRound is how soon they have all beaten. A till may have last heard the lost node two
	// seconds before it went, and stops saying "Live" after three.
	firstRound = 500 * time.Millisecond
)

// heartbeats wake every feed now and then, a few at a time, so that none needs a timer.
type heartbeats struct {
	// currentWithin is the node's own check, which it makes whether or not it has feeds.
	currentWithin func(time.Duration) bool
	// confirmed is when a feed last opened, which may be before that check has first passed.
	confirmed atomic.Pointer[time.Time]
	steps     atomic.Int64

	// These are only for step. The standbys are hurried for so much longer.
	due     []*feed
	absent  door.Nodes
	hurried time.Duration

	mu sync.Mutex // guards the wheels
	// Programs that read /feed are promised a quicker beat than screens need.
	programs, screens, standbys wheel
}

// A wheel has a slot for each step of one beat.
type wheel struct {
	slots []slot
	last  int // the one that was last woken
}

type slot map[*feed]struct{}

func newHeartbeats(currentWithin func(time.Duration) bool) *heartbeats {
	return &heartbeats{
		currentWithin: currentWithin,
		programs:      newWheel(client.Heartbeat),
		screens:       newWheel(client.LiveHeartbeat),
		standbys:      newWheel(client.StandbyHeartbeat),
	}
}

func newWheel(beat time.Duration) wheel {
	slots := make([]slot, beat/beatStep)
	for i := range slots {
		slots[i] = slot{}
	}
	return wheel{slots: slots}
}

// run wakes all feeds when ctx ends, so that they notice.
func (h *heartbeats) run(ctx context.Context, absent func() door.Nodes) {
	ticker := time.NewTicker(beatStep)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			h.noteAbsent(absent())
			h.step(!h.inTouch())
		case <-ctx.Done():
			for range h.standbys.slots { // The slowest wheel.
				h.step(true)
			}
			return
		}
	}
}

// step wakes even quiet feeds if they are ending. It sends bare heartbeats itself, so that
// they wait for no turn at a core and no second.
func (h *heartbeats) step(ending bool) {
	now := h.steps.Add(1)
	h.mu.Lock()
	if !ending && h.hurried == 0 {
		h.standbys.putOffTold(now)
	}
	h.due = h.programs.step(h.due[:0], ending)
	h.due = h.screens.step(h.due, ending)
	for range h.standbySteps() {
		h.due = h.standbys.step(h.due, ending)
	}
	h.mu.Unlock()
	for _, f := range h.due {
		f.beat()
	}
	clear(h.due)
}

func (h *heartbeats) noteAbsent(absent door.Nodes) {
	if absent&^h.absent != 0 {
		h.hurried = afterLoss
	}
	h.absent = absent
}

// standbySteps returns how far their wheel turns in this step. After a loss it goes round
// once in firstRound, and then as a quiet screen's.
func (h *heartbeats) standbySteps() int {
	period := client.StandbyHeartbeat
	if h.hurried > afterLoss-firstRound {
		period = firstRound
	} else if h.hurried > 0 {
		period = client.QuietHeartbeat
	}
	h.hurried = max(0, h.hurried-beatStep)
	return int(client.StandbyHeartbeat / period)
}

// putOffTold moves those of the next slot that have sent lines within a beat, to a whole beat after that.
// A busy till's standbys then need hardly any heartbeats, and are silent for no longer.
func (w *wheel) putOffTold(now int64) {
	next := w.last + 1
	for f := range w.slots[next%len(w.slots)] {
		toldAt := f.toldAt.Swap(0)
		if wait := len(w.slots) - int(max(now-toldAt, 1)); toldAt != 0 && wait > 0 {
			delete(f.slot, f)
			f.slot = w.slots[(next+wait)%len(w.slots)]
			f.slot[f] = struct{}{}
		}
	}
}

func (w *wheel) step(due []*feed, ending bool) []*feed {
	w.last = (w.last + 1) % len(w.slots)
	for f := range w.slots[w.last] {
		f.watch.NextRound()
		if f.isDue(ending) {
			due = append(due, f)
		}
	}
	return due
}

// join puts a feed in the slot that will be woken last. If a crowd has just joined that,
// it takes an emptier one, or tills that came back together would beat together for ever.
func (h *heartbeats) join(f *feed) {
	h.mu.Lock()
	defer h.mu.Unlock()
	w := &h.programs
	if f.standby {
		w = &h.standbys
	} else if f.skips {
		w = &h.screens
	}
	chosen := w.slots[w.last]
	for _, other := range w.slots {
		if 2*len(other)+1 < len(chosen) {
			chosen = other
		}
	}
	chosen[f] = struct{}{}
	f.slot = chosen
}

func (h *heartbeats) leave(f *feed) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(f.slot, f)
}

// confirm notes that a quorum has just found the node up to date.
func (h *heartbeats) confirm() {
	if !h.currentWithin(outOfTouch / 2) {
		h.confirmed.Store(new(time.Now()))
	}
}

// inTouch reports whether silence on a feed still means that nothing has happened.
func (h *heartbeats) inTouch() bool {
	if h.currentWithin(outOfTouch) {
		return true
	}
	at := h.confirmed.Load()
	return at != nil && time.Since(*at) < outOfTouch
}
