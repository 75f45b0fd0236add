package ledger

import "kestrelsound.coop/islandline/charter"

// A SetBack is a place in the history at which the region's time had gone back. That only ever
// undoes a false jump, so nothing before it happened later than To, whatever date it bears.
// From level 2 the books keep these, for statements and reports. No rule reads them.
type SetBack struct {
	Place uint64 // as the books count, or zero for the history's present end
	To    charter.Time
}

// A Timeline places among a history's events what leaves no event of its own.
type Timeline struct {
	// Slices has, for each archived slice, how many events came before it.
	Slices []uint64
	// Steps are the set-backs, oldest first, less any that a later one undercuts.
	Steps []StepBack
}

// A StepBack is a [SetBack] that came after so many events and slices.
type StepBack struct {
	SetBack
	Events, Slices uint64
}

// Add notes a set-back that follows all the slices so far.
func (t *Timeline) Add(back SetBack, events uint64) {
	for len(t.Steps) > 0 && t.Steps[len(t.Steps)-1].To >= back.To {
		t.Steps = t.Steps[:len(t.Steps)-1]
	}
	t.Steps = append(t.Steps, StepBack{back, events, uint64(len(t.Slices))})
}

// date comes before each line, receipt or slice that is added to the history.
func (l *Ledger) date() {
	if l.now != l.summary.Dated {
		l.changeDate()
	}
}

func (l *Ledger) changeDate() {
	if !l.Activated() || l.now == 0 { // What is applied offline has no time.
		return
	}
	if l.MayHaveGoneBack(l.now) {
		l.books.NoteSetBack(SetBack{To: l.now})
	}
	l.summary.Dated = l.now
}

// beginDating is part of the activation. Level 1 knew only that the time had gone back, and not where.
func (l *Ledger) beginDating() {
	restored := l.now == 0 && l.summary.Official > 0 // Its backup may be from the middle of a jump.
	l.summary.LacksSetBacks = l.summary.SetBack || restored
	l.changeDate()
}

// MayHaveGoneBack reports whether a time needs noting as a set-back. None does at level 1.
func (l *Ledger) MayHaveGoneBack(now charter.Time) bool {
	return now < l.summary.Dated || l.summary.Dated == 0 && l.summary.LacksSetBacks
}

// LacksSetBacks reports whether the books have yet to be told where the time went back at level 1.
func (l *Ledger) LacksSetBacks() bool { return l.summary.LacksSetBacks }

// NoteSetBacks keeps the set-backs that a reading of the whole history has found, if the books lack them.
// It also notes that the time has now gone back, which an idle region would not until its next line.
func (l *Ledger) NoteSetBacks(now charter.Time, found []SetBack) error {
	if !l.Activated() {
		return ErrNotActivated
	}
	if l.summary.LacksSetBacks && len(found) > 0 {
		for _, back := range found {
			l.books.NoteSetBack(back)
		}
		l.summary.LacksSetBacks = false
	}
	if l.now = now; l.MayHaveGoneBack(now) {
		l.changeDate()
	}
	return nil
}
