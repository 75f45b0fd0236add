package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/internal/lab/knownbug"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func TestAPlainPhonesKeyOnlyPaysUnderALimitAtLevel2(t *testing.T) {
	if knownbug.StillFails(t, "a-plain-phones-key-has-every-right-at-level-2", `(?s)add_key is accepted.*set_limit is accepted.*paid with no limit`) {
		return
	}
	d := beforeDisasterIn(t, ledgertest.NewAtLevel2(2))
	phone := d.ada
	phone.Secret = d.secondKey().Secret
	d.ada.Order(order.SetLimit{Daily: 10})
	isAccepted := func(body order.Body) bool {
		receipt, _, err := d.skerry.Submit(d.skerry.Sign(phone.Account, body, phone.Secret))
		return err == nil && receipt.Refusal == ledger.Accepted
	}
	t.Log("the key is confined:", isAccepted(order.ConfineKey{Key: phone.Secret.Key()}))

	for _, body := range []order.Body{order.AddKey{Key: d.Secret("thief").Key()}, order.SetLimit{}} {
		if isAccepted(body) {
			t.Errorf("the phone's %s is accepted", body.Kind())
		}
	}
	d.skerry.AsRegistrars(order.GrantLimit{Account: d.ada.Account})
	if isAccepted(order.Pay{To: d.ben.Address(), Amount: 50}) {
		t.Error("the phone's key paid with no limit")
	}
}
