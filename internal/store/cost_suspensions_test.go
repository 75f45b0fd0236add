package store

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func suspendAgainAndAgain(v *victim) {
	if v.network.Charter.NetworkLevel() < charter.GateSuspensions {
		return
	}
	treasurer := v.network.Regions[home].Treasurer.Key()
	for times := range uint32(20) {
		v.asRegistrars(order.Suspend{Officer: treasurer, After: times})
		v.asTrustees(order.Reinstate{Officer: treasurer, Number: times + 1})
	}
}
