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

// wages pays Ben here and Cai abroad.
func (n *limited) wages(before, each charter.Amount) order.PayRun {
	return order.PayRun{Run: "may", Rows: []order.RunRow{{To: n.ben.Address(), Before: before, Amount: each}, {To: n.cai.Address(), Before: before, Amount: each}}}
}

func (n *limited) draft(body order.Body) *order.Signed {
	o := n.skerry.Sign(charter.Treasury, body).Order
	o.ID, o.NotAfter = order.NewDraftID(body.Kind()), n.Now+anHour
	signed, _ := o.Sign(n.Regions[1].Treasurer)
	return signed
}

func (n *limited) approve(draft *order.Signed) ledger.Receipt {
	approval, _ := draft.Order.Sign(n.Regions[1].Treasurer, n.Regions[1].Registrars[0])
	receipt, _, err := n.skerry.Submit(approval)
	if err != nil {
		n.Fatal(err)
	}
	return receipt
}

func TestARunsOrderPaysAllOrNoneAndOnlyOnTheSumsThatItStates(t *testing.T) {
	n := limitTreasury(t)
	dear, _ := n.draft(n.wages(0, 6000)).Order.Sign(n.Regions[1].Treasurer, n.Regions[1].Registrars[0])
	if _, _, err := n.skerry.Submit(dear); err != ledger.ErrUnaffordable {
		t.Errorf("a run that is too dear gives %v", err)
	}
	n.gets(n.skerry.Treasury().Order(n.wages(0, 51)), ledger.NeedsApproval)
	declined := n.draft(n.wages(0, 1))
	n.skerry.Submit(declined)
	n.gets(n.approve(declined), ledger.NeedsApproval)

	n.gets(n.approve(n.draft(n.wages(0, 10))), ledger.Accepted)
	n.skerry.Restart(n.skerry.Books)
	for _, before := range []charter.Amount{0, 9, 11} {
		n.gets(n.approve(n.draft(n.wages(before, 10))), ledger.AlreadyRun)
	}
	late := n.wages(10, 5)
	n.gets(n.skerry.Treasury().Order(late), ledger.AlreadyRun)
	late.Follows = 1
	n.gets(n.skerry.Treasury().Order(late), ledger.Accepted)
	n.gets(n.ben.Order(n.wages(0, 1)), ledger.Accepted) // Each payer has runs of its own.
	if n.Settle(); n.ben.Balance() != 1014 || n.cai.Balance() != 16 {
		t.Errorf("Ben has %d and Cai %d", n.ben.Balance(), n.cai.Balance())
	}
	n.isSound()
}

func TestARunCountsAgainstADailyLimit(t *testing.T) {
	n := limitTreasury(t)
	n.ben.Order(order.SetLimit{Daily: 30})
	n.gets(n.ben.Order(n.wages(0, 16)), ledger.OverDailyLimit)
	n.gets(n.ben.Order(n.wages(0, 15)), ledger.Accepted)
	n.gets(n.ben.Pay(n.cai, 1), ledger.OverDailyLimit)
	n.isSound()
}

func TestAProposalIsOneOrderAndAPayrollsNamesItsRun(t *testing.T) {
	n := limitTreasury(t)
	propose := func(bodies ...order.Body) ledger.Receipt {
		var proposal order.Propose
		for _, body := range bodies {
			proposal.Orders = n.draft(body).Append(proposal.Orders)
		}
		return n.skerry.Treasury().Order(proposal)
	}
	pay := order.Pay{To: n.cai.Address(), Amount: 1}
	n.gets(propose(pay, pay), ledger.NeedsRun)
	n.gets(propose(order.PayMany{Shares: []order.Share{{To: n.ben.Account, Amount: 1}}}), ledger.NeedsRun)
	n.gets(propose(pay), ledger.Accepted)
	n.gets(propose(n.wages(0, 1)), ledger.Accepted)
	respelt := n.wages(0, 1)
	respelt.Run = "2031 5"
	n.gets(propose(respelt), ledger.AlreadyRun)
	n.gets(n.skerry.Treasury().Order(respelt), ledger.AlreadyRun)
	n.isSound()
}

func TestTheDeepAuditFindsARunThatWasTamperedWithOrPaidTwice(t *testing.T) {
	const runTable, runSumTable, runPaymentTable ledger.Table = 100, 102, 103
	for table := runTable; table <= runPaymentTable; table++ {
		n := limitTreasury(t)
		n.gets(n.skerry.Treasury().Order(n.wages(0, 10)), ledger.Accepted)
		finds := func(code audit.Code) {
			t.Helper()
			if !slices.Contains(codes(n.findings()), code) {
				t.Errorf("with table %d changed, the findings are %v", table, n.findings())
			}
		}
		books, before := n.skerry.Books, n.skerry.Books.Clone()
		for key, value := range before.Scan(table, nil, nil) {
			changed := slices.Clone(value)
			changed[min(1, len(value)-1)] ^= 1
			books.Put(table, key, changed)
			finds(audit.ForgedAccount)
			books.Put(table, key, value)

			added := append(slices.Clone(key), 0)
			books.Put(table, added, value)
			finds(audit.ForgedAccount)
			books.Delete(table, added)
		}
		n.isSound()
		for key := range before.Scan(table, nil, nil) {
			books.Delete(table, key)
		}
		finds(audit.ForgedAccount)
		if table == runSumTable {
			n.gets(n.approve(n.draft(n.wages(0, 10))), ledger.Accepted)
			finds(audit.ForbiddenOrder)
		}
	}
}

func TestTheDeepAuditFindsARunThatAPursePaidAtLevel4(t *testing.T) {
	n := &limited{T: t, Network: ledgertest.NewAtLevel3(2)}
	n.skerry, n.holm = n.Ledgers[0], n.Ledgers[1]
	n.ben, n.cai = n.skerry.Member("ben", 1000), n.holm.Member("cai", 0)
	n.ben.Order(order.LoadPurse{Region: n.holm.ID, Amount: 100})
	n.Settle()
	wages := func(run string, follows uint64) ledger.Receipt {
		return n.ben.In(n.holm).Order(order.PayRun{Run: run, Follows: follows, Rows: []order.RunRow{{To: n.cai.Address(), Amount: 10}}})
	}
	n.gets(wages("april", 0), ledger.Accepted)
	atLevel3 := n.holm.Books.Clone()
	n.holm.Activate()
	n.gets(wages("may", 1), ledger.NotForVisitors)
	n.isSound()

	// These books say that they had activated, and have paid as if they had not.
	const levelTable ledger.Table = 60
	activated := n.holm.Books
	n.holm.Restart(atLevel3)
	n.gets(wages("may", 1), ledger.Accepted)
	for key, row := range activated.Scan(levelTable, nil, nil) {
		n.holm.Books.Put(levelTable, key, row)
	}
	if found := n.findings(); !slices.Contains(codes(found), audit.ForbiddenOrder) {
		t.Errorf("the findings are %v", found)
	}
}
