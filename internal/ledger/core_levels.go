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

// Levels says which levels are in force here, and since when. Every entry is applied under
// the level of its time. The steps to the level at which a network was founded are at zero.
type Levels struct {
	Activation, Switch   Step // to level 2
	Activation3, Switch3 Step
	// History3 is the hash of the orders before Activation3. It places that among members' orders, whatever the clocks said.
	History3 certificate.Hash

	Activation4, Switch4 Step
	History4             certificate.Hash // as History3

	Activation5, Switch5 Step
	History5             certificate.Hash // likewise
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
	if c.more(v.Activation5.Taken) {
		v.Activation5.code(c)
		v.Switch5.code(c)
		c.fixed(v.History5[:])
	}
}

func (s *Step) code(c *coder) {
	c.flag(&s.Taken)
	number(c, &s.Time)
	number(c, &s.Official, &s.Archived)
}

// stepsTo returns where the steps to a level are kept. Level 2 kept no history.
func (v *Levels) stepsTo(level charter.Level) (activation, switched *Step, history *certificate.Hash) {
	switch level {
	case charter.Level5:
		return &v.Activation5, &v.Switch5, &v.History5
	case charter.Level4:
		return &v.Activation4, &v.Switch4, &v.History4
	case charter.Level3:
		return &v.Activation3, &v.Switch3, &v.History3
	}
	return &v.Activation, &v.Switch, new(certificate.Hash)
}

// levelAfter returns the level to which the steps have led. The first is that to level 2.
func levelAfter(steps ...*Step) charter.Level {
	level := charter.Level1
	for _, step := range steps {
		if step.Taken {
			level++
		}
	}
	return level
}

func (v *Levels) region() charter.Level {
	return levelAfter(&v.Activation, &v.Activation3, &v.Activation4, &v.Activation5)
}

func (v *Levels) network() charter.Level {
	return levelAfter(&v.Switch, &v.Switch3, &v.Switch4, &v.Switch5)
}

// Level returns the level that the region has activated, whose local rules are in force.
func (l *Ledger) Level() charter.Level { return l.levels.region() }

// NetworkLevel returns the level of the rules between regions, which is at most [Ledger.Level].
// Other regions may not have heard of the switch, so records of an older level can still arrive.
func (l *Ledger) NetworkLevel() charter.Level { return l.levels.network() }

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

// Activate turns on the local rules of every level up to one. From then on no older program opens the books.
//
// Below the floor it only takes the steps. Such books are those of a region that has yet to be added, and hold nothing.
func (l *Ledger) Activate(now charter.Time, level charter.Level) {
	l.now = now
	for next := l.Level() + 1; next <= min(level, charter.NewestLevel); next++ {
		activation, _, history := l.levels.stepsTo(next)
		*history = l.summary.History
		l.take(activation)
	}
}

// followSwitch comes after each amendment, which may have switched the network.
func (l *Ledger) followSwitch() {
	for next := l.NetworkLevel() + 1; next <= l.charter.NetworkLevel(); next++ {
		_, switched, _ := l.levels.stepsTo(next)
		l.take(switched)
		if next == charter.GateOldPursesRetired {
			l.beginRetiring()
		}
	}
}

// beginLevels starts the books at the level at which the network was founded.
func (l *Ledger) beginLevels(founding *charter.Charter) {
	for next := l.Level() + 1; next <= founding.NetworkLevel(); next++ {
		activation, switched, _ := l.levels.stepsTo(next)
		l.take(activation)
		l.take(switched)
	}
}

func (l *Ledger) take(step *Step) {
	*step = Step{Taken: true, Time: l.now, Official: l.summary.Official, Archived: l.summary.Archived}
	l.put(levelTable, key(0), &l.levels)
}

// checkLevel rejects what needs a level that the region has not activated.
func (l *Ledger) checkLevel(needed charter.Level) error {
	if needed > l.Level() {
		return NotActivated(needed)
	}
	return nil
}
