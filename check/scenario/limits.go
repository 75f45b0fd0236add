package scenario

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

// dailyLimits gives a thief a member's key. He tries every way out of her account at once, while nodes are killed.
func dailyLimits(t *trial) {
	const daily charter.Amount = 100
	home, away := t.Regions()[0], t.Regions()[1]
	v := t.crowd.Visit(home)
	victim, fence, fenceAbroad := v.OpenTraveller(float), v.Open(1, float)[0], t.crowd.Visit(away).Open(1, float)[0]
	v.Must(v.Sign(victim, order.LoadPurse{Region: away.ID, Amount: 3 * daily}))
	purse := t.purseOf(away, victim)
	v.Must(v.Sign(victim, order.SetLimit{Daily: daily}))
	t.settle()

	second := crowd.Member{Address: victim.Address, Secret: charter.NewSecret()}
	v.Must(v.Sign(victim, order.AddKey{Key: second.Secret.Key()}))
	v.Must(v.Sign(second, order.SetLimit{}))
	rob := func(as crowd.Member, way order.Body) func(*trial) {
		return func(t *trial) {
			v := t.crowd.Visit(t.regionOf(as))
			for range 15 {
				answer := v.Insist(v.Sign(as, way))
				t.Record.Expect(promise.Heals, answer.Decided(), "a thief's order was told %s %s", answer.Answer, answer.Code)
			}
		}
	}
	t.stops = append(t.stops, t.crowd.Trade(func() *rig.Region { return home }, 40))
	t.together(
		rob(victim, order.Pay{To: fence.Address, Amount: 10}),
		rob(second, order.Pay{To: fenceAbroad.Address, Amount: 10}),
		rob(second, order.PayMany{Shares: []order.Share{{To: fence.Address.Account, Amount: 10}}}),
		rob(victim, order.LoadPurse{Region: away.ID, Amount: 10}),
		rob(purse, order.Pay{To: fenceAbroad.Address, Amount: 10}),
		func(t *trial) {
			v := t.crowd.Visit(home)
			for range 15 {
				v.Insist(v.SignForATill(victim, order.Pay{To: fence.Address, Amount: 10}))
			}
		},
		func(t *trial) { t.killSome(home) },
	)
	v.Must(v.Sign(victim, order.Standing{Region: away.ID, Cap: float, Low: float, High: float}))
	t.settle()

	t.emptySome(home)
	t.killAll(home)
	for _, m := range home.Machines() { // Each must remember the day's count.
		v.Once(v.Sign(second, order.Pay{To: fence.Address, Amount: 1}), m, crowd.Patience)
	}

	limited := []int{promise.Revocation, promise.DailyLimits}
	left := t.summaryOf(home, victim).Balance
	t.expect(limited, left == float-4*daily, "%d has left an account whose daily limit is %d", float-3*daily-left, daily)
	taken := t.summaryOf(away, purse).Limit
	t.expect(limited, taken != nil && taken.Daily == daily && taken.Left == 0, "its purse's limit is %+v", taken)
	total := left + t.summaryOf(away, purse).Balance
	t.expect(limited, total >= float-2*daily, "she has %d of %d left, at home and in one purse", total, float)

	v.Must(v.Sign(crowd.Member{Address: v.Town.Treasury.Address, Secret: home.Registrar}, order.GrantLimit{Account: victim.Address.Account, Daily: 2 * daily}))
	answer := v.Insist(v.Sign(victim, order.Pay{To: fence.Address, Amount: daily}))
	t.expect([]int{promise.Heals, promise.DailyLimits}, answer.Answer == record.Applied, "under a limit that a registrar raised, a payment was told %s", answer.Code)
	v.Must(v.Sign(fence, order.SetLimit{Daily: daily}))
	v.Must(v.Sign(fence, order.SetLimit{Daily: daily / 2})) // This holds at once.
	v.Insist(v.Sign(fence, order.Pay{To: victim.Address, Amount: daily}))
	t.finish()
}
