package clock_test

import (
	"math/rand/v2"
	"testing"

	"kestrelsound.coop/islandline/internal/consensus/clock"
	"kestrelsound.coop/islandline/internal/wire"
)

const (
	second = 1000
	minute = 60 * second
	day    = 24 * 60 * minute
	today  = 20_000 * day
	// reset is how wrong a clock is that began again from 1970 today.
	reset = -today
	ahead = 400 * day
)

// A region knows the true time, which its stamp does not.
type region struct {
	*testing.T
	now   int64
	stamp clock.Stamp
}

func found(t *testing.T) *region {
	r := &region{T: t, now: today}
	r.run(0, all(0)...)
	return r
}

func all(wrongBy int64) []int64 { return []int64{wrongBy, wrongBy, wrongBy, wrongBy, wrongBy} }

func (r *region) readings(wrongBy ...int64) clock.Readings {
	readings := clock.Readings{Majority: 3}
	for _, by := range wrongBy {
		readings.Clocks = append(readings.Clocks, r.now+by)
	}
	return readings
}

// run lets time pass, and then reads the clocks that are in touch.
func (r *region) run(elapsed int64, wrongBy ...int64) {
	r.now += elapsed
	r.stamp = r.stamp.Next(elapsed, r.readings(wrongBy...))
}

func (r *region) wantWrongBy(want int64) {
	r.Helper()
	if got := r.stamp.Date - r.now; got != want {
		r.Fatalf("the date is wrong by %d ms, and should be by %d: %+v", got, want, r.stamp)
	}
}

func (r *region) wantDoubt(want bool) {
	r.Helper()
	if got := r.stamp.Alarming(); got != want {
		r.Fatalf("in doubt: %t: %+v", got, r.stamp)
	}
}

func TestWithoutThreeClocksThatAgreeTheDateAdvancesByElapsedTime(t *testing.T) {
	for name, wrongBy := range map[string][]int64{
		"two fast of five":           {ahead, ahead, 0, 0, 0},
		"two fast of four":           {ahead, ahead, 0, 0},
		"two fast of three":          {ahead, ahead, 0},
		"two fast, alone":            {ahead, ahead},
		"two slow of three":          {-day, -day, 0},
		"two a little fast of three": {4 * minute, 4 * minute, 0},
		"two a little slow of three": {-4 * minute, -4 * minute, 0},
		"five that disagree":         {day, 2 * day, 3 * day, 4 * day, 5 * day},
		"a chain, each near a next":  {4 * minute, 8 * minute, 12 * minute, 16 * minute, 20 * minute},
		"none":                       {},
	} {
		t.Run(name, func(t *testing.T) {
			r := found(t)
			r.now += 2 * day // An old blackout leaves room to go back.
			r.run(0, all(0)...)
			r.run(minute, wrongBy...)
			r.wantWrongBy(0)
		})
	}
}

func TestClocksThatSay1970AreIgnored(t *testing.T) {
	r := found(t)
	r.run(minute, all(reset)...)
	r.run(day, all(reset)...)
	r.wantWrongBy(0)
}

func TestTheDateFollowsThreeClocksAheadAndComesBackWithThem(t *testing.T) {
	r := found(t)
	r.run(minute, ahead, ahead, ahead, 0, 0)
	r.wantWrongBy(ahead)
	r.run(100*day, all(2*ahead)...)
	r.run(minute, all(reset)...)
	r.wantWrongBy(2 * ahead)
	r.wantDoubt(true)
	r.run(minute, 0, 0, 0, ahead, ahead)
	r.wantWrongBy(0)
	r.wantDoubt(false)
	if want := int64(100*day + 3*minute); r.stamp.Elapsed != want {
		t.Errorf("%d ms have elapsed, and the stamp says %d", want, r.stamp.Elapsed)
	}
	r.run(minute, all(-day)...) // The jumps are undone, so this would be the past.
	r.wantWrongBy(0)
}

func TestAMonthsBlackoutIsCountedAndNotUndoneBy1970(t *testing.T) {
	r := found(t)
	r.now += 30 * day
	r.run(0, all(0)...)
	r.wantWrongBy(0)
	r.wantDoubt(true)
	r.run(minute, all(reset)...)
	r.wantWrongBy(0)
	r.run(30*day, all(0)...)
	r.wantDoubt(false)
}

