package api_test

import (
	"errors"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

func TestAConflictBringsTheFirstReceiptIfOnlyTheDeadlineDiffers(t *testing.T) {
	r := start(t)
	const far = charter.Time(1) << 46
	registrar := r.Network.Regions[1].Registrars[0]
	for _, c := range []struct {
		account     charter.AccountID
		key         *charter.Secret
		body, other order.Body
		refusal     client.Code
	}{
		{alice, r.Member(alice), order.Pay{To: r.at(bob), Amount: 1}, order.Pay{To: r.at(bob), Amount: 2}, ""},
		{alice, r.Member(alice), order.Pay{To: r.at(bob), Amount: 9999}, order.Pay{To: r.at(bob), Amount: 2}, client.CodeInsufficientFunds},
		{charter.Treasury, registrar, order.Freeze{Account: dave, Frozen: true}, order.Freeze{Account: bob, Frozen: true}, ""},
	} {
		id := order.NewID()
		send := func(body order.Body, notAfter charter.Time) (client.Receipt, *client.Problem) {
			unsigned := r.Sign(c.account, body, c.key).Order
			unsigned.ID, unsigned.NotAfter = id, notAfter
			receipt, err := r.client.As(c.key).Submit(r.ctx, must(unsigned.Sign(c.key))(t))
			problem, _ := errors.AsType[*client.Problem](err)
			return receipt, problem
		}
		first, _ := send(c.body, far)
		if first.Replayed = true; first.ID != id || first.Refusal != c.refusal {
			t.Fatalf("the first answer is %+v", first)
		}
		if _, p := send(c.body, far+1); p == nil || p.Code != client.CodeIDConflict || p.Differs != client.InDeadline || p.Earlier == nil || *p.Earlier != first {
			t.Errorf("under another deadline a %s gets %#v, and first got %+v", c.body.Kind(), p, first)
		}
		if _, p := send(c.other, far); p == nil || p.Differs != client.InContent || p.Earlier != nil {
			t.Errorf("another %s gets %#v", c.body.Kind(), p)
		}
	}
}

func TestAPurseReplaysTheOrdersOfTheOneItReplacedAndShowsItsBalanceOnlyToItsKeys(t *testing.T) {
	r := start(t)
	const old, successor = dave + 1, dave + 2
	kept, later, gone := r.Network.Secret("kept"), r.Network.Secret("later"), r.Network.Secret("gone")
	found, decline := r.purseHome(t)
	found(kept.Key(), later.Key(), gone.Key())
	must(r.client.As(gone).Send(r.ctx, old, order.NewID(), order.RevokeKey{Key: later.Key()}))(t) // So it may not read the old purse.
	decline(later.Key())
	r.give(alice, order.Pay{To: r.at(old), Amount: 7})
	id, pay := order.NewID(), order.Pay{To: r.at(bob), Amount: 5}
	first := must(r.client.As(kept).Send(r.ctx, old, id, pay))(t)
	found(kept.Key(), later.Key())
	r.give(alice, order.Pay{To: r.at(successor), Amount: 50})

	for key, readable := range map[*charter.Secret]int{kept: 1, later: 0} {
		as := r.client.As(key)
		for _, got := range []client.Receipt{must(as.Send(r.ctx, successor, id, pay))(t), must(as.Order(r.ctx, successor, id))(t)} {
			if got.Time != first.Time || got.BalanceWithheld != (key == later) || (got.Balance == first.Balance) != (key == kept) {
				t.Errorf("the receipt is %+v, and was %+v", got, first)
			}
		}
		if replaced := must(as.Account(r.ctx, successor))(t).Replaced; len(replaced) != readable {
			t.Errorf("it has replaced %v, want %d", replaced, readable)
		}
	}
	if got := r.account(bob).Balance; got != 1005 {
		t.Errorf("the payee has %d", got)
	}
}
