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

// limitTreasury gives Skerry's treasury 10,000, of which one officer may spend 100 a day.
func limitTreasury(t *testing.T) *limited {
	n := &limited{T: t, Network: ledgertest.New(2)}
	n.skerry, n.holm = n.Ledgers[0], n.Ledgers[1]
	n.ben, n.cai = n.skerry.Member("ben", 1000), n.holm.Member("cai", 0)
	n.skerry.AsTrustees(order.Issue{Number: 2, Amount: 10_000})
	n.skerry.Unload([][]byte{n.SetTreasuryLimit(100)})
	n.Settle()
	return n
}

func TestEveryWayOutOfATreasuryTakesTwoOfficersAboveTheLimit(t *testing.T) {
	n := limitTreasury(t)
	treasury, officers := n.skerry.Treasury(), n.Regions[1]
	n.ben.Pay(treasury, 500)
	ways := []order.Body{
		order.Pay{To: n.ben.Address(), Amount: 16},
		order.Pay{To: n.cai.Address(), Amount: 16},
		order.Pay{To: n.holm.Treasury().Address(), Amount: 16},
		order.PayMany{Shares: []order.Share{{To: n.ben.Account, Amount: 8}, {To: n.ben.Account, Amount: 8}}},
		order.Refund{Posting: uint64(len(n.skerry.Books.Postings(charter.Treasury))), Amount: 16},
		order.Standing{Region: 2, Cap: 16, Low: 1, High: 1},
	}
	each := func(want ledger.Refusal, signers ...*charter.Secret) {
		t.Helper()
		for _, way := range ways {
			n.gets(n.skerry.Order(charter.Treasury, way, signers...), want)
		}
	}
	each(ledger.Accepted, officers.Treasurer, officers.Registrars[0]) // It uses none of the limit.
	each(ledger.Accepted, officers.Treasurer)
	n.gets(treasury.Pay(n.ben, 16), ledger.Accepted) // The allowance has yet to be drawn.
	each(ledger.NeedsApproval, officers.Treasurer)
	each(ledger.NeedsApproval, officers.Treasurer, officers.Operator, n.Trustees[0], n.Regions[2].Treasurer, n.ben.Secret)
	each(ledger.Accepted, officers.Treasurer, officers.Registrars[1])

	twice := n.skerry.Sign(charter.Treasury, ways[0], officers.Treasurer)
	twice.Signers = append(twice.Signers, twice.Signers[0])
	receipt, _, _ := n.skerry.Submit(twice)
	n.gets(receipt, ledger.NeedsApproval)
	if _, _, err := n.skerry.Submit(n.skerry.Sign(charter.Treasury, ways[0], officers.Registrars...)); err == nil {
		t.Error("two registrars spend with no treasurer")
	}
	n.gets(treasury.Order(order.AddKey{Key: n.ben.Secret.Key()}), ledger.NotForTreasury)
	n.gets(n.skerry.Order(charter.Treasury, order.LoadPurse{Region: 2, Amount: 1}, officers.Treasurer), ledger.NotForTreasury)
	n.gets(treasury.Order(order.SetLimit{}), ledger.NotForTreasury)

	n.skerry.Restart(n.skerry.Books)
	n.Now += 23 * anHour
	n.gets(treasury.Pay(n.ben, 5), ledger.NeedsApproval)
	n.Now += anHour
	n.gets(treasury.Pay(n.ben, 100), ledger.Accepted)
	n.skerry.Unload([][]byte{n.SetTreasuryLimit(150)})
	n.gets(treasury.Pay(n.ben, 51), ledger.NeedsApproval)
	n.gets(treasury.Pay(n.ben, 50), ledger.Accepted)
	n.Settle()
	n.isSound()
}

func TestADraftThatIsSentWithOneSignatureIsDeclinedForGood(t *testing.T) {
	n := limitTreasury(t)
	o := n.skerry.Sign(charter.Treasury, order.Pay{To: n.ben.Address(), Amount: 1}).Order
	o.ID = o.ID.AsDraft(order.KindPay)
	draft, _ := o.Sign(n.Regions[1].Treasurer)
	for range 2 {
		receipt, _, _ := n.skerry.Submit(draft)
		n.gets(receipt, ledger.NeedsApproval)
		draft, _ = o.Sign(n.Regions[1].Treasurer, n.Regions[1].Registrars[0])
	}
	n.gets(n.ben.Order(order.Propose{}), ledger.OnlyForTreasury)
	n.isSound()
}

