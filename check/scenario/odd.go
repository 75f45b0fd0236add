package scenario

import (
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// oddNode runs one node on a build that refuses a payment which the other four make. It does so as leader, and then another as a follower.
func oddNode(t *trial) {
	r := t.Regions()[0]
	pairs := slices.Collect(slices.Chunk(t.crowd.Visit(r).Open(4, float), 2))
	t.trade(150)
	for i, m := range t.shuffled(r)[:2] {
		t.install(m, rig.Odd, promise.OddNode)
		leads := i == 0
		t.stepDownUntil(r, func(leader *rig.Machine) bool { return (leader == m) == leads })
		fault := nodeFault("%d comes to differ; it leads: %v", m.Node, leads)
		fault.Tries = append(fault.Tries, promise.OddNode)
		t.harm(r, fault, func() {
			payer := pairs[i][0]
			disputed := t.provoke(m, payer, pairs[i][1])
			time.Sleep(time.Second)
			t.staysOut(m, payer, disputed, "a second after it came to differ")
			m.Kill()
			m.Build = rig.Current
			m.Start()
			t.staysOut(m, payer, disputed, "after a restart, with no operator's word")
			t.Record.Expect(promise.OddNode, rig.Within(patience, func() bool { return raises(m, "ledger_disputed") }), "%s does not say that it is disputed", m.Name)
			t.Do("recopy", fmt.Sprint(m.Node), "--yes", "--region", r.Name)
		})
		kept, _ := filepath.Glob(m.Path("data/disputed-ledger-*"))
		t.Record.Expect(promise.OddNode, len(kept) == 1, "%s kept %d ledgers as evidence", m.Name, len(kept))
		t.killSome(r)
	}
	t.finish(promise.OddNode)
}

// stepDownUntil has leaders hand over until one will do.
func (t *trial) stepDownUntil(r *rig.Region, willDo func(leader *rig.Machine) bool) {
	if !rig.Within(2*patience, func() bool {
		leader := r.Leader()
		if willDo(leader) {
			return true
		}
		t.say("%s: %d steps down", r.Name, leader.Node)
		// The lead goes to whoever is least behind.
		defer t.Board.Make(rig.Cut{Delay: 100 * time.Millisecond, Stops: func(f rig.Flow) bool {
			return f.From == leader && f.To.Region == r && !willDo(f.To)
		}})()
		t.wait(0.5, 1)
		leader.Ask(crowd.Patience, rig.Request{Path: "/v1/node/handover", Body: []byte{}, As: r.Operator})
		t.wait(0.5, 0.5)
		return false
	}) {
		rig.Fail("the node that should lead never did")
	}
}

// provoke sends the odd node two payments that it takes for one sale, and returns one of them.
// They go in a batch, since the first alone would stop it before it could refuse the second.
func (t *trial) provoke(odd *rig.Machine, payer, payee crowd.Member) *crowd.Sent {
	v := t.crowd.Visit(odd.Region)
	pay := func(try byte) *crowd.Sent {
		id := order.ID{15: try}
		copy(id[:], rig.OddMark+"one sale")
		return v.SignAs(payer.Address, id, 0, order.Pay{To: payee.Address, Amount: 10}, payer.Secret)
	}
	both := []*crowd.Sent{pay(1), pay(2)}
	for i, answer := range v.Batch(both, odd, time.Second) {
		t.Record.Expect(promise.OddNode, answer.Answer != client.Refused, "%s gave a refusal alone: %s", odd.Name, answer.Code)
		v.Must(both[i])
	}
	return both[1]
}

// staysOut demands for three seconds that a node gives no balance and no verdict, and is not ready. By then another must lead.
func (t *trial) staysOut(odd *rig.Machine, payer crowd.Member, disputed *crowd.Sent, when string) {
	v := t.crowd.Visit(odd.Region)
	for until := t.Record.Now() + 3*time.Second; t.Record.Now() < until; t.wait(0.02, 0.02) {
		answers := v.ReadSummary(payer, odd) != nil || v.Once(disputed, odd, time.Second).Decided() || odd.Ready()
		t.Record.Expect(promise.OddNode, !answers, "%s still answered, %s", odd.Name, when)
	}
	t.Record.Expect(promise.OddNode, odd.Region.Leader() != odd, "%s still led, %s", odd.Name, when)
}
