package outbox

import (
	"cmp"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/order"
)

// Flags belong to every command that sends an order.
type Flags struct {
	ID *order.ID `placeholder:"HEX" help:"The order's id, to send it again. It is never applied twice."`
	// Generation is not the charter's by default, since then a retry would pass for an order that no restore can have forgotten.
	Generation *uint32  `placeholder:"N" help:"With --id, in a region that has been restored: its generation when that id was first used."`
	NotAfter   Deadline `placeholder:"TIME" help:"Refuse the order if it has not been applied by then, or within a period such as 10m; or \"never\". Default: the end of the next hour."`

	derived bool
	// Unused, if set, is the id of a new order. The region has just said that no order has it.
	Unused order.ID `kong:"-"`
}

// Order returns the unsigned order that the flags ask for.
func (f Flags) Order(network charter.NetworkID, by *keyring.Actor, body order.Body) order.Order {
	id, generation := cmp.Or(f.Unused, order.NewID()), by.Region.Generation
	if f.ID != nil {
		id, generation = *f.ID, 0
	}
	if f.Generation != nil {
		generation = *f.Generation
	}
	return order.Order{Network: network, Region: by.Region.ID, Generation: generation, Account: by.AccountID, ID: id, Body: body}
}

// DerivedID is for an order that is named for what it does, and should be done again if a restore forgot it.
func DerivedID(by *keyring.Actor, id order.ID) Flags {
	return Flags{ID: &id, Generation: &by.Region.Generation, derived: true}
}
