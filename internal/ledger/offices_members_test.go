package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func TestAFilesLateOpeningGivesNobodyASecondAccount(t *testing.T) {
	const want = ledger.AlreadyMember
	n := ledgertest.New(1)
	region := n.Ledgers[0]
	open := func(registrar int, names ...string) ledger.Refusal {
		var body order.Open
		for _, name := range names {
			body.Members = append(body.Members, order.Member{Key: n.Secret(name[:2]).Key(), Name: name})
		}
		secret := n.Regions[1].Registrars[registrar]
		named := region.Sign(charter.Treasury, body, secret).Order
		named.ID = ledger.OpeningID(body, "")
		signed, err := named.Sign(secret)
		if err != nil {
			t.Fatal(err)
		}
		receipt, _, err := region.Submit(signed)
		if err != nil {
			t.Fatal(err)
		}
		return receipt.Refusal
	}
	for _, names := range [][]string{{"Ann", "Bo", "Cy"}, {"Ann", "Bo", "Cy"}, {"Ann, savings"}} {
		if got := open(0, names...); got != ledger.Accepted {
			t.Errorf("opening %q is %s", names, got.Code())
		}
	}
	if got := open(1, "Di", "Bo"); got != want {
		t.Errorf("another file with Bo is %s, want %s", got.Code(), want.Code())
	}
}
