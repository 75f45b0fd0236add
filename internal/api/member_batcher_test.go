package api_test

import (
	"context"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// purse finds a member's travel purse, as their wallet would.
func (r *region) purse(traveller *client.Client) charter.AccountID {
	r.t.Helper()
	found := must(traveller.FindAccounts(r.ctx))(r.t)
	if len(found) != 1 {
		r.t.Fatalf("the traveller holds %v", found)
	}
	return must(r.Network.Charter.ParseAddress(found[0]))(r.t).Account
}

func TestAPurseIsLoadedSpentAbroadAndSentHome(t *testing.T) {
	home, away := startTwo(t)
	traveller := away.client.As(home.Member(alice))
	loaded := home.give(alice, order.LoadPurse{Region: away.ID, Amount: 400})
	must(away.client.HandIn(away.ctx, must(home.as(alice).Certificate(home.ctx, alice, *loaded.Export))(t)))(t)
	purse := away.purse(traveller)
	must(traveller.Send(away.ctx, purse, order.NewID(), order.Pay{To: away.at(bob), Amount: 150}))(t)
	if got := must(traveller.Account(away.ctx, purse))(t); got.Balance != 250 || got.Home != home.address(alice) || home.account(alice).Purses[0].Region != "r2" {
		t.Errorf("%+v", got)
	}
	sent := must(traveller.Send(away.ctx, purse, order.NewID(), order.SendHome{Region: away.ID}))(t)
	if sent.Export == nil || sent.Export.Destination != home.ID || home.give(alice, order.SendHome{Region: away.ID}).Export != nil {
		t.Errorf("%+v", sent)
	}
	sail(away, home)
	if got := home.account(alice); got.Balance != 850 || got.PendingCount != 0 {
		t.Errorf("%+v", got)
	}
}

func TestAStandingAllowanceTopsUpUntilItIsEnded(t *testing.T) {
	home, away := startTwo(t)
	traveller := away.client.As(home.Member(alice))
	home.give(alice, order.Standing{Region: away.ID, Cap: 500, Low: 50, High: 200})
	for range 2 {
		sail(home, away)
		sail(away, home)
	}
	held := must(traveller.Account(away.ctx, away.purse(traveller)))(t)
	want := client.Standing{From: home.address(alice), To: "r2", Low: 50, High: 200}
	if held.Balance != 200 || held.Standing[0] != want {
		t.Errorf("%+v", held)
	}
	home.give(alice, order.EndStanding{Region: away.ID})
	if want.Cap, want.Granted, want.Ended = 500, 200, true; home.account(alice).Standing[0] != want {
		t.Errorf("%+v", home.account(alice))
	}
}

func TestImportsOverACapWaitVisibly(t *testing.T) {
	home, away := startTwo(t)
	away.decree(order.SetCap{Source: home.ID, Cap: 100}, away.Network.Trustees[:2]...)
	home.give(alice, order.Pay{To: away.at(bob), Amount: 300})
	sail(home, away)
	must(away.as(bob).Pin(0).Account(away.ctx, bob))(t)
	status := must(away.operator.Pin(0).Status(away.ctx))(t)
	if peer := status.Peers[0]; peer.Held != 1 || *peer.Cap != 100 || peer.Known != 1 || peer.Decided != 0 || len(status.Alarms) != 1 {
		t.Errorf("%+v", status)
	}
	sail(away, home)
	pending := home.account(alice).Pending[0]
	if alone := must(home.as(alice).Export(home.ctx, alice, pending.ID))(t); !pending.Held || alone != pending {
		t.Errorf("the payer is told %+v, and %+v", pending, alone)
	}
	away.decree(must(away.client.Replacing(away.ctx, order.SetCap{Source: home.ID, Cap: 1000}))(t), away.Network.Trustees[:2]...)
	nodetest.Eventually(t, "the import", func(context.Context) bool { return away.account(bob).Balance == 1300 })
}

func TestRefundsAreTiedToTheirPaymentAtHomeAndAbroad(t *testing.T) {
	home, away := startTwo(t)
	home.give(alice, order.Pay{To: home.at(bob), Amount: 100})
	away.give(carol, order.Pay{To: home.at(bob), Amount: 100})
	sail(away, home)
	local, abroad := home.give(bob, order.Refund{Posting: 2, Amount: 60}), home.give(bob, order.Refund{Posting: 3, Amount: 60})
	if local.Export != nil || abroad.Export == nil || must(home.as(bob).Export(home.ctx, bob, *abroad.Export))(t).Purpose != "refund" {
		t.Errorf("%+v and %+v", local, abroad)
	}
	if line := home.history(bob, client.HistoryQuery{After: 3})[0]; line.Kind != client.KindRefundSent || line.Refunds != 2 {
		t.Errorf("%+v", line)
	}
	refused(home.as(bob).Send(home.ctx, bob, order.NewID(), order.Refund{Posting: 2, Amount: 41}))(t, "refund_too_large")
}

func TestRegistrarsRecoverFreezeAndCloseInPlainSight(t *testing.T) {
	r := start(t)
	secret, registrars := charter.NewSecret(), r.officers.Registrars
	phone, recovery := r.client.As(secret), order.Recover{Account: alice, Key: secret.Key()}
	r.turnsAway(client.CodeNotEntitled, func() (client.Receipt, error) {
		return r.client.Once().Send(r.ctx, charter.Treasury, order.NewID(), recovery, registrars[0])
	})
	r.decree(recovery, registrars...)
	refused(r.as(alice).Account(r.ctx, alice))(t, client.CodeForbidden)

	r.decree(order.Freeze{Account: alice, Frozen: true}, registrars[0])
	refused(phone.Send(r.ctx, alice, order.NewID(), order.Pay{To: r.at(bob), Amount: 1}))(t, "account_frozen")
	if got := must(phone.Account(r.ctx, alice))(t); got.State != "frozen" || len(got.Keys) != 1 {
		t.Errorf("%+v", got)
	}
	r.decree(order.Close{Account: alice}, registrars[0])
	lines := must(phone.History(r.ctx, alice, client.HistoryQuery{After: 1}))(t).Lines
	if len(lines) != 3 || lines[0].Kind != "recovered" || must(r.client.Payee(r.ctx, alice))(t).State != "closed" {
		t.Errorf("%+v", lines)
	}
}

func TestAnInvitationEnrolsOneMember(t *testing.T) {
	r := start(t)
	invitation, phone := charter.NewSecret(), charter.NewSecret()
	r.decree(order.Invite{Invitation: invitation.Key(), Name: "Ona"}, r.officers.Registrars[0])
	enrol := func(key charter.Key) (client.Receipt, error) {
		return r.client.Send(r.ctx, charter.Treasury, order.EnrolID(invitation.Key()), order.Enrol{Key: key}, invitation)
	}
	if opened := must(enrol(phone.Key()))(t).Opened; opened != r.address(5) || must(r.client.As(phone).Account(r.ctx, 5))(t).Name != "Ona" {
		t.Errorf("opened %s", opened)
	}
	refused(enrol(charter.NewSecret().Key()))(t, client.CodeInvitationUsed)
}

func TestOfficersWhoShareAnIDEachKeepTheirOwnReceipt(t *testing.T) {
	r := start(t)
	id := order.NewID()
	treasurer := r.client.As(r.officers.Treasurer)
	rogue := r.client.As(r.officers.Registrars[0])
	refused(rogue.Send(r.ctx, charter.Treasury, id, order.Freeze{Account: 99}))(t, "no_such_account")
	must(r.client.Send(r.ctx, charter.Treasury, id, order.Issue{Number: 2, Amount: 10}, r.Network.Trustees[:2]...))(t)
	pay := order.Pay{To: r.at(alice), Amount: 3}
	paid := must(treasurer.Send(r.ctx, charter.Treasury, id, pay))(t)
	refused(r.client.Send(r.ctx, charter.Treasury, id, order.Freeze{Account: 98}, r.officers.Registrars[1]))(t, "no_such_account")

	if found := must(treasurer.Order(r.ctx, charter.Treasury, id))(t); found.Refusal != "" || found.Balance != paid.Balance {
		t.Errorf("the treasurer looks up %+v, and was given %+v", found, paid)
	}
	if again := must(treasurer.Send(r.ctx, charter.Treasury, id, pay))(t); !again.Replayed || r.account(alice).Balance != opening+3 {
		t.Errorf("sent again, the payment gets %+v", again)
	}
	refused(rogue.Send(r.ctx, charter.Treasury, id, order.Freeze{Account: 97}))(t, client.CodeIDConflict)
}
