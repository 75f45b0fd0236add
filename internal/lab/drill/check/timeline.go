package check

import (
	"fmt"
	"sync/atomic"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// A step is one indivisible change in some region's ledger: an order decided,
// an export imported, or an export refunded.
type step struct {
	// order is the payment behind it, with its receipt. A backlog has none.
	order *record.Order
	// It happened between sent and done, by what its own sender knew.
	sent, done record.Time
	// Other clients' reads narrow that. Both its accounts do so at once.
	earliest, latest atomic.Int64

	// next holds the steps that must follow: the next on the account that it
	// debits, and the next on the one that it credits or else its settlement.
	next [2]*step
	// waits counts the steps that hold it in next.
	waits atomic.Int32
}

const debitSide, creditSide = 0, 1

func newStep(order *record.Order, sent, done record.Time) *step {
	s := &step{order: order, sent: sent, done: done}
	s.earliest.Store(int64(sent))
	s.latest.Store(int64(done))
	return s
}

// unseenAt notes that the step had not happened at some time from t on.
func (s *step) unseenAt(t record.Time) {
	for old := s.earliest.Load(); old < int64(t) && !s.earliest.CompareAndSwap(old, int64(t)); {
		old = s.earliest.Load()
	}
}

// seenBy notes that the step had happened by t.
func (s *step) seenBy(t record.Time) {
	for old := s.latest.Load(); old > int64(t) && !s.latest.CompareAndSwap(old, int64(t)); {
		old = s.latest.Load()
	}
}

func (s *step) precede(side int, later *step) {
	s.next[side] = later
	later.waits.Add(1)
}

func (s *step) String() string {
	if s.order == nil {
		return "an import from a backlog"
	}
	return fmt.Sprintf("a step of %v", s.order)
}

// checkTimeline looks for one order of all steps that agrees with every history
// and every clock. Histories fix which step precedes which, so placing each as
// early as it may be finds such an order if there is one: this is a complete
// test of strict serializability, in time linear in the steps.
func (m *model) checkTimeline() {
	var ready []*step
	unplaced := 0
	m.eachStep(func(s *step) {
		unplaced++
		if s.waits.Load() == 0 {
			ready = append(ready, s)
		}
	})
	m.count(P5, unplaced)
	for ; len(ready) > 0; unplaced-- {
		s := ready[len(ready)-1]
		ready = ready[:len(ready)-1]
		earliest, latest := record.Time(s.earliest.Load()), record.Time(s.latest.Load())
		if m.after(earliest, latest) {
			m.fail(P5, "%v had happened by %v, but it or a step before it had not by %v", s, latest, earliest)
			earliest = latest // One breach is reported once, not at every step behind it.
		}
		for _, later := range s.next {
			if later != nil {
				later.unseenAt(earliest)
				if later.waits.Add(-1) == 0 {
					ready = append(ready, later)
				}
			}
		}
	}
	if unplaced > 0 {
		m.fail(P5, "histories disagree about which step came first: %d steps wait on a cycle", unplaced)
	}
}

func (m *model) eachStep(visit func(*step)) {
	for _, a := range m.accounts {
		for _, s := range a.decisions {
			visit(s)
		}
		for _, s := range a.backlogSteps {
			visit(s)
		}
		for _, e := range a.exports {
			if e.settlement != nil {
				visit(e.settlement)
			}
		}
	}
}
