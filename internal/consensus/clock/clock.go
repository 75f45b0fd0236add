// Package clock holds the rule by which a region keeps time, though its
// machines' clocks may be wrong. It is pure. All times are in milliseconds.
//
// The leader puts a [Stamp] on each entry of the log, and works it out from the
// stamp before:
//
//  1. The date advances by the time that has elapsed, which is measured by
//     monotonic clocks. Nobody can set those.
//  2. If a majority of the voters' wall clocks agree on a later date, it goes
//     forward to that. The region may really have been switched off.
//  3. If they agree on an earlier date, it goes back only to undo such a jump, and
//     only while that is in doubt. Anything before is taken to have passed, so clocks
//     that say 1970, or last month, are ignored, and what had expired stays expired.
//
// After a blackout, a date that the clocks do not bear out may be behind by any amount. Nobody can
// say which deadlines have passed, so the leader ends them all: see [Stamp.Restart].
//
// Clocks are set one at a time, so the date may go either way in steps. Steps that
// come close together count as one jump, and a part of a jump can be undone.
//
// Wall clocks and monotonic clocks drift apart, and readings take time to
// travel. So a date that is only a little ahead waits for the clocks to catch up.
package clock

import "slices"

const (
	// Tolerance is how far apart clocks may be and still agree. A quartz clock
	// with no time server drifts that far in about five months.
	Tolerance = 5 * 60 * 1000
	// jitter is the most that is put down to a late reading, and not to a jump.
	// A leader resigns long before its followers' words are that late.
	jitter = 10 * 1000
	// quiet is the longest time between two stamps that is no outage. An idle leader makes one every ten seconds.
	quiet = 15 * 1000
	// uncounted is how much of an outage may go untold. A leader logs the time if it is out by more.
	uncounted = 1000
)

// A Stamp is a region's time at one instant. The zero Stamp comes before the first.
type Stamp struct {
	// Date is the time since 1970.
	Date int64
	// Elapsed is how long the region has been seen to run. No wall clock moves it.
	// It never falls, never outruns true time, and misses the length of a blackout.
	Elapsed int64
	// Jumped is how far Date has jumped forward, less what has been undone or
	// confirmed. It is how far Date may yet go back. It is forgotten when Doubt runs
	// out, and one that is too small for Doubt wears off as time elapses.
	Jumped int64
	// Doubt is how much longer a jump of over Tolerance is remembered. It begins as the size
	// of the jump, so that a power cut is soon forgotten and a wrong year is not.
	Doubt int64
	// Outage is how long the region was off just before this stamp, or zero. See [Stamp.OutageUntil].
	Outage int64
	// SetBacks counts the times that Date has gone back, or been restarted. With it, a date that comes round
	// again can be told from its first passing.
	SetBacks uint64
	// Restarts is how many of those have come since Date last went back.
	Restarts uint64
	// TakenBack is the latest date from which Date has gone back, or zero.
	TakenBack int64
	// Set is false until clocks first agree. Until then Date is a guess.
	Set bool
}

// Readings are what the voters' wall clocks say at one instant.
type Readings struct {
	// Clocks has one reading for each voter that is in touch.
	Clocks []int64
	// Majority is counted among all the voters, whether or not they are in touch.
	Majority int
}

// After returns the stamp as it is some time later, if no wall clock is consulted.
// Rounding can make a stamp that has just arrived seem not yet made, which counts as no time.
func (s Stamp) After(elapsed int64) Stamp {
	elapsed = max(elapsed, 0)
	s.Date += elapsed
	s.Elapsed += elapsed
	switch {
	case s.Doubt == 0:
		s.Jumped = max(s.Jumped-elapsed, 0)
	case s.Doubt <= elapsed:
		s.Jumped = 0
	}
	s.Doubt = max(s.Doubt-elapsed, 0)
	s.Outage = 0
	return s
}

