package store

import (
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// churnMandates has each new mandate look through a full list for room, and a collection name one payer in every row.
func churnMandates(v *victim) {
	if v.network.Charter.NetworkLevel() < charter.GateMandates {
		return
	}
	for i := range 2 * ledger.MaxMandates {
		name := fmt.Sprint("fee ", i)
		v.as(mallory, order.GiveMandate{Payee: trudy, Name: name, Cap: 1, Every: order.Year})
		v.as(mallory, order.EndMandate{Payee: trudy, Name: name})
	}
	v.as(mallory, order.GiveMandate{Payee: trudy, Name: "rent", Cap: 1, Every: order.Year})
	collect := order.Collect{Name: "rent", Period: order.Year.At(victimsTime)}
	for range order.MaxList {
		collect.Rows = append(collect.Rows, order.Charge{From: mallory, Amount: 1})
	}
	v.as(trudy, collect)
}
