package scenario

import (
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

// suspensions gives a thief the treasurer's key. Two registrars suspend it in a split, as he spends and nodes fail. The trustees then reinstate it.
func suspensions(t *trial) {
	r, abroad := t.Regions()[0], t.Regions()[1]
	v := t.crowd.Visit(r)
	fence, treasury := v.Open(1, 0)[0], v.Town.Treasury
	reader := crowd.Member{Address: treasury.Address, Secret: charter.NewSecret()}
	v.Must(v.Sign(treasury, order.AddKey{Key: reader.Secret.Key(), ReadOnly: true}))
	proposed := t.newErrand(promise.Suspensions, treasury, fence, 777, "")
	proposed.NotPaid = []string{"its treasurer was suspended before it was approved"}
	succeed(t.Office(), "pay", "--as", r.Name+"-treasurer", t.written(fence), decimal(proposed.Amount), "--propose")
	approve := []string{"approval", "approve", "--yes", fmt.Sprint(t.proposalOf(r, proposed.Amount).Number), "--as", r.Name + "-registrar"}
	suspend := func(officer, as string) []string {
		return []string{"officer", "suspend", officer, "--yes", "--as", r.Name + as}
	}
	late := order.Suspend{Officer: r.Treasurer.Key()}
	t.trade(100)

	var suspended atomic.Bool
	rob := func(t *trial) {
		v, wasSuspended := t.crowd.Visit(r), suspended.Load()
		to := crowd.Pick(t.Rand, []charter.Address{fence.Address, v.Towns[abroad.ID].Rich[9].Address})
		answer := v.Send(v.Sign(treasury, order.Pay{To: to, Amount: 5}))
		t.Record.Expect(promise.Suspensions, !wasSuspended || answer.Answer != record.Applied, "a suspended treasurer paid, at node %d", answer.Node)
	}
	t.split(r, func() {
		succeed(t.Office(), suspend("treasurer", "-registrar")...)
		succeed(t.Office(), suspend("treasurer", "-registrar")...)
		t.treasurerPays(r, fence, "when one registrar had asked twice")
		t.repeatUnderFaults(r, 20*time.Second, 0.1, rob, rob, func(t *trial) {
			if !suspended.Load() {
				t.wait(1, 4)
				t.cutShort(t.Office(), suspend("treasurer", "-registrar-2")...)
				said := succeed(t.Office(), suspend("treasurer", "-registrar-2")...)
				suspended.Store(t.Record.Expect(promise.Suspensions, strings.Contains(said, "is suspended"), "the second registrar was told %q", said))
			}
			t.showsNothingTo(r, treasury, reader)
		})
	})
	t.emptySome(r)
	t.killAll(r)
	rob(t)
	t.showsNothingTo(r, treasury, reader)
	runToAnAnswer(t.Office(), approve...)
	second := runToAnAnswer(t.Office(), suspend("operator", "-registrar")...)
	t.Record.Expect(promise.Suspensions, second.Exit == record.ExitRefused, "a registrar's second suspension: %v", second)
	t.Record.Expect(promise.Suspensions, t.crosses(r, abroad), "no payment left %s while its treasurer was suspended", r.Name)

	draft := t.NewFile("reinstatement")
	t.Do("officer", "reinstate", r.Name, r.Treasurer.Key().String(), "--number", "1", "-o", draft)
	t.Sign(draft)
	t.Do("submit", draft)
	for _, registrar := range []*charter.Secret{r.Registrar, r.SecondRegistrar} {
		v.Insist(v.SignAs(treasury.Address, order.NewID(), 0, late, registrar))
	}
	runToAnAnswer(t.Office(), approve...)
	t.killSome(r)
	t.treasurerPays(r, fence, "after the trustees had reinstated her, and two late requests had come")
	t.finish()
}

func (t *trial) treasurerPays(r *rig.Region, payee crowd.Member, when string) {
	v := t.crowd.Visit(r)
	answer := v.Insist(v.Sign(v.Town.Treasury, order.Pay{To: payee.Address, Amount: 1}))
	t.Record.Expect(promise.Suspensions, answer.Answer == record.Applied, "%s, the treasurer was told %s %s", when, answer.Answer, answer.Code)
}

// showsNothingTo demands that no node lets some keys read the treasury, or what its officers may.
func (t *trial) showsNothingTo(r *rig.Region, holders ...crowd.Member) {
	each(r.Machines(), func(m *rig.Machine) {
		for _, holder := range holders {
			for _, path := range []string{"/v1/accounts/" + t.written(holder), "/v1/proposals", "/v1/officers", "/v1/cargo/manifest"} {
				reply := m.Ask(time.Second, rig.Request{Path: path, As: holder.Secret})
				t.Record.Expect(promise.Suspensions, reply.Problem != nil, "%s gave %s to a suspended treasurer's key", m.Name, path)
			}
		}
	})
}
