package replica

import (
	"bytes"
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// activationPrefix begins the proposal that activates level 2. A node of level 1 stops at it.
const activationPrefix = newerPrefix + ": level 2\n"

// ProposeActivation returns a proposal that activates level 2. Another proposal may
// follow in the same bytes, and then gives the result.
func ProposeActivation(then []byte) []byte { return append([]byte(activationPrefix), then...) }

// SplitActivation undoes ProposeActivation.
func SplitActivation(proposal []byte) (then []byte, activates bool) {
	return bytes.CutPrefix(proposal, []byte(activationPrefix))
}

// switchesLevel reports whether a notice that has been verified switches the network. That
// activates a region too. It bears the word of every region that then existed, so a ledger which has
// not activated was restored from an older backup, or is that of a region which was added since.
func switchesLevel(notice []byte) bool {
	amendment, err := charter.ReadAmendment(notice)
	return err == nil && amendment.Level != 0
}

// AmendOffline applies a verified amendment to a ledger that has no log.
func AmendOffline(l *ledger.Ledger, amendment []byte) error {
	if switchesLevel(amendment) {
		l.Activate(0)
	}
	_, err := l.ApplyNotice(0, amendment)
	return err
}

// Level returns the level that the region has activated, as far as this replica has applied.
func (r *Replica) Level() charter.Level {
	level := r.Charter().NetworkLevel()
	r.Store.Read(func(l *ledger.Ledger) { // A store that has stopped raises an alarm.
		if l.Activated() {
			level = charter.Level2
		}
	})
	return level
}

// Activation returns this node's word for the trustees that its region has activated the newest level.
func (r *Replica) Activation() (charter.Activation, error) {
	if r.Level() < charter.NewestLevel {
		return charter.Activation{}, fmt.Errorf("the region has not activated level %d", charter.NewestLevel)
	}
	return r.Charter().SignActivation(r.region, r.id, charter.NewestLevel, r.keys)
}
