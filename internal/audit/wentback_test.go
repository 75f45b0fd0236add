package audit_test

import (
	"reflect"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/order"
)

func TestARecoveryListsByPayeeWhatGoesBackToItsPayers(t *testing.T) {
	d := beforeDisaster(t)
	d.cai.Order(order.Pay{To: charter.Address{Region: d.skerry.ID, Account: 999}, Amount: 1}) // It is refused for another reason.
	d.cai.Pay(d.ada, 2)
	d.Settle()
	backup := d.skerry.Books.Clone()
	d.cai.Pay(d.ben, 4) // Its outcome leaves, so a correction puts it back.
	d.Settle()
	d.cai.Pay(d.ada, 8)
	d.cai.Pay(d.ben, 30)
	d.cai.Pay(d.ada, 16)
	d.cai.Order(order.LoadPurse{Region: d.skerry.ID, Amount: 3})
	d.holm.Sail(d.skerry)
	d.holm.Unload(d.restore(d.skerry, backup))

	cai := d.cai.Address()
	want := []recovery.WentBack{
		{Payee: d.ben.Account, Count: 1, Amount: 30, First: []recovery.Payment{{Payer: cai, Amount: 30}}},
		{Payee: d.ada.Account, Count: 2, Amount: 24, First: []recovery.Payment{{Payer: cai, Amount: 8}, {Payer: cai, Amount: 16}}},
	}
	if got := d.plan(d.skerry).WentBack; !reflect.DeepEqual(got, want) {
		t.Errorf("while they are pending, it lists %+v", got)
	}
	d.correct(d.skerry)
	d.ends(102, 104, 94)
	if got := d.plan(d.skerry).WentBack; !reflect.DeepEqual(got, want) {
		t.Errorf("once they are back, it lists %+v", got)
	}
	if got := d.plan(d.holm).WentBack; got != nil {
		t.Errorf("a region that lost nothing lists %+v", got)
	}
}
