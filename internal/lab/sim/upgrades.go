package sim

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
)

// firstUpgraded and every fourth seed after it begin at the floor, and upgrade in the storm.
// The shorter seeds catch the planted bugs, and so must tell the stories that they always did.
const firstUpgraded = 20_001

func (w *world) planUpgrade(seed uint64) {
	w.upgrades = seed >= firstUpgraded && seed%4 == firstUpgraded%4
}

// upgradeBit takes one step: some region's operator activates or, once all have, the trustees switch.
func (w *world) upgradeBit() {
	unactivated := slices.DeleteFunc(slices.Clone(w.regions), func(r *region) bool { return r.witness.Level() == charter.NewestLevel })
	switch {
	case w.charter.NetworkLevel() == charter.NewestLevel:
	case len(unactivated) > 0:
		pick(w, unactivated...).anyMember().activate()
	default:
		w.switchLevel()
	}
}

func (m *member) activate() {
	m.later(0, func(b *boot) {
		b.core.Propose(replica.ProposeActivation(charter.NewestLevel, nil), consensus.Urgent, func(_ any, err error) {
			if err == nil {
				m.note("level activated")
			}
		})
	})
}

// switchLevel tells one region. Only boats tell the others.
func (w *world) switchLevel() {
	change := charter.Amendment{Level: charter.NewestLevel}
	for _, r := range w.regions {
		m := r.anyMember()
		activation, err := w.charter.SignActivation(r.id, m.id, change.Level, m.keys)
		if err != nil {
			return // That node has been replaced. Another is asked next time.
		}
		change.Activations = append(change.Activations, activation)
	}
	w.amendCharter(change, w.network.Trustees)
	w.anyRegion().press()
	if !w.calm {
		w.note("level switched in the storm")
	}
}

// finishUpgrade takes whatever steps the storm has left.
func (w *world) finishUpgrade() {
	if !w.until(60*second, func() bool { w.upgradeBit(); return w.charter.NetworkLevel() == charter.NewestLevel && w.allAmended() }) {
		w.fail("the upgrade cannot be finished: %s", w.describe())
	}
}
