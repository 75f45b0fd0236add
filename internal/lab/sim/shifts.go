package sim

import (
	"reflect"
	"slices"

	"kestrelsound.coop/islandline/charter"
)

// changeShifts holds a region to the promise that any three sound nodes can pay.
// Two are off while the others change their keys, or are replaced. Then those two
// come back, just as all but one of the rest go off.
func (r *region) changeShifts() {
	nodes := r.serving()
	r.Shuffle(len(nodes), reflect.Swapper(nodes))
	absent := nodes[:2]
	for _, m := range absent {
		m.crash(false)
	}
	for range r.between(1, 3) {
		r.changeOne(pick(r.world, r.awakeMembers()...))
	}
	present := r.awakeMembers()
	r.Shuffle(len(present), reflect.Swapper(present))
	for _, m := range present[1:] {
		m.crash(false)
	}
	for _, m := range absent {
		m.start()
		// Without a mark it cannot know that it is sound, so an operator says so.
		if !m.soundMark {
			m.later(0, func(b *boot) {
				b.core.WitnessErased() // No mark comes back once it is calm.
				m.must(b.core.Vouch(), "vouching for a sound disk")
			})
		}
	}
	r.await(r.issue(1))
	r.note("shifts changed")
	r.settle()
}

// changeOne rotates a node's keys or replaces it, and waits until every node that runs has followed.
func (r *region) changeOne(m *member) {
	if r.chance(50) {
		m.rotate()
	} else {
		m.hireSuccessor(false).start()
	}
	followed := func() bool {
		return r.replacing == 0 && !slices.ContainsFunc(r.awakeMembers(), func(m *member) bool {
			status := m.boot.core.Status()
			return !status.Ready || status.Replacing || len(status.Voters) != charter.RegionSize || m.boot.Charter().Number < r.amended
		})
	}
	if !r.until(120*second, followed) {
		r.fail("P6: three nodes cannot change a key or a node: %s", r.describe())
	}
}

func (r *region) awakeMembers() []*member {
	return slices.DeleteFunc(r.serving(), func(m *member) bool { return !m.awake() })
}
