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

// runPayroll pays Ben under a payroll's id. With a second officer, it is a proposal that has been approved.
func (n *limited) runPayroll(amount charter.Amount, signers ...*charter.Secret) ledger.Receipt {
	o := n.skerry.Sign(charter.Treasury, order.Pay{To: n.ben.Address(), Amount: amount}).Order
	if o.ID = (order.ID{}).AsPayroll(); len(signers) > 1 {
		o.ID = o.ID.AsDraft(order.KindPay)
	}
	signed, _ := o.Sign(signers...)
	receipt, _, err := n.skerry.Submit(signed)
	if err != nil {
		n.Fatal(err)
	}
	return receipt
}

func TestOnlyTheFirstRunOfAPayrollsPartCanPayIt(t *testing.T) {
	runs := []string{"direct", "approved", "a colleague's"}
	for amount, answer := range map[charter.Amount]ledger.Refusal{10: ledger.Accepted, 20_000: ledger.InsufficientFunds} {
		for i, first := range runs {
			for _, second := range slices.Concat(runs[:i], runs[i+1:]) {
				n := limitTreasury(t)
				officers, colleague, entry := n.Regions[1], n.Secret("colleague"), *n.Charter.Region(1)
				entry.Treasurers = []charter.Key{officers.Treasurer.Key(), colleague.Key()}
				n.skerry.Unload([][]byte{n.Amend(entry), n.SetTreasuryLimit(20_000)})
				signers := map[string][]*charter.Secret{
					"direct": {officers.Treasurer}, "approved": {officers.Treasurer, officers.Registrars[0]}, "a colleague's": {colleague},
				}
				n.gets(n.runPayroll(amount, signers[first]...), answer)
				n.skerry.Restart(n.skerry.Books)
				n.gets(n.runPayroll(9, signers[second]...), ledger.AlreadyRun)
				n.gets(n.runPayroll(amount, signers[first]...), answer)
				n.Settle()
				n.isSound()
			}
		}
	}
}

// forget deletes Skerry's row with a key, in whichever table has it.
func (n *limited) forget(key []byte) {
	for table := range ledger.Table(128) {
		if n.skerry.Books.Get(table, key) != nil {
			n.skerry.Books.Delete(table, key)
		}
	}
}

func TestTheDeepAuditFindsAPayrollThatWasPaidDirectlyAndByApproval(t *testing.T) {
	n := limitTreasury(t)
	officers, id := n.Regions[1], order.ID{}.AsPayroll()
	n.runPayroll(10, officers.Treasurer)
	n.forget(id[:])
	n.gets(n.runPayroll(10, officers.Treasurer, officers.Registrars[0]), ledger.Accepted)
	if !slices.Contains(codes(n.findings()), audit.ForbiddenOrder) {
		t.Errorf("the findings are %v", n.findings())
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
