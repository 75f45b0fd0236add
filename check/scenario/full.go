package scenario

import (
	"fmt"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

func badDisk(format string, args ...any) record.Fault {
	return record.Fault{What: fmt.Sprintf(format, args...), Tries: []int{promise.BadDisks, promise.NeverLost}}
}

// On these disks the floor is 32 MiB, and a node stops following at a quarter of that.
const belowTheFloorKiB = 20 << 10

// fullDisks has another program fill one region's disks, some or all, nearly or to the last byte.
func fullDisks(t *trial) {
	r := t.Regions()[0]
	disks := map[*rig.Machine]rig.SmallDisk{}
	supervisors := map[*rig.Machine]func(){}
	for _, m := range r.Machines() {
		m.Stop()
		disks[m] = m.MoveToSmallDisk()
		defer disks[m].Unmount()
		supervisors[m] = m.Supervise()
		defer func() { supervisors[m]() }()
		t.heals(r, "a move to a small disk")
	}
	v := t.crowd.Visit(r)
	member, spare := v.Open(1, 1e6)[0], charter.NewSecret().Key()
	v.Must(v.Sign(member, order.AddKey{Key: spare}))
	fill := func(some []*rig.Machine, leaveKiB int64) {
		fault := badDisk("fill the disks of %v, but for %d KiB", ids(some), leaveKiB)
		fault.Outage = len(some) > 2
		t.harm(r, fault, func() {
			each(some, func(m *rig.Machine) { disks[m].Fill(leaveKiB << 10) })
			t.wait(5, 8)
			if len(some) > 2 && leaveKiB == belowTheFloorKiB {
				t.demandAFullRegion(r, member, spare)
			}
			each(some, func(m *rig.Machine) { disks[m].Clear() })
		})
	}
	fillDuringACopy := func(m *rig.Machine) {
		t.harm(r, badDisk("empty %d, and fill its disk as it copies the ledger", m.Node), func() {
			supervisors[m]()
			m.Kill()
			disks[m].Wipe()
			supervisors[m] = m.Supervise()
			t.wait(0, 1)
			disks[m].Fill(0)
			t.wait(4, 6)
			disks[m].Clear()
		})
	}
	t.trade(150)
	for _, leaveKiB := range []int64{belowTheFloorKiB, 4 << 10, 0} {
		fill(t.minority(r), leaveKiB)
		fill(t.victims(r)[:3+t.IntN(3)], leaveKiB)
		fillDuringACopy(t.victims(r)[0])
	}
	t.finish()
}

// demandAFullRegion demands that what room is left is kept from new payments, and serves to stop a thief.
func (t *trial) demandAFullRegion(r *rig.Region, member crowd.Member, stolen charter.Key) {
	v := t.crowd.Visit(r)
	for _, m := range r.Machines() {
		knows := rig.Within(time.Minute, func() bool {
			status, _ := m.Status()
			return status.DiskFull
		})
		answer := v.Once(v.Sign(member, v.Payment(member, v.Town)), m, crowd.Patience)
		t.Record.Expect(promise.BadDisks, knows && answer.Answer != record.Applied,
			"with three disks below the floor, %s told a new payment %s (it says that the region is full: %v)", m.Name, answer.Answer, knows)
	}
	answer := v.Insist(v.Sign(member, order.RevokeKey{Key: stolen}))
	t.Record.Expect(promise.BadDisks, answer.Answer == record.Applied, "a full region told a revocation %s %s", answer.Answer, answer.Code)
}
