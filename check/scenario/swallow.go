package scenario

import (
	"fmt"
	"os"
	"time"

	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

// swallowingRelay gives the one region between two others more cargo than its quota, which must all
// pass through it. It then takes cargo, loses it and goes dark, and the next courier must bring that.
func swallowingRelay(t *trial) {
	regions := t.Regions()
	near, middle, far := regions[0], regions[1], regions[2]
	healDirect := t.cutLinks(near, far)
	t.trade(100)
	heal := t.cutLinks(middle, far)
	t.backlog(near, far, 12_000)
	t.awaitRelayed(middle, 1<<19)
	t.wait(3, 4)
	heal()
	t.settle(promise.Relays, promise.AnyCourier)

	t.trade(100)
	heal = t.cutLinks(middle, far)
	t.backlog(near, far, 1000)
	t.awaitRelayed(middle, 1<<16)
	t.harm(middle, record.Fault{What: "it loses all that it keeps for others", Outage: true, Tries: []int{promise.Relays}}, func() {
		each(middle.Machines(), kill)
		each(middle.Machines(), func(m *rig.Machine) { rig.Must(os.RemoveAll(m.Path("courier"))) })
		each(middle.Machines(), start)
	})
	heal()
	t.wait(3, 4)
	healDirect()
	t.finish(promise.Relays, promise.AnyCourier)
}

// backlog makes so many exports, with memos that no compression would shrink.
func (t *trial) backlog(source, destination *rig.Region, count int) {
	v := t.crowd.Visit(source)
	for range count / 500 {
		var orders []*crowd.Sent
		for range 500 {
			payer := crowd.Pick(v.Rand, v.Town.Rich)
			pay := v.Payment(payer, t.crowd.Towns[destination.ID])
			pay.Memo = fmt.Sprintf("%x", t.noise(order.MaxMemoBytes/2))
			orders = append(orders, v.Sign(payer, pay))
		}
		v.InsistOnAll(orders)
	}
}

// awaitRelayed waits until one of a relay's nodes keeps so many bytes for others.
func (t *trial) awaitRelayed(relay *rig.Region, least int64) {
	var most int64
	if !rig.Within(time.Minute, func() bool {
		for _, status := range relay.Statuses() {
			most = max(most, status.RelayedBytes)
		}
		return most >= least
	}) {
		rig.Fail("%s keeps only %d bytes for others, so it is not put to the test", relay.Name, most)
	}
	t.say("%s: keeps %d bytes for others", relay.Name, most)
}
