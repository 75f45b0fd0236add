package ledger

import (
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// levelTable has one row, the [Levels], from the activation on.
const levelTable Table = 60

// ErrNotActivated rejects what a node of level 1 could not read, in a region that may still have one.
var ErrNotActivated = fmt.Errorf("%w: it needs level %d, which this region has not activated", order.ErrNewer, charter.Level2)

// Levels says whether level 2 is in force here, and since when. Every entry is applied
// under the level of its time. In a network that was founded at level 2, both steps are at zero.
type Levels struct {
	Activation, Switch Step
}

// A Step is the place in a region's history at which its rules changed.
type Step struct {
	Taken    bool
	Time     charter.Time
	Official uint64 // how many of the treasury's orders had been answered
	Archived uint64 // how many slices had been archived
}

func (v *Levels) code(c *coder) {
	for _, step := range []*Step{&v.Activation, &v.Switch} {
		c.flag(&step.Taken)
		number(c, &step.Time)
		number(c, &step.Official, &step.Archived)
	}
}

// Activated reports whether the local rules of level 2 are in force.
func (l *Ledger) Activated() bool { return l.levels.Activation.Taken }

// Switched reports whether level 2's rules between regions are in force. It implies Activated.
// Other regions may not have heard of the switch, so records of level 1 can still arrive.
func (l *Ledger) Switched() bool { return l.levels.Switch.Taken }

// Levels returns when the region activated level 2, and when it heard of the switch.
func (v View) Levels() (levels Levels) {
	v.get(levelTable, key(0), &levels)
	return levels
}

// Activated is [Ledger.Activated].
func (v View) Activated() bool { return v.Levels().Activation.Taken }

// Switched is [Ledger.Switched].
func (v View) Switched() bool { return v.Levels().Switch.Taken }

// Activate turns on the local rules of level 2. From then on no program of level 1 opens the books.
func (l *Ledger) Activate(now charter.Time) {
	l.now = now
	if !l.Activated() {
		l.activate()
	}
}

// activate runs once, in a region that began at level 1.
func (l *Ledger) activate() {
	l.take(&l.levels.Activation)
	l.beginDating()
}

// switchOver runs once, when the amendment that switches the network has been applied.
func (l *Ledger) switchOver() {
	l.take(&l.levels.Switch)
	l.announceSwitch()
}

// beginLevels starts the books of a network that was founded at level 2.
func (l *Ledger) beginLevels(founding *charter.Charter) {
	if founding.Switched() {
		l.take(&l.levels.Activation)
		l.take(&l.levels.Switch)
	}
}

func (l *Ledger) take(step *Step) {
	*step = Step{Taken: true, Time: l.now, Official: l.summary.Official, Archived: l.summary.Archived}
	l.put(levelTable, key(0), &l.levels)
}

// checkLevel rejects what needs a level that the region has not activated.
func (l *Ledger) checkLevel(needed charter.Level) error {
	if needed > charter.Level1 && !l.Activated() {
		return ErrNotActivated
	}
	return nil
}
