package scenario

import (
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

// midnight sets all clocks to the end of a day. A landlord keeps collecting that day's rent and the next one's, while nodes fail.
func midnight(t *trial) {
	r := t.Regions()[0]
	v := t.crowd.Visit(r)
	landlord, tenants := v.Open(1, 0)[0], v.Open(40, 100*rent)
	var rows []order.Charge
	for _, tenant := range tenants {
		v.Must(v.Sign(tenant, order.GiveMandate{Payee: landlord.Address.Account, Name: "rent", Cap: rent, Every: order.Day}))
		rows = append(rows, order.Charge{From: tenant.Address.Account, Amount: rent})
	}
	const evening = 12 * time.Second
	eve := order.Day.At(charter.TimeOf(time.Now().Add(evening)))
	morrow := order.Period{Every: order.Day, Number: eve.Number + 1}
	skew := time.Until(time.UnixMilli(int64(eve.End()))) - evening
	each(r.Machines(), func(m *rig.Machine) {
		m.Configure(map[string]any{"clock_skew_ms": skew.Milliseconds()})
		setClock(m, skew)
	})
	t.Skew = skew
	collect := func(t *trial, period order.Period, rows []order.Charge) {
		v := t.crowd.Visit(r)
		v.Insist(v.Sign(landlord, order.Collect{Name: "rent", Period: period, Rows: rows}))
	}
	if !rig.Within(evening/2, func() bool {
		v.Send(v.Sign(tenants[0], order.Pay{To: tenants[1].Address, Amount: 1}))
		status, ok := r.Leader().Status()
		return ok && status.Time > eve.End()-charter.Time(2*evening.Milliseconds())
	}) {
		rig.Fail("the region's time does not follow its clocks")
	}
	collect(t, eve, rows[:10])
	anyRow := func(t *trial) {
		i := t.IntN(len(rows))
		collect(t, []order.Period{eve, morrow}[t.IntN(2)], rows[i:i+1])
	}
	until := t.Record.Now() + evening + 6*time.Second
	repeat := func(step func(*trial)) func(*trial) {
		return func(t *trial) {
			for ; t.Record.Now() < until; t.wait(0, 0.4) {
				step(t)
			}
		}
	}
	t.together(repeat(anyRow), repeat(anyRow), repeat(func(t *trial) { t.killSome(r) }))
	t.emptySome(r)
	collect(t, eve, rows)
	collect(t, morrow, rows)
	for _, tenant := range tenants[2:10] {
		left := t.summaryOf(r, tenant).Balance
		t.Record.Expect(promise.Mandates, left == 98*rent, "a tenant who owed two days' rent of %d has paid %d", rent, 100*rent-left)
	}
	t.crowd.ReadBooks(r, r.Machines())
}
