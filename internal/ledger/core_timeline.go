package ledger

import "kestrelsound.coop/islandline/charter"

// A Timeline says where in a history the region's time went back, and where slices were archived, which leaves no event.
// Reports need it, and no rule reads it.
type Timeline struct {
	// Slices has, for each archived slice, how many events came before it.
	Slices []uint64
	// Steps are oldest first, less any that a later one undercuts.
	Steps []StepBack

	// Events counts all the history's.
	Events uint64

	last charter.Time
}

// A StepBack is a place, after so many events and slices, at which the time had gone back.
// That only ever undoes a false jump, so nothing before it happened later than To, whatever date it bears.
type StepBack struct {
	To             charter.Time
	Events, Slices uint64
}

// AddSlice notes the history's next slice.
func (t *Timeline) AddSlice() { t.Slices = append(t.Slices, t.Events) }

// AddEvent notes the time that the history's next event bears.
func (t *Timeline) AddEvent(at charter.Time) {
	if at < t.last {
		for len(t.Steps) > 0 && t.Steps[len(t.Steps)-1].To >= at {
			t.Steps = t.Steps[:len(t.Steps)-1]
		}
		t.Steps = append(t.Steps, StepBack{To: at, Events: t.Events, Slices: uint64(len(t.Slices))})
	}
	t.last = at
	t.Events++
}
