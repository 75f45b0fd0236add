package sim

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// firstWithSuspensions and every fifth seed after it have suspensions, which shorter seeds must not draw.
// The deep audit judges them, beside the storm's restores and amendments.
const firstWithSuspensions = 60_003

const suspendOfficers = "suspensions"

func (w *world) planSuspensions(seed uint64) {
	if seed >= firstWithSuspensions && seed%5 == firstWithSuspensions%5 {
		w.settings.Wishes = append(w.settings.Wishes, suspendOfficers, suspendOfficers, suspendOfficers, "retry")
	}
}

// suspendOfficers suspends only the operator, since the rest of a story needs the others.
func (w wisher) suspendOfficers() {
	if w.view.Level() < charter.GateSuspensions {
		return
	}
	officers := w.network.Regions[w.id]
	operator := officers.Operator.Key()
	times := w.view.TimesSuspended(operator)
	if slices.Contains(w.view.Suspensions().Keys(), operator) && w.chance(70) {
		w.decree(order.Reinstate{Officer: operator, Number: times})
		return
	}
	w.give(charter.Treasury, order.Suspend{Officer: operator, After: times}, pick(w.world, officers.Treasurer, officers.Registrars[0], officers.Registrars[1]))
}