func TestAfterABlackoutThatWipesTheClocksTheDateResumes(t *testing.T) {
	r := found(t)
	r.now += day
	r.run(0, all(reset)...)
	r.run(minute, all(reset)...)
	r.wantWrongBy(-day)
	r.run(minute, all(0)...)
	r.wantWrongBy(0)
}

func TestADateThatIsALittleAheadWaitsAndNeverGoesBack(t *testing.T) {
	for _, slow := range []int64{2 * second, 4 * minute} {
		r := found(t)
		r.run(second, all(-slow)...)
		r.wantWrongBy(-second)
		r.run(slow, all(-slow)...)
		r.wantWrongBy(-slow)
	}
}

func TestAGuessAtTheFoundingGivesWayToAgreement(t *testing.T) {
	r := &region{T: t, now: today}
	r.run(0, ahead, 2*ahead, 0)
	r.run(minute, day, 2*day, 0)
	r.wantWrongBy(ahead)
	r.run(minute, all(0)...)
	r.wantWrongBy(0)
}

func TestAPersonAndThreeClocksTogetherCanSetAnyDate(t *testing.T) {
	r := &region{T: t, now: today}
	r.run(0, all(ahead)...)
	r.run(minute, all(0)...)
	r.wantWrongBy(ahead)
	for _, wrongBy := range [][]int64{all(reset), all(ahead), {0, 0, ahead, ahead}} {
		if _, ok := r.stamp.Confirm(r.now, r.readings(wrongBy...)); ok {
			t.Errorf("clocks wrong by %v bore out the true date", wrongBy)
		}
	}
	r.stamp, _ = r.stamp.Confirm(r.now+minute, r.readings(0, 0, 0))
	r.wantWrongBy(0)
}

func TestAConfirmedJumpCannotBeUndone(t *testing.T) {
	r := found(t)
	r.now += 30 * day
	r.run(0, all(0)...)
	r.stamp, _ = r.stamp.Confirm(r.now, r.readings(all(0)...))
	r.wantDoubt(false)
	r.run(minute, all(-day)...)
	r.wantWrongBy(0)
}

// An operator types the time to the minute, and with nodes down no one clock is the middle one.
func TestConfirmingADateThatTheClocksBearOutDoesNotSetItBack(t *testing.T) {
	r := found(t)
	before := r.stamp
	confirmed, ok := before.Confirm(r.now-minute, r.readings(-minute/2, 0, minute/2))
	if !ok || confirmed.Date != before.Date || confirmed.SetBacks != 0 {
		t.Errorf("%+v became %+v, %t", before, confirmed, ok)
	}
}

func TestAStampKeepsTheLatestDateThatWasEverTakenBack(t *testing.T) {
	clocksAt := func(date int64) clock.Readings { return clock.Readings{Clocks: []int64{date, date, date}, Majority: 3} }
	stamp := clock.Stamp{Date: today, Set: true}
	wantTakenBack := func(want int64) {
		t.Helper()
		if stamp.TakenBack != want {
			t.Errorf("%+v should have taken back %d", stamp, want)
		}
	}
	stamp = stamp.Next(0, clocksAt(today+2*day))
	wantTakenBack(0)
	stamp = stamp.Next(minute, clocksAt(today+minute))
	wantTakenBack(today + 2*day + minute)

	stamp = stamp.Next(0, clocksAt(today+day))
	stamp = stamp.Next(0, clocksAt(today+minute))
	stamp, _ = stamp.Confirm(today+3*day, clocksAt(today+3*day))
	wantTakenBack(today + 2*day + minute)
	stamp, _ = stamp.Confirm(today, clocksAt(today))
	wantTakenBack(today + 3*day)
}

func TestAStampIsReadAsItWasWritten(t *testing.T) {
	stamp := clock.Stamp{Date: -1, Elapsed: today, Jumped: ahead, Doubt: day, SetBacks: 300, TakenBack: ahead, Set: true}
	r := wire.NewReader(stamp.Append(nil))
	if read := clock.ReadStamp(r); read != stamp || r.Close() != nil {
		t.Errorf("read %+v, %v", read, r.Err())
	}
}

func TestAStampThatSeemsNotYetMadeRaisesNoDoubt(t *testing.T) {
	stamp := clock.Stamp{Date: 5000, Elapsed: 1000, Set: true}
	if got := stamp.After(-2); got != stamp {
		t.Errorf("got %+v", got)
	}
}

