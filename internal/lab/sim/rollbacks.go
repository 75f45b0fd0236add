package sim

import (
	"reflect"
	"slices"
)

// rollBackMany holds a region to the promise that a payment outlasts any number of old disks,
// so long as one node that acknowledged it has not gone back. Two nodes are cut off, so that
// the keeper has a part in every commit. Up to four others then go back with nothing to show it,
// and are left a while without the keeper. The witness fails any entry that takes another's place.
func (r *region) rollBackMany() {
	nodes := r.serving()
	r.Shuffle(len(nodes), reflect.Swapper(nodes))
	keeper, absent := nodes[0], nodes[3:]
	turncoats := nodes[1:r.between(4, 5)]
	r.divide(absent, true, true, day)
	r.await(r.issue(1)) // Whatever the absent two helped to commit is then in the copies.

	var old []*backup
	for _, m := range turncoats {
		old = append(old, m.copyOwnData())
	}
	for range r.between(1, 3) {
		r.await(r.issue(1))
	}
	for i, m := range turncoats {
		m.putBack(old[i])
	}
	if r.chance(50) {
		keeper.crash(r.chance(50))
	}
	r.divide([]*member{keeper}, true, true, day)
	for _, m := range turncoats {
		m.start()
	}
	r.pass(3 * second)
	if slices.ContainsFunc(nodes[1:], func(m *member) bool { return m.boot.core.Status().Ready }) {
		r.fail("P10: %d old disks go on without %v, which alone has their last payments: %s", len(turncoats), keeper, r.describe())
	}
	r.settle()
	r.await(r.issue(1))
	if len(turncoats) == 4 {
		r.note("four old disks at once")
	} else {
		r.note("three old disks at once")
	}
}
