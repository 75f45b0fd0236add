package ledger

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/opening"
)

// This release has no budgets and no names for histories, no order names the one that it replaces, and an invitation does not say who made it.

func (a *Account) budget() uint16                             { return 0 }
func (v View) numbering() uint32                              { return 0 }
func (v View) lastOrders() []opening.LastOrder                { return nil }
func (i *invitation) madeBy(in *charter.Region) []charter.Key { return in.Registrars }

// Nor does an amendment name the charter that it amends.
func formerCharters(*charter.Charter) []opening.Hash { return nil }
