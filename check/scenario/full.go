package scenario

import (
	"fmt"

	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
)

func badDisk(format string, args ...any) record.Fault {
	return record.Fault{What: fmt.Sprintf(format, args...), Tries: []int{promise.BadDisks, promise.NeverLost}}
}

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
	fill := func(some []*rig.Machine, leaveKiB int64) {
		fault := badDisk("fill the disks of %v, but for %d KiB", ids(some), leaveKiB)
		fault.Outage = len(some) > 2
		t.harm(r, fault, func() {
			each(some, func(m *rig.Machine) { disks[m].Fill(leaveKiB << 10) })
			t.wait(5, 8)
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
	// On these disks the floor is 32 MiB, and a node stops following at a quarter of that.
	for _, leaveKiB := range []int64{20 << 10, 4 << 10, 0} {
		fill(t.minority(r), leaveKiB)
		fill(t.victims(r)[:3+t.IntN(3)], leaveKiB)
		fillDuringACopy(t.victims(r)[0])
	}
	t.finish()
}
