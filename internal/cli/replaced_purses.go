package cli

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// Home may replace a travel purse between two commands, and the second then acts for another account.

// replacedPurses returns those that an actor's account has replaced, oldest first, and whether there are more that its key may not read.
func (s *session) replacedPurses(by *actor) (purses []charter.AccountID, more bool, err error) {
	if by.account == charter.Treasury || s.addressOf(by) == by.key.Account {
		return nil, false, nil
	}
	account, err := by.Account(s.patience(), by.account)
	for _, written := range account.Replaced {
		address, err := s.charter.ParseAddress(written)
		if err != nil {
			return nil, false, err
		}
		purses = append(purses, address.Account)
	}
	return purses, account.ReplacedOthers, err
}

// withInherited returns an outbox in which what a replaced purse left counts as its successor's, to compare an order with.
// It asks the region only if some other account's order is like this one.
func (s *session) withInherited(box outbox, by *actor, unsent *order.Signed) (outbox, error) {
	for _, saved := range slices.Concat(box.abandoned, box.sending) {
		if saved.Region != unsent.Region || saved.Account == unsent.Account || saved.Account == charter.Treasury {
			continue
		}
		inherited := saved.Order
		inherited.Account = unsent.Account
		asOwn, err := inherited.With()
		if err != nil {
			return box, err
		}
		if alone := (outbox{abandoned: []*order.Signed{asOwn}}); alone.under(unsent) == nil && alone.checkNoTwin(unsent) == nil {
			continue
		}
		replaced, more, err := s.replacedPurses(by)
		if err != nil {
			return box, s.explainUnsent(err, unsent, saved.ID == unsent.ID, true)
		}
		if more || slices.Contains(replaced, saved.Account) {
			box.abandoned = append(slices.Clip(box.abandoned), asOwn)
		}
	}
	return box, nil
}
