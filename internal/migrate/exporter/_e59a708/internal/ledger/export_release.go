package ledger

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/opening"
	"kestrelsound.coop/islandline/order"
)

func (a *Account) budget() uint16                          { return a.Budget }
func (v View) numbering() uint32                           { return v.summary().Generation }
func (i *invitation) madeBy(*charter.Region) []charter.Key { return i.By }

func (v View) lastOrders() (all []opening.LastOrder) {
	for key, id := range v.Scan(lastOrderTable, nil, nil) {
		subject := partsOf(key)
		all = append(all, opening.LastOrder{Kind: order.Kind(subject[0]), Number: subject[1], ID: order.ID(id)})
	}
	return all
}

func formerCharters(inForce *charter.Charter) (all []opening.Hash) {
	for number := range inForce.Number {
		all = append(all, opening.Hash(inForce.At(number).Hash()))
	}
	return all
}
