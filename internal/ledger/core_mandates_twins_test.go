package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/internal/lab/knownbug"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func TestMandatesThatDifferOnlyInSpellingAreOneToThePayeesOwnOrders(t *testing.T) {
	if knownbug.StillFails(t, "old-twin-mandates-can-both-be-collected", "both spellings were collected") {
		return
	}
	network := ledgertest.New(1)
	region := network.Ledgers[0]
	payer, payee := region.Member("payer", 100), region.Member("payee", 0)
	const typed, pasted = "b\u00e5tplass", "ba\u030atplass"
	for _, name := range []string{typed, pasted} {
		region.Order(payer.Account, order.GiveMandate{Payee: payee.Account, Name: name, Cap: 20, Every: order.Year}, payer.Secret)
	}
	taken := 0
	for _, name := range []string{typed, pasted} {
		collect := order.Collect{Name: name, Period: order.Year.At(network.Now), Rows: []order.Charge{{From: payer.Account, Amount: 20}}}
		taken += int(region.Order(payee.Account, collect, payee.Secret).Number)
	}
	switch taken {
	case 0:
		t.Error("nothing was collected")
	case 2:
		t.Error("both spellings were collected")
	}
}
