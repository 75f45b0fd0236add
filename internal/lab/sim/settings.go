package sim

import "kestrelsound.coop/islandline/internal/consensus"

// settings are drawn afresh for each seed. Most have a mild and an extreme
// value, so that some runs are quiet enough to reach what the rough ones cannot.
type settings struct {
	Regions, Accounts int
	Storm             int64
	// A region may join during the storm, and one be lost after the calm.
	AddsRegion, LosesRegion bool
	// After the calm one replica may go astray, and one region fork.
	Strays, Forks bool
	// ChangesShifts has two nodes miss some amendments, and then be needed.
	ChangesShifts bool
	// ReplacesDisks has one region lose each of its disks in turn, after the calm.
	ReplacesDisks bool
	// TriesClocks has all of one region's clocks go wrong after the calm, and be put right.
	TriesClocks bool

	Tuning                  consensus.Tuning
	SegmentBytes, KeepBytes int64
	// SecondDevices, and RunDirs, say where nodes keep their marks. With both, it is the device.
	SecondDevices, RunDirs bool
	SliceRecords           uint64

	LossPercent, RepeatPercent int
	Latency, DiskLatency       int64

	// Mean gaps between events of each kind.
	OrderGap, BoatGap, FaultGap int64
	// Faults and Wishes are the kinds that this run draws from.
	Faults, Wishes []string
}

func (w *world) chooseSettings() settings {
	return settings{
		Regions:  pick(w, 2, 2, 2, 3, 3, 4),
		Accounts: pick(w, 2, 3, 6),
		Storm:    pick[int64](w, 5, 10, 20) * second,
		Tuning: consensus.Tuning{
			BatchBytes: pick(w, 1, 600, 0),
			Pipeline:   pick(w, 1, 1, 4),
			BulkWindow: pick(w, 2, 0, 8),
			FlushBytes: pick(w, 500, 4000, 0),
		},
		SegmentBytes:  pick[int64](w, 4<<10, 16<<10),
		KeepBytes:     pick[int64](w, 1, 1, 1<<20),
		SecondDevices: w.chance(35),
		RunDirs:       w.chance(60),
		SliceRecords:  pick[uint64](w, 1, 3, 4096),
		LossPercent:   pick(w, 0, 0, 2, 15),
		RepeatPercent: pick(w, 0, 2, 15),
		Latency:       pick[int64](w, 1, 5, 40),
		DiskLatency:   pick[int64](w, 1, 5, 40),
		OrderGap:      pick[int64](w, 60, 150),
		BoatGap:       pick[int64](w, 600, 2*second),
		FaultGap:      pick[int64](w, 200, 500, 2*second),
		Faults:        someOf(w, faults),
		Wishes:        append(someOf(w, wishes), "pay", "export", "export"),
		AddsRegion:    w.chance(15),
		LosesRegion:   w.chance(25),
		Forks:         w.chance(10),
		ChangesShifts: w.chance(15),
		TriesClocks:   w.chance(30),
		Strays:        w.chance(15),
		ReplacesDisks: w.chance(25),
	}
}
