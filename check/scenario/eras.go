package scenario

import (
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

// eras has all five clocks run ahead, past the deadlines of orders that nobody has sent. The time is then put back.
func eras(t *trial) {
	r := t.Regions()[0]
	v := t.crowd.Visit(r)
	payer, payee := v.Town.Rich[0], v.Open(1, 0)[0]
	deadline := charter.TimeOf(time.Now().Add(time.Hour))
	payment := func(era order.Era) rig.Request {
		signed, err := order.Order{
			Network: t.Charter().Network, Region: r.ID, Account: payer.Address.Account, ID: order.NewID(),
			NotAfter: deadline, Era: era, Body: order.Pay{To: payee.Address, Amount: 1},
		}.Sign(payer.Secret)
		rig.Must(err)
		return rig.Request{Path: "/v1/orders", Body: signed.Bytes()}
	}
	inTime := func(era order.Era) {
		request := payment(era)
		paid := rig.Within(patience, func() bool { return v.AnyMachine().Ask(time.Second, request).Problem == nil })
		t.Record.Expect(promise.Eras, paid, "an order of era %d that was in time was never applied", era)
	}
	setClocks := func(skew time.Duration) {
		each(r.Machines(), func(m *rig.Machine) { rig.Within(patience, func() bool { return setClock(m, skew) }) })
	}
	awaitTime := func(late bool, step func()) {
		if !rig.Within(patience, func() bool {
			step()
			status, ok := r.Leader().Status()
			return ok && (status.Time > deadline) == late
		}) {
			rig.Fail("the region's time does not follow its clocks")
		}
	}

	inTime(1)
	setClocks(2 * time.Hour)
	awaitTime(true, func() { v.Must(v.Sign(payer, order.Pay{To: v.Town.Rich[1].Address, Amount: 1})) })
	setClocks(0)
	awaitTime(false, func() { t.Run("confirm-time", time.Now().UTC().Format(time.RFC3339), "--region", r.Name) })
	for _, fault := range []func(*rig.Region){func(*rig.Region) {}, t.killAll, t.emptySome} {
		fault(r)
		for _, m := range r.Machines() {
			for era, want := range []string{"era_needed", "expired"} {
				request := payment(order.Era(era))
				var reply rig.Reply
				told := rig.Within(patience, func() bool {
					reply = m.Ask(time.Second, request)
					return reply.Problem == nil || string(reply.Code()) == want
				})
				t.Record.Expect(promise.Eras, told && reply.Problem != nil, "%s told an expired order of era %d: %v", m.Name, era, reply.Problem)
			}
		}
	}
	inTime(2)
	got := t.summaryOf(r, payee).Balance
	t.Record.Expect(promise.Eras, got == 2, "two orders were in time, and %d were paid", got)
}
