package sale

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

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
	if !strings.Contains(memo, "#") { // Most payments are spared the pattern.
		return 0
	}
	reference := NamedBy(memo)
	if reference == "" {
		return 0
	}
	for n := range refusals {
		if ids := nthEarlier(c, payer, to, amount, memo, reference, n); slices.Contains(ids[:], id) {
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
		for n := range mostRefusals {
			ids := nthEarlier(c, payer, pay.To, pay.Amount, memo, reference, n)
			found := slices.DeleteFunc(ids[:], func(id order.ID) bool { return !isUsed(id) })
			if len(found) == 0 {
				break
			}
			used = append(used, found...)
		}
	}
	return used
}

// nthEarlier returns each of those wallets' id for its nth try, from 0.
func nthEarlier(c *charter.Charter, payer, to charter.Address, amount charter.Amount, memo, reference string, n int) [2]order.ID {
	first := sha256.Sum256(fmt.Appendf(nil, `["islandline sale","%s","%s","%s","%s",%d]`,
		c.FormatAddress(to), c.Currency.Number(amount), inJSON.Replace(memo), reference, n))
	second := nthTry(c, digest(to, amount, memo, reference), payer, n)
	return [...]order.ID{order.ID(first[:]), order.ID(second[:])}
}

// inJSON escapes what JavaScript does of a memo, which has no control characters.
var inJSON = strings.NewReplacer(`\`, `\\`, `"`, `\"`)