// Next returns the stamp that follows s, some time later.
func (s Stamp) Next(elapsed int64, readings Readings) Stamp {
	next := s.After(elapsed)
	agreed, ok := readings.nearest(next.Date)
	gap := agreed - next.Date
	switch {
	case !ok && s == Stamp{} && len(readings.Clocks) > 0:
		next.Date = readings.median()
	case !ok:
	case !s.Set:
		next.Date = agreed
		next.Set = true
	case gap > jitter:
		next.Date = agreed
		next.Jumped += gap
		if next.Doubt > 0 {
			next.Doubt += gap
		} else if next.Alarming() {
			next.Doubt = next.Jumped
		}
	case gap >= -jitter, gap >= -Tolerance && next.Doubt == 0:
		next.Date = max(agreed, s.Date)
	case gap >= -(next.Jumped + Tolerance):
		undone := min(-gap, next.Jumped)
		next.Date = max(agreed, s.Date-undone)
		next.Jumped -= undone
		next.Doubt = min(next.Doubt, next.Jumped)
	}
	return s.countSetBack(next)
}

// countSetBack returns the stamp after s, having noted whether its date went back.
// Clocks that are right differ a little too.
func (s Stamp) countSetBack(next Stamp) Stamp {
	next.SetBacks, next.Restarts = s.SetBacks, s.Restarts
	next.TakenBack = s.TakenBack
	if next.Date < s.Date-uncounted {
		reached := s.After(next.Elapsed - s.Elapsed).Date // Nodes went on telling the time between the two.
		next.SetBacks++
		next.Restarts = 0
		next.TakenBack = max(s.TakenBack, reached)
	}
	return next
}

// Restart counts as a set-back that Date has gone on from where it stopped, though the region may have been off for longer.
func (s Stamp) Restart() Stamp {
	s.SetBacks++
	s.Restarts++
	return s
}

// OutageUntil returns how long the region was off between s and the next stamp. A leader that has
// seen the date [Stamp.BorneOut] since it started has measured that, and any jump is of clocks
// that were set. To any other only the date can tell. Its own clock has no say, as it may be wrong.
func (s Stamp) OutageUntil(next Stamp, borneOut bool) int64 {
	outage := next.Elapsed - s.Elapsed
	if !borneOut {
		outage = max(outage, next.Date-s.Date)
	}
	if !s.Set || outage <= quiet {
		return 0
	}
	return outage
}

// BorneOut reports whether a majority of the clocks agree with the date, so that it leaves out no outage.
func (s Stamp) BorneOut(readings Readings) bool {
	agreed, ok := readings.nearest(s.Date)
	return s.Set && ok && agreed > s.Date-Tolerance && agreed < s.Date+uncounted
}

// Alarming reports whether the date has jumped so far that an operator should look at the clocks.
func (s Stamp) Alarming() bool { return s.Jumped > Tolerance }

// Lags reports whether s is so far behind another stamp that an outage could lie between them.
func (s Stamp) Lags(other Stamp) bool { return other.Date-s.Date > quiet }

// Confirm takes a person's word for the date, if a majority of the clocks bear it
// out. The date then goes to theirs, even backwards, and no earlier jump can be undone.
// It moves no further than they ask, since a step back expires orders.
func (s Stamp) Confirm(date int64, readings Readings) (confirmed Stamp, ok bool) {
	agreed, ok := readings.nearest(date)
	if !ok || !Agree(agreed, date) {
		return s, false
	}
	agreed, _ = readings.nearest(s.Date)
	return s.countSetBack(Stamp{Date: agreed, Elapsed: s.Elapsed, Set: true}), true
}

// Agree reports whether two times are within Tolerance of each other.
func Agree(a, b int64) bool { return max(a-b, b-a) <= Tolerance }

// nearest moves a date only as far as a majority of the clocks all ask for, so that
// fewer cannot move it at all. With five in touch, that is to their median. It
// reports false unless some majority agree with each other.
func (r Readings) nearest(date int64) (agreed int64, ok bool) {
	clocks := r.sorted()
	for first := 0; first+r.Majority <= len(clocks); first++ {
		if Agree(clocks[first], clocks[first+r.Majority-1]) {
			atLeast := clocks[len(clocks)-r.Majority]
			atMost := clocks[r.Majority-1]
			return min(max(date, atLeast), atMost), true
		}
	}
	return 0, false
}

func (r Readings) median() int64 { return r.sorted()[len(r.Clocks)/2] }

// sorted sorts in place, since the order of the readings means nothing.
func (r Readings) sorted() []int64 {
	slices.Sort(r.Clocks)
	return r.Clocks
}
