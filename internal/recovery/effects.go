package recovery

import (
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// A Party is the account that a correction is for: a purse by its home, and any other by its number.
type Party struct {
	Account charter.AccountID
	Home    charter.Address
	Anchor  charter.Anchor
}

// PartyTo returns the account that a correction is for, whether or not it is waived.
func PartyTo(c order.ExportCorrection) (party Party) {
	party.Account = ledger.PartyTo(c, func(home charter.Address, anchor charter.Anchor) charter.AccountID {
		party.Home, party.Anchor = home, anchor
		return charter.Treasury
	})
	return party
}

// An Effect is what some corrections do to one account, in all. Friends can pass money round so that
// one is credited with what another cannot pay, and registrars may want to freeze them first.
type Effect struct {
	Party
	Change charter.Amount
	// Debt is what the account will newly owe.
	Debt charter.Amount
}

// Effects returns the greatest gain first. Without books it finds no debts.
func Effects(corrections []order.ExportCorrection, books audit.Books) (effects []Effect) {
	places := map[Party]int{}
	for _, c := range corrections {
		party, change := PartyTo(c), -c.Amount
		if c.Waived {
			party = Party{}
		}
		if c.Remedy == order.CreditPayee {
			change = c.Amount
		}
		if _, met := places[party]; !met {
			places[party] = len(effects)
			effects = append(effects, Effect{Party: party})
		}
		effect := &effects[places[party]]
		effect.Change = bounded(effect.Change + change)
	}
	for i, effect := range effects {
		if books != nil {
			effects[i].Debt = max(-effect.Change-effect.holds(books), 0)
		}
	}
	slices.SortStableFunc(effects, func(a, b Effect) int { return cmp.Compare(b.Change, a.Change) })
	return effects
}

func (p Party) holds(books audit.Books) charter.Amount {
	view := ledger.View{Reader: books}
	account := view.Successor(p.Account)
	if p.Home.Region != 0 {
		purse, found := view.Anchored(p.Home, p.Anchor)
		if !found {
			return 0
		}
		account = purse
	}
	if _, exists := view.Account(account); !exists {
		return 0
	}
	return books.Balance(account)
}
