package api_test

import (
	"bytes"
	"errors"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

func TestAnOrderThatIsPaidLaterWasNeverCalledRefused(t *testing.T) {
	home, away := startTwo(t)
	pay := order.Pay{To: home.at(bob), Amount: 1}
	phone := home.Network.Secret("phone")
	newcomer := home.Network.Secret("newcomer")

	amendment := home.Network.Sign(home.Network.Charter.Next(charter.Amendment{Region: new(home.Network.NewRegion(3))}).Draft())
	amended := must(home.Network.Charter.Amend(amendment))(t)
	wellInformed := must(client.New(client.Config{Charter: amended, Region: home.ID, Nodes: home.client.Nodes()}))(t)
	defer wellInformed.Close()

	for code, c := range map[client.Code]struct {
		order       *order.Signed
		first, then *client.Client
		meanwhile   func()
	}{
		client.CodeNotEntitled: {home.Sign(alice, pay, phone), home.client, home.client, func() {
			home.give(alice, order.AddKey{Key: phone.Key()})
		}},
		client.CodeUnknownAccount: {home.Sign(dave+1, pay, newcomer), home.client, home.client, func() {
			open := order.Open{Members: []order.Member{{Key: newcomer.Key()}}}
			must(home.client.Submit(home.ctx, home.Sign(charter.Treasury, open, home.officers.Registrars[0])))(t)
			home.give(alice, order.Pay{To: home.at(dave + 1), Amount: 1})
		}},
		client.CodeWrongRegion: {home.Sign(alice, pay, home.Member(alice)), away.client, home.client, func() {}},
		client.CodeNoRegion: {
			home.Sign(alice, order.Pay{To: charter.Address{Region: 3, Account: 1}, Amount: 1}, home.Member(alice)),
			wellInformed, wellInformed, func() { must(0, home.client.PostNotice(home.ctx, amendment))(t) },
		},
	} {
		_, err := c.first.Submit(home.ctx, c.order)
		if !errors.Is(err, client.ErrNotNow) || client.CodeOf(err) != code {
			t.Errorf("%s: the first answer was %s (%v)", code, client.CodeOf(err), err)
		}
		c.meanwhile()
		if _, err := c.then.Submit(home.ctx, c.order); err != nil {
			t.Errorf("%s: once the reason had passed: %v", code, err)
		}
	}
}

func TestAnOrderThatANewerNodeMightApplyIsNotRefused(t *testing.T) {
	r := start(t)
	signed := r.Sign(alice, order.Pay{To: r.at(bob), Amount: 1}, r.Member(alice))
	body := order.AppendBody(nil, signed.Body)
	unknownKind := append([]byte{0xff}, body[1:]...)
	for name, c := range map[string]struct {
		from, to []byte
		want     client.Answer
	}{
		"a later version": {[]byte("order v1"), []byte("order v2"), client.NotNow},
		"an unknown kind": {body, unknownKind, client.NotNow},
		"no order at all": {[]byte("order v1"), []byte("otter v1"), client.Refused},
	} {
		got := r.request("POST /v1/orders", "", bytes.Replace(signed.Bytes(), c.from, c.to, 1))
		if got.problem.Answer != c.want {
			t.Errorf("%s: %s", name, got.body)
		}
	}
}