// forget deletes Skerry's row with a key, in whichever table has it.
func (n *limited) forget(key []byte) {
	for table := range ledger.Table(128) {
		if n.skerry.Books.Get(table, key) != nil {
			n.skerry.Books.Delete(table, key)
		}
	}
}

func TestTheDeepAuditFindsATreasuryLimitThatWasNotKept(t *testing.T) {
	for want, tamper := range map[audit.Code]func(*limited){
		audit.ForbiddenOrder: func(n *limited) {
			n.skerry.Treasury().Pay(n.ben, 100)
			for row := range n.skerry.Books.Scan(112, nil, nil) {
				defer n.skerry.Treasury().Pay(n.ben, 100)
				defer n.skerry.Books.Delete(112, slices.Clone(row))
			}
		},
		audit.UndeservedRefusal: func(n *limited) {
			n.skerry.Treasury().Order(order.Pay{To: charter.Address{Region: 1, Account: 999}, Amount: 1})
			n.skerry.Books.Events[len(n.skerry.Books.Events)-1].Receipt.Refusal = ledger.NeedsApproval
		},
	} {
		n := limitTreasury(t)
		if tamper(n); !slices.Contains(codes(n.findings()), want) {
			t.Errorf("the findings are %v, want %s", n.findings(), want)
		}
	}
}

func TestOneTreasurerCannotBuryTheOthersInProposals(t *testing.T) {
	n := limitTreasury(t)
	propose := func() ledger.Receipt { return n.skerry.Treasury().Order(order.Propose{Title: "wages"}) }
	listed := func() []ledger.Proposal { return n.skerry.View.Proposals(n.Charter.Region(1).Treasurers, n.Now) }
	for range ledger.MaxProposals {
		n.gets(propose(), ledger.Accepted)
	}
	n.gets(propose(), ledger.TooManyProposals)
	if len(listed()) != ledger.MaxProposals {
		t.Errorf("%d are listed", len(listed()))
	}
	n.Now += 7*24*anHour + 1
	n.gets(propose(), ledger.Accepted)
	if recent := listed(); len(recent) != 1 || n.skerry.View.Proposed(recent[0]).Title != "wages" {
		t.Errorf("a week later, these are listed: %v", recent)
	}
	n.isSound()
}

func TestOneTreasurersAllowanceCountsAgainstHisLimitAsItIsDrawn(t *testing.T) {
	n := limitTreasury(t)
	treasury, abroad := n.skerry.Treasury(), n.holm.Treasury()
	drawn := func(want charter.Amount) {
		t.Helper()
		carriedOut(abroad, order.Pay{To: n.cai.Address(), Amount: 9000}) // To be refused makes it ask.
		if n.Settle(); abroad.Balance() != want {
			t.Fatalf("the other treasury has drawn %d, want %d", abroad.Balance(), want)
		}
	}
	n.gets(treasury.Order(order.Standing{Region: 2, Cap: 100, Low: 100, High: 100}), ledger.Accepted)
	n.Now += 25 * anHour
	n.gets(treasury.Pay(n.ben, 70), ledger.Accepted)
	n.gets(abroad.Order(order.Standing{Region: 1, Cap: 1, Low: 1, High: 1}), ledger.Accepted)
	n.skerry.Restart(n.skerry.Books.Clone())
	n.holm.Sail(n.skerry)
	n.skerry.Sail(n.holm)
	n.Settle()
	if abroad.Balance() != 30 {
		t.Fatalf("the other treasury has drawn %d, and the limit left 30", abroad.Balance())
	}
	n.gets(treasury.Pay(n.ben, 1), ledger.NeedsApproval)

	n.Now += 25 * anHour
	n.gets(abroad.Pay(n.cai, 1), ledger.Accepted)
	drawn(99)
	n.gets(treasury.Pay(n.ben, 31), ledger.NeedsApproval)

	officers := n.Regions[1]
	n.gets(n.skerry.Order(charter.Treasury, order.Standing{Region: 2, Cap: 900, Low: 500, High: 500}, officers.Treasurer, officers.Registrars[0]), ledger.Accepted)
	drawn(500)
	n.gets(treasury.Pay(n.ben, 30), ledger.Accepted)
	n.isSound()
}
