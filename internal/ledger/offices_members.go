package ledger

import (
	"crypto/sha256"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// OpeningID names an opening for its members, and for the address of a closed account that it comes after, if any.
// An opening that is so named and comes after none gives no member a second account.
func OpeningID(open order.Open, after string) order.ID {
	digest := sha256.Sum256(order.AppendBody([]byte(after), open))
	return order.ID(digest[:])
}

// mostHoldings bounds the work for one key, which anyone can add to any number of accounts.
const mostHoldings = 64

// EverHeldBy returns the members' accounts that have or once had a key, oldest first.
func (v View) EverHeldBy(key charter.Key) (accounts []Account) {
	for _, id := range v.everListing(key, mostHoldings) {
		if account, _ := v.Account(id); !account.Visitor() && id != charter.Treasury {
			accounts = append(accounts, account)
		}
	}
	return accounts
}

// opensAMemberAgain reports whether an opening that is named for its members has one whose key has opened an account of that name.
func (l *Ledger) opensAMemberAgain(id order.ID, open order.Open) bool {
	return id == OpeningID(open, "") && slices.ContainsFunc(open.Members, func(member order.Member) bool {
		return slices.ContainsFunc(l.view.EverHeldBy(member.Key), func(account Account) bool {
			return account.Keys[0].Key == member.Key && account.Name == member.Name
		})
	})
}
