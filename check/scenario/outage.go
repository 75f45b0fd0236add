package scenario

import (
	"time"

	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
)

// longOutage switches a region off for longer than the charter's term, in a split. It may
// have been restored meanwhile, so it must wait for its operator, and for nobody else.
func longOutage(t *trial) {
	t.trade(160)
	r := t.Regions()[0]
	t.split(r, func() {
		t.killAll(r)
		t.demandAPayment(r, "a short outage")
		all := t.victims(r)
		t.harm(r, outage(nodeFault("a long blackout, and %v stay off", ids(all[:2])), promise.NeverLost), func() {
			each(all, powerCut)
			time.Sleep(shortTerm + 5*time.Second)
			each(all[2:], start)
			t.demandAHold(r, all[2:])
			each(all[2:], powerCut) // A short outage must not end the hold.
			each(all[2:], start)
			t.demandAHold(r, all[2:])
			t.Do("reopen", "--yes", "--region", r.Name)
			t.demandAPayment(r, "its operator's word")
			each(all[:2], start)
		})
		t.killAll(r)
		t.demandAPayment(r, "a short outage that followed a hold")
	})
	t.finish()
}

func (t *trial) demandAHold(r *rig.Region, running []*rig.Machine) {
	v := t.crowd.Visit(r)
	for _, m := range running {
		held := rig.Within(time.Minute, func() bool { return raises(m, "on_hold") })
		t.Record.Expect(promise.OneHistory, held, "%s is not on hold after a long outage: %s", m.Name, r.Describe())
		answer := v.Once(v.Sign(v.Town.Rich[0], v.Payment(v.Town.Rich[0], v.Town)), m, 5*time.Second)
		t.Record.Expect(promise.OneHistory, answer.Answer != record.Applied, "%s took a payment after a long outage, on nobody's word", m.Name)
	}
}

func (t *trial) demandAPayment(r *rig.Region, after string) {
	v := t.crowd.Visit(r)
	answer := v.Insist(v.Sign(v.Town.Rich[0], v.Payment(v.Town.Rich[0], v.Town)))
	t.Record.Expect(promise.PaysInSplit, answer.Answer == record.Applied, "after %s, %s told a local payment %s %s", after, r.Name, answer.Answer, answer.Code)
}
