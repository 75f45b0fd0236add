package scenario

import (
	"time"

	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
)

// powerCuts has machines lose every write that they had not synced: a few of them or all five, at work,
// just after a kill, and as one copies the ledger. Nobody helps them.
func powerCuts(t *trial) {
	for _, r := range t.Regions() {
		each(r.Machines(), (*rig.Machine).Stop)
		each(r.Machines(), (*rig.Machine).MoveToVolatileDisks)
		each(r.Machines(), start)
		t.heals(r, "a move to other disks")
	}
	t.trade(200)
	until := t.Record.Now() + 45*time.Second
	t.inEach(func(t *trial, r *rig.Region) {
		for round := 0; round < kindsOfCut || t.Record.Now() < until; round++ {
			t.cutPowerOnce(r, round)
			t.wait(0.5, 2)
		}
	})
	t.finish()
}

const kindsOfCut = 4

func (t *trial) cutPowerOnce(r *rig.Region, round int) {
	all := t.victims(r)
	blackout := func(format string, args ...any) record.Fault {
		return outage(nodeFault(format, args...), promise.Durable, promise.NeverLost)
	}
	switch round % kindsOfCut {
	case 0:
		t.harm(r, blackout("cut the power of all five"), func() {
			cutPower(all)
			each(all, start)
		})
	case 1:
		some := all[:1+t.IntN(2)]
		t.harm(r, nodeFault("cut the power of %v", ids(some)), func() {
			cutPower(some)
			each(some, start)
		})
	case 2:
		t.harm(r, blackout("kill all five, and cut their power as they start"), func() {
			each(all, kill)
			each(all, start)
			t.wait(0, 2)
			cutPower(all)
			each(all, start)
		})
	case 3:
		t.harm(r, blackout("empty %d, and cut the power of all five as it copies the ledger", all[0].Node), func() {
			all[0].Kill()
			all[0].Wipe()
			all[0].Start()
			t.wait(0.2, 2)
			cutPower(all)
			each(all, start)
		})
	}
}

// cutPower ends some machines at one instant, before any has lost its writes.
func cutPower(some []*rig.Machine) {
	each(some, kill)
	each(some, (*rig.Machine).LoseUnsyncedWrites)
	each(some, (*rig.Machine).LosePower)
}