// Machines that have lost their clocks may start from the date of their last update.
func TestBlackoutsThatAreNoLongerInDoubtDoNotLetStaleClocksTakeTheDateBack(t *testing.T) {
	for name, blackouts := range map[string]struct{ count, length int64 }{
		"a night in each month": {36, day / 3},
		"one long one":          {1, 20 * day},
	} {
		t.Run(name, func(t *testing.T) {
			r := found(t)
			for range blackouts.count {
				r.now += blackouts.length
				r.run(0, all(0)...)
				r.run(30*day, all(0)...)
			}
			r.wantDoubt(false)
			for _, stale := range []int64{10 * day, day / 4} {
				r.run(0, all(-stale)...)
				r.wantWrongBy(0)
			}
		})
	}
}

// An operator sets one clock at a time, and the date follows the middle one.
func TestTheDateComesBackFromClocksThatWentAheadAndBackInSteps(t *testing.T) {
	for name, story := range map[string]struct {
		apart int64
		steps []int64
	}{
		"two small steps":                     {second, []int64{3 * minute, 6 * minute}},
		"two that only just add up":           {2 * second, []int64{4 * minute, 5*minute + second}},
		"small steps and then a jump":         {second, []int64{3 * minute, 6 * minute, 15 * minute}},
		"a jump, small steps, and half back":  {second, []int64{6 * minute, 10 * minute, 14 * minute, 8 * minute}},
		"half back when the alarm is old":     {10 * minute, []int64{25 * minute, 8 * minute}},
		"a jump, and all but a little undone": {second, []int64{20 * minute, 4 * minute}},
	} {
		t.Run(name, func(t *testing.T) {
			r := found(t)
			for _, wrongBy := range story.steps {
				r.run(story.apart, all(wrongBy)...)
				r.run(0, all(wrongBy)...) // Payments are stamped between the steps.
				r.wantWrongBy(wrongBy)
			}
			r.run(second, all(0)...)
			r.run(5*second, all(0)...)
			r.wantWrongBy(0)
			r.wantDoubt(false)
		})
	}
}

func TestTheDateComesBackHoweverFiveClocksAreBrieflySetWrong(t *testing.T) {
	for seed := range uint64(20_000) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := found(t)
		r.now += random.Int64N(minute) // A power cut.
		wrongBy := all(0)
		r.run(0, wrongBy...)
		for _, most := range []int64{20 * minute, 0} {
			for _, node := range random.Perm(len(wrongBy)) {
				wrongBy[node] = random.Int64N(2*most+1) - most
				r.run(random.Int64N(5*second), wrongBy...)
			}
		}
		r.run(second, wrongBy...)
		if !clock.Agree(r.stamp.Date, r.now) || r.stamp.Alarming() {
			t.Fatalf("seed %d: the clocks are right, and say %d: %+v", seed, r.now, r.stamp)
		}
		r.run(clock.Tolerance, wrongBy...)
		r.wantWrongBy(0)
	}
}

func TestSmallStepsRaiseTheAlarmOnlyIfTheyComeTogether(t *testing.T) {
	r := found(t)
	for range 10 {
		r.now += 4 * minute
		r.run(0, all(0)...)
		r.wantDoubt(false)
		r.run(4*minute, all(0)...)
	}
	r.run(0, all(-6*minute)...)
	r.wantWrongBy(0)

	r.run(second, all(3*minute)...)
	r.run(second, all(6*minute)...)
	r.wantDoubt(true)
}

// Going back would begin an era, and so expire every order that is on its way.
func TestOneSmallStepIsWaitedOut(t *testing.T) {
	r := found(t)
	r.run(second, all(4*minute)...)
	r.run(second, all(0)...)
	r.run(4*minute, all(0)...)
	r.wantWrongBy(0)
	if r.stamp.SetBacks != 0 {
		t.Errorf("the date went back: %+v", r.stamp)
	}
}

func TestRestartsAreCountedUntilTheDateGoesBack(t *testing.T) {
	r := found(t)
	r.run(0, all(ahead)...)
	r.stamp = r.stamp.Restart().Restart()
	for _, step := range []struct {
		wrongBy            int64
		setBacks, restarts uint64
	}{{ahead, 2, 2}, {0, 3, 0}} {
		r.run(second, all(step.wrongBy)...)
		reader := wire.NewReader(r.stamp.Append(nil))
		if read := clock.ReadStamp(reader); read != r.stamp || reader.Close() != nil || read.SetBacks != step.setBacks || read.Restarts != step.restarts {
			t.Errorf("%+v is read as %+v", r.stamp, read)
		}
	}
}
