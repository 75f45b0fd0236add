package scenario

import (
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// passes shows every node passes that must read nothing, while nodes fail.
func passes(t *trial) {
	r := t.Regions()[0]
	var steps []func(*trial)
	for _, member := range t.crowd.Visit(r).Open(3, float) {
		steps = append(steps, func(t *trial) { t.showPasses(member) })
	}
	t.trade(60)
	t.repeatUnderFaults(r, 15*time.Second, 0.5, steps...)
	t.finish()
}

// showPasses gives a member a new key, tries its passes, and revokes it.
func (t *trial) showPasses(member crowd.Member) {
	home, away := t.Regions()[0], t.Regions()[1]
	v, reader := t.crowd.Visit(home), charter.NewSecret()
	request := func(key *charter.Secret, in *rig.Region, lasting time.Duration) rig.Request {
		pass := client.SignPass(key, t.Charter().Network, in.ID, charter.TimeOf(time.Now().Add(lasting)))
		return rig.Request{Path: "/v1/accounts/" + t.written(member) + crowd.Pick(t.Rand, []string{"", "/history"}) + "?pass=" + pass.String()}
	}
	readsNothing := func(which string, request rig.Request) {
		each(home.Machines(), func(m *rig.Machine) {
			t.Record.Expect(promise.Passes, m.Ask(time.Second, request).Problem != nil, "%s let %s read %s", m.Name, which, t.written(member))
		})
	}
	v.Must(v.Sign(member, order.AddKey{Key: reader.Key(), ReadOnly: true}))
	good := request(reader, home, 23*time.Hour)
	reads := rig.Within(patience, func() bool { return v.AnyMachine().Ask(time.Second, good).Problem == nil })
	t.Record.Expect(promise.Passes, reads, "a pass of 23 hours never read %s", t.written(member))
	readsNothing("a pass of 25 hours", request(reader, home, 25*time.Hour))
	readsNothing("an expired pass", request(reader, home, -10*time.Minute))
	readsNothing("a pass for another region", request(reader, away, time.Hour))
	readsNothing("a neighbour's pass", request(v.Town.Rich[0].Secret, home, time.Hour))
	each(home.Machines(), func(m *rig.Machine) { m.Ask(time.Second, good) }) // A node may remember it.
	v.Must(v.Sign(member, order.RevokeKey{Key: reader.Key()}))
	readsNothing("the pass of a revoked key", good)
}
