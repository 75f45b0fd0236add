package sale

import (
	"crypto/sha256"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// The wallets of the first two releases paid a sale under ids that do not name it. A migration
// names those sales as today's ids would, so that the payee's ledger refuses a second payment.

// Names returns what [order.ID.Sale] would give for the sale that a memo ends with: first by
// a link with that very memo, and then, if it tells of an item, by the sale's short code.
func Names(to charter.Address, amount charter.Amount, memo string) (names []uint64) {
	reference := NamedBy(memo)
	if reference == "" {
		return nil
	}
	for _, memo := range slices.Compact([]string{memo, "#" + reference}) {
		names = append(names, idOf(digest(to, amount, memo, reference), [sha256.Size]byte{}).Sale())
	}
	return names
}

const (
	// mostRefusals is far more than a member has met at one till.
	mostRefusals = 64
	// usualRefusals is as many as a ledger has time to try for each payment.
	usualRefusals = 4
)

// PaidBy returns the name of the sale that a payment is for, or zero. A phone's first visit after
// a migration still has the pages of one of those wallets, and from level 3 their ids name a sale too.
func PaidBy(c *charter.Charter, o *order.Order, pay order.Pay, atLevel3 bool) uint64 {
	if name := o.ID.Sale(); name != 0 || !atLevel3 {
		return name
	}
	return paidWithin(usualRefusals, c, o.ID, charter.Address{Region: o.Region, Account: o.Account}, pay.To, pay.Amount, pay.Memo)
}

// PaidEarlier returns the name of the sale that one of those wallets paid under an id, or zero.
func PaidEarlier(c *charter.Charter, id order.ID, payer, to charter.Address, amount charter.Amount, memo string) uint64 {
	return paidWithin(mostRefusals, c, id, payer, to, amount, memo)
}

func paidWithin(refusals int, c *charter.Charter, id order.ID, payer, to charter.Address, amount charter.Amount, memo string) uint64 {
	reference := NamedBy(memo)
	if reference == "" {
		return 0
	}
	tries := earlierTexts(new(textRoom), c, payer, to, amount, memo, reference)
	for n := range refusals {
		if ids := tries.nth(n); slices.Contains(ids[:], id) {
			return Names(to, amount, memo)[0]
		}
	}
	return 0
}

// EarlierTries returns the used ids under which those wallets would have paid the same sale from an order's account.
// They went on to an id only once the one before it was used.
func EarlierTries(c *charter.Charter, o *order.Order, pay order.Pay, isUsed func(order.ID) bool) (used []order.ID) {
	reference := NamedBy(pay.Memo)
	if reference == "" {
		return nil
	}
	payer := charter.Address{Region: o.Region, Account: o.Account}
	for _, memo := range slices.Compact([]string{pay.Memo, "#" + reference}) { // They leave out a link's item.
		tries := earlierTexts(new(textRoom), c, payer, pay.To, pay.Amount, memo, reference)
		for n := range mostRefusals {
			ids := tries.nth(n)
			found := slices.DeleteFunc(ids[:], func(id order.ID) bool { return !isUsed(id) })
			if len(found) == 0 {
				break
			}
			used = append(used, found...)
		}
	}
	return used
}

// tryTexts are what each of those wallets hashed for an id, up to the number of the try.
type tryTexts [2][]byte

type textRoom [2][usualText]byte

func earlierTexts(room *textRoom, c *charter.Charter, payer, to charter.Address, amount charter.Amount, memo, reference string) tryTexts {
	first := append(append(append(room[0][:0], `["islandline sale","`...), c.FormatAddress(to)...), '"')
	first = appendStrings(first, c.Currency.Number(amount), memo, reference)
	return tryTexts{first, appendTryOf(room[1][:0], c, digest(to, amount, memo, reference), payer)}
}

// nth returns each wallet's id for its nth try, from 0.
func (t tryTexts) nth(n int) [2]order.ID {
	first, second := nthTry(t[0], n), nthTry(t[1], n)
	return [...]order.ID{order.ID(first[:]), order.ID(second[:])}
}
