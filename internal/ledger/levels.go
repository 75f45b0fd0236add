package ledger

import (
	"fmt"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// levelTable has one row, the [Levels], from the activation on.
const levelTable Table = 60

// NotActivated rejects what needs a level, in a region that may still have a node which could not read it.
type NotActivated charter.Level

func (needed NotActivated) Error() string {
	return fmt.Sprintf("%v: it needs level %d, which this region has not activated", order.ErrNewer, uint8(needed))
}

// Unwrap returns [order.ErrNewer].
func (NotActivated) Unwrap() error { return order.ErrNewer }

// ErrNotActivated is the rejection of what needs level 2.
var ErrNotActivated error = NotActivated(charter.Level2)

// Levels says which levels are in force here, and since when. Every entry is applied under
// the level of its time. The steps to the level at which a network was founded are at zero.
type Levels struct {
	Activation, Switch   Step // to level 2
	Activation3, Switch3 Step
	// History3 is the hash of the orders before Activation3. It places that among members' orders, whatever the clocks said.
	History3 certificate.Hash

	Activation4, Switch4 Step
	History4             certificate.Hash // as History3
}

// A Step is the place in a region's history at which its rules changed.
type Step struct {
	Taken    bool
	Time     charter.Time
	Official uint64 // how many of the treasury's orders had been answered
	Archived uint64 // how many slices had been archived
}

func (v *Levels) code(c *coder) {
	v.Activation.code(c)
	v.Switch.code(c)
	if c.more(v.Activation3.Taken) {
		v.Activation3.code(c)
		v.Switch3.code(c)
		c.fixed(v.History3[:])
	}
	if c.more(v.Activation4.Taken) {
		v.Activation4.code(c)
		v.Switch4.code(c)
		c.fixed(v.History4[:])
	}
}

func (s *Step) code(c *coder) {
	c.flag(&s.Taken)
	number(c, &s.Time)
	number(c, &s.Official, &s.Archived)
}

// levelAfter returns the level to which the steps to levels 2, 3 and 4 have led.
func levelAfter(second, third, fourth *Step) charter.Level {
	switch {
	case fourth.Taken:
		return charter.Level4
	case third.Taken:
		return charter.Level3
	case second.Taken:
		return charter.Level2
	}
	return charter.Level1
}

func (v *Levels) region() charter.Level {
	return levelAfter(&v.Activation, &v.Activation3, &v.Activation4)
}

func (v *Levels) network() charter.Level { return levelAfter(&v.Switch, &v.Switch3, &v.Switch4) }

// Level returns the level that the region has activated, whose local rules are in force.
func (l *Ledger) Level() charter.Level { return l.levels.region() }

// NetworkLevel returns the level of the rules between regions, which is at most [Ledger.Level].
// Other regions may not have heard of the switch, so records of an older level can still arrive.
func (l *Ledger) NetworkLevel() charter.Level { return l.levels.network() }

// Activated reports whether [Ledger.Level] is 2 or later.
func (l *Ledger) Activated() bool { return l.levels.Activation.Taken }

// Switched reports whether [Ledger.NetworkLevel] is 2 or later.
func (l *Ledger) Switched() bool { return l.levels.Switch.Taken }

// Levels returns when the region activated each level, and when it heard of each switch.
func (v View) Levels() (levels Levels) {
	v.get(levelTable, key(0), &levels)
	return levels
}

// Level is [Ledger.Level].
func (v View) Level() charter.Level {
	levels := v.Levels()
	return levels.region()
}

// NetworkLevel is [Ledger.NetworkLevel].
func (v View) NetworkLevel() charter.Level {
	levels := v.Levels()
	return levels.network()
}

// Activated is [Ledger.Activated].
func (v View) Activated() bool { return v.Levels().Activation.Taken }

// Switched is [Ledger.Switched].
func (v View) Switched() bool { return v.Levels().Switch.Taken }

// Activate turns on the local rules of every level up to one. From then on no older program opens the books.
func (l *Ledger) Activate(now charter.Time, level charter.Level) {
	l.now = now
	if level >= charter.Level2 {
		l.take(&l.levels.Activation)
	}
	if level >= charter.Level3 && l.Level() < charter.Level3 {
		l.levels.History3 = l.summary.History
		l.take(&l.levels.Activation3)
		l.noteRivalledSales()
	}
	if level >= charter.Level4 && l.Level() < charter.Level4 {
		l.levels.History4 = l.summary.History
		l.take(&l.levels.Activation4)
	}
}

// followSwitch comes after each amendment, which may have switched the network.
func (l *Ledger) followSwitch() {
	if l.charter.Level >= charter.Level2 && l.take(&l.levels.Switch) {
		l.announceSwitch()
	}
	if l.charter.Level >= charter.Level3 {
		l.take(&l.levels.Switch3)
	}
	if l.charter.Level >= charter.Level4 {
		l.take(&l.levels.Switch4)
	}
}

// beginLevels starts the books at the level at which the network was founded.
func (l *Ledger) beginLevels(founding *charter.Charter) {
	if founding.Level >= charter.Level2 {
		l.take(&l.levels.Activation)
		l.take(&l.levels.Switch)
	}
	if founding.Level >= charter.Level3 {
		l.take(&l.levels.Activation3)
		l.take(&l.levels.Switch3)
	}
	if founding.Level >= charter.Level4 {
		l.take(&l.levels.Activation4)
		l.take(&l.levels.Switch4)
	}
}

// take reports whether the step is new.
func (l *Ledger) take(step *Step) bool {
	if step.Taken {
		return false
	}
	*step = Step{Taken: true, Time: l.now, Official: l.summary.Official, Archived: l.summary.Archived}
	l.put(levelTable, key(0), &l.levels)
	return true
}

// checkLevel rejects what needs a level that the region has not activated.
func (l *Ledger) checkLevel(needed charter.Level) error {
	if needed > l.Level() {
		return NotActivated(needed)
	}
	return nil
}
