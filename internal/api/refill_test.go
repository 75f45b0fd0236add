package api_test

import (
	"context"
	"reflect"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// closeVolumes restarts the nodes so that whatever has happened lies in closed volumes.
func (r *region) closeVolumes() {
	for id, config := range r.Configs {
		r.crash(id)
		config.VolumeBytes = 1
		r.Configs[id] = config
		r.restart(id)
		r.StartAll()
	}
	for _, n := range r.Nodes {
		nodetest.Eventually(r.t, "the volume to close", func(context.Context) bool {
			number, bytes := n.Store.OpenVolumeBytes()
			return number > 1 && bytes == 0
		})
	}
}

func TestANodeThatLacksHistoryAnswersRightlyOrSendsTheMemberOn(t *testing.T) {
	r := start(t)
	id := order.NewID()
	must(r.as(alice).Send(r.ctx, alice, id, order.Pay{To: r.at(bob), Amount: 5}))(t)
	export := *r.give(alice, order.Pay{To: charter.Address{Region: 2, Account: 1}, Amount: 1}).Export
	r.closeVolumes()

	reads := map[string]func(*client.Client) (any, error){
		"receipt": func(c *client.Client) (any, error) { return c.Order(r.ctx, alice, id) },
		"history": func(c *client.Client) (any, error) { return c.History(r.ctx, alice, client.HistoryQuery{}) },
		"dates":   func(c *client.Client) (any, error) { return c.History(r.ctx, alice, client.HistoryQuery{From: 1}) },
		"export":  func(c *client.Client) (any, error) { return c.Export(r.ctx, alice, export) },
		"balance": func(c *client.Client) (any, error) {
			account, err := c.Account(r.ctx, alice)
			return account.Balance, err
		},
	}
	want := map[string]any{}
	for name, read := range reads {
		want[name] = must(read(r.as(alice)))(t)
	}
	allow := r.LoseVolumes(1)
	first := r.as(alice).Pin(0).Once()
	for name, read := range reads {
		got, err := read(first)
		if code := client.CodeOf(err); code != client.CodeUnavailable && code != client.CodeBusy && (err != nil || !reflect.DeepEqual(got, want[name])) {
			t.Errorf("asked for the %s, it says %+v (%v)", name, got, err)
		}
		if got, err := read(r.as(alice)); err != nil || !reflect.DeepEqual(got, want[name]) {
			t.Errorf("asked for the %s, the region says %+v (%v)", name, got, err)
		}
	}
	if _, err := reads["receipt"](first); err == nil {
		t.Error("it still has the receipt")
	}
	status := func() client.Status { return must(r.operator.Pin(0).Status(r.ctx))(t) }
	if s := status(); s.Volumes == 0 || s.LackedCount() != s.Volumes {
		t.Errorf("of %d volumes it says that it lacks %v", s.Volumes, s.LackedVolumes)
	}

	allow()
	nodetest.Eventually(t, "it to fetch them", func(context.Context) bool { return status().LackedCount() == 0 })
	for name, read := range reads {
		if got, err := read(r.as(alice).Pin(0)); err != nil || !reflect.DeepEqual(got, want[name]) {
			t.Errorf("whole again, and asked for the %s, it says %+v (%v)", name, got, err)
		}
	}
}
