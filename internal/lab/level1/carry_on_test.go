package level1

import (
	"testing"

	"kestrelsound.coop/islandline/internal/audit/audittest"
	"kestrelsound.coop/islandline/order"
)

func TestADeepAuditCarriesOnThroughATheftFromAPurseAndItsCure(t *testing.T) {
	d := beforeDisaster(t)
	hers, his := d.thiefAtAdasPurse()
	var auditor audittest.Auditor
	for _, step := range []func(){
		func() { his.Pay(d.cai, 20) },
		func() { his.Order(order.RevokeKey{Key: hers.Secret.Key()}) },
		func() { d.announce(d.Cure(1)) },
		d.Settle,
		func() { d.correct(d.holm) },
		func() { hers.Pay(d.cai, 1) },
	} {
		step()
		if err := auditor.Follow(d.Founding, d.holm.Books, false); err != nil {
			t.Fatal(err)
		}
	}
	if found := d.deep(d.holm); len(found) > 0 || hers.Balance() != 59 {
		t.Errorf("the purse holds %d, and the findings are %v", hers.Balance(), found)
	}
}
