package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/knownbug"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func TestAResentOrderLeavesALaterLimitFromAnotherMachine(t *testing.T) {
	if knownbug.StillFails(t, "resend-undoes-an-order-from-another-machine", "50000 has passed a limit of 500") {
		return
	}
	network := ledgertest.New(1)
	skerry := network.Ledgers[0]
	fisher, weaver := skerry.Member("fisher", 1000_00), skerry.Member("weaver", 0)
	saved := skerry.Sign(charter.Treasury, order.GrantLimit{Account: fisher.Account}, network.Regions[1].Registrars[0])
	network.Now += 60_000
	skerry.AsRegistrars(order.GrantLimit{Account: fisher.Account, Daily: 5_00})
	skerry.Submit(saved)
	fisher.Order(order.Pay{To: weaver.Address(), Amount: 500_00})
	if got := weaver.Balance(); got != 0 {
		t.Errorf("%d has passed a limit of 500", got)
	}
}

func TestARefundInDoubtAcrossARollbackPaysNobodyElseAtLevel2(t *testing.T) {
	if knownbug.StillFails(t, "an-undated-refund-outlives-a-rollback", "Dee holds 100") {
		return
	}
	refundAcrossARollback(tellOf(t, ledgertest.NewAtLevel2(2)), false, ledger.NotRefundable)
}
