package api_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/knownbug"
	"kestrelsound.coop/islandline/order"
)

func TestAStrangerCannotLearnTheAmountOfALonePaymentToAnotherRegion(t *testing.T) {
	if knownbug.StillFails(t, "statements-give-away-a-lone-amount", `a caller with no key reads that 137 was paid`) {
		return
	}
	r := start(t)
	r.give(alice, order.Pay{To: charter.Address{Region: 2, Account: bob}, Amount: 137})
	must(r.operator.Statement(r.ctx))(t)
	for _, notice := range must(r.client.Notices(r.ctx))(t) {
		note, _ := certificate.OpenNotice(r.Network.Charter, notice)
		if statement, ok := note.(*certificate.Statement); ok && statement.Pair(2).Exported.Sum == 137 {
			t.Error("a caller with no key reads that 137 was paid to region 2")
		}
	}
}
