package audit_test

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// openUnclaimed has one of Skerry's registrars open accounts under some members' placeholders.
func (n *limited) openUnclaimed(registrar int, members ...byte) ledger.Receipt {
	var open order.Open
	for _, member := range members {
		open.Members = append(open.Members, order.Member{Key: order.MemberHash{member}.Placeholder(), Name: "A member"})
	}
	return n.skerry.Order(charter.Treasury, open, n.Regions[1].Registrars[registrar])
}

func TestAPlaceholderOpensAnotherAccountOnlyOnceItsLastIsClosed(t *testing.T) {
	n := limitTreasury(t)
	registrars := n.Regions[1].Registrars
	first := charter.AccountID(n.openUnclaimed(0, 1, 2).Number)
	n.gets(n.openUnclaimed(1, 3, 2), ledger.AlreadyOpened)
	n.gets(n.openUnclaimed(1, 3, 3), ledger.AlreadyOpened)

	claim := order.Recover{Account: first, Key: n.Secret("her phone").Key()}
	n.gets(n.skerry.Order(charter.Treasury, claim, registrars...), ledger.Accepted)
	n.gets(n.skerry.Order(charter.Treasury, order.Close{Account: first + 1}, registrars...), ledger.Accepted)
	n.skerry.Restart(n.skerry.Books)
	n.gets(n.openUnclaimed(1, 1), ledger.AlreadyOpened)
	n.gets(n.openUnclaimed(1, 3, 2), ledger.Accepted)
	n.skerry.Restart(n.skerry.Books)
	n.gets(n.openUnclaimed(0, 2), ledger.AlreadyOpened)
	n.Settle()
	n.isSound()
}

func TestNobodyKeepsAMemberOutByListingHerPlaceholder(t *testing.T) {
	n := limitTreasury(t)
	key := order.MemberHash{1}.Placeholder()
	n.gets(n.ben.Order(order.AddKey{Key: key}), ledger.Accepted)
	n.gets(n.skerry.Treasury().Order(order.AddKey{Key: key, ReadOnly: true}), ledger.Accepted)
	n.skerry.Restart(n.skerry.Books)
	n.gets(n.openUnclaimed(0, 1), ledger.Accepted)
	n.Settle()
	n.isSound()
}

func TestAPlaceholderOpensTwoAccountsOnlyAtLevel1(t *testing.T) {
	n := &limited{T: t, Network: ledgertest.NewAtLevel1(2)}
	n.skerry, n.holm = n.Ledgers[0], n.Ledgers[1]
	n.gets(n.openUnclaimed(0, 1), ledger.Accepted)
	n.gets(n.openUnclaimed(1, 1), ledger.Accepted)
	n.skerry.Activate()
	n.gets(n.openUnclaimed(1, 1), ledger.AlreadyOpened)
	n.Settle()
	n.isSound()
}

func TestTheDeepAuditJudgesOpeningsUnderAPlaceholder(t *testing.T) {
	for want, second := range map[audit.Code]byte{audit.ForbiddenOrder: 1, audit.UndeservedRefusal: 2} {
		n := limitTreasury(t)
		n.openUnclaimed(0, 1)
		n.openUnclaimed(1, second)
		receipt := &n.skerry.Books.Events[len(n.skerry.Books.Events)-1].Receipt
		receipt.Refusal = ledger.AlreadyOpened - receipt.Refusal // The other answer.
		if !slices.Contains(codes(n.findings()), want) {
			t.Errorf("the findings are %v, want %s", n.findings(), want)
		}
	}
}
