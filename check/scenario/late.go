package scenario

import (
	"fmt"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// lateOrders has orders about limits, allowances, mandates, freezes and keys arrive after newer ones, while nodes fail.
func lateOrders(t *trial) {
	r, abroad := t.Regions()[0], t.Regions()[1]
	v := t.crowd.Visit(r)
	members, registrar := v.Open(5, float), crowd.Member{Address: v.Town.Treasury.Address, Secret: r.Registrar}
	terms := order.GiveMandate{Payee: members[0].Address.Account, Name: "rent", Cap: rent, Every: order.Year}
	daily := crowd.Supply
	t.trade(100)
	t.repeatUnderFaults(r, 20*time.Second, 0.5, func(t *trial) {
		daily -= 2
		t.overtake(members[0], members[0], "set_limit", order.SetLimit{Daily: daily - 1}, order.SetLimit{Daily: daily})
	}, func(t *trial) {
		allowance := order.Standing{Region: abroad.ID, Cap: 10, Low: 1, High: 2}
		t.overtake(members[1], members[1], fmt.Sprint("standing?region=", abroad.ID), allowance, order.EndStanding{Region: abroad.ID})
	}, func(t *trial) {
		t.overtake(members[2], members[2], "give_mandate", terms, order.EndMandate{Payee: terms.Payee, Name: terms.Name})
	}, func(t *trial) {
		v, freeze := t.crowd.Visit(r), order.Freeze{Account: members[3].Address.Account, Frozen: true}
		first := v.SignHavingSeen(registrar, t.seen(members[3], "freeze"), freeze)
		answer := v.Insist(first)
		t.Record.Expect(promise.LateOrders, answer.Answer == record.Applied, "a freeze that named the present version was told %s", answer.Code)
		t.overtake(registrar, members[3], "freeze", freeze, order.Freeze{Account: freeze.Account, Replaces: first.Digest()})
	}, func(t *trial) {
		v, key := t.crowd.Visit(r), charter.NewSecret().Key()
		late := v.Sign(members[4], order.AddKey{Key: key})
		if v.Insist(v.Sign(members[4], order.RevokeKey{Key: key})).Decided() {
			t.wait(0, 3)
			t.Record.Expect(promise.LateOrders, v.Insist(late).Answer != record.Applied, "a key was added after it had been revoked")
		}
	})
	t.finish()
}

// overtake signs an order about one of a member's settings, and sends it some time after a newer one.
func (t *trial) overtake(by, member crowd.Member, setting string, older, newer order.Body) {
	v := t.crowd.Visit(t.regionOf(member))
	late := v.SignHavingSeen(by, t.seen(member, setting), older)
	v.Insist(v.Sign(by, newer))
	t.wait(0, 3)
	answer := v.Insist(late)
	t.Record.Expect(promise.LateOrders, answer.Code == "superseded", "an order (%v) that a newer had overtaken was told %s %s", older.Kind(), answer.Answer, answer.Code)
}

func (t *trial) seen(member crowd.Member, setting string) order.Seen {
	var version client.SettingVersion
	request := rig.Request{Path: "/v1/seen/" + t.written(member) + "/" + setting, As: member.Secret}
	if !rig.Within(patience, func() bool {
		return crowd.Pick(t.Rand, t.regionOf(member).Machines()).Ask(time.Second, request).Into(&version)
	}) {
		rig.Fail("the version of %s cannot be read", setting)
	}
	return version.Seen
}
