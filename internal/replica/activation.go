package replica

import (
	"bytes"
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// activationPrefixes begin the proposals that activate each level. A node of an older level stops at one.
var activationPrefixes = [charter.NewestLevel + 1]string{
	charter.Level2: newerPrefix + ": level 2\n",
	charter.Level3: newerPrefix + ": level 3\n",
	charter.Level4: newerPrefix + ": level 4\n",
	charter.Level5: newerPrefix + ": level 5\n",
}

// ProposeActivation returns a proposal that activates a level. Another proposal may
// follow in the same bytes, and then gives the result.
func ProposeActivation(level charter.Level, then []byte) []byte {
	return append([]byte(activationPrefixes[level]), then...)
}

// SplitActivation undoes ProposeActivation. The level is zero for any other proposal.
func SplitActivation(proposal []byte) (level charter.Level, then []byte) {
	for level := charter.Level2; level <= charter.NewestLevel; level++ {
		if then, found := bytes.CutPrefix(proposal, []byte(activationPrefixes[level])); found {
			return level, then
		}
	}
	return 0, proposal
}

// switchesLevel reports whether a notice that has been verified switches the network, and to what. That
// activates a region too. It bears the word of every region that then existed, so a ledger which has
// not activated was restored from an older backup, or is that of a region which was added since.
func switchesLevel(notice []byte) (level charter.Level, switches bool) {
	amendment, err := charter.ReadAmendment(notice)
	return amendment.NeedsLevel(), err == nil && amendment.Level != 0
}

// AmendOffline applies a verified amendment to a ledger that has no log.
func AmendOffline(l *ledger.Ledger, amendment []byte) error {
	if level, switches := switchesLevel(amendment); switches {
		l.Activate(0, level)
	}
	_, err := l.ApplyNotice(0, amendment)
	return err
}

// Level returns the level that the region has activated, as far as this replica has applied.
func (r *Replica) Level() charter.Level {
	level := r.Charter().NetworkLevel()
	r.Store.Read(func(l *ledger.Ledger) { level = l.Level() }) // A store that has stopped raises an alarm.
	return level
}

// Activation returns this node's word for the trustees that its region has activated the newest level.
func (r *Replica) Activation() (charter.Activation, error) {
	if r.Level() < charter.NewestLevel {
		return charter.Activation{}, fmt.Errorf("the region has not activated level %d", charter.NewestLevel)
	}
	return r.Charter().SignActivation(r.region, r.id, charter.NewestLevel, r.keys)
}
