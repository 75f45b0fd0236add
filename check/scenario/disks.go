package scenario

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
)

// disks sets each region the traps that an old or empty disk could spring, and blackouts.
// The first region has marks on second devices, and the other has none.
func disks(t *trial) {
	t.trade(200)
	t.inEach(func(t *trial, r *rig.Region) {
		traps := []func(*rig.Region){
			t.emptyDiskAmongLaggards, t.oldDiskAmongLaggards, t.oldAndSeededAmongLaggards, t.firstMachineAmongLaggards,
			t.loseTwoInABlackout, t.restartFour, t.restartFourThenFive, t.restartThree, t.swapDisks,
		}
		for _, i := range t.Perm(len(traps)) {
			traps[i](r)
			t.wait(0.5, 1.5)
		}
	})
	t.finish()
}

// amongLaggards lets three nodes pay while two lag. The three then fail, and the first to come back
// have forgotten. With the laggards they are a majority, which must not act.
func (t *trial) amongLaggards(r *rig.Region, what string, count int, prepare func(*rig.Machine) (forget func())) (fault record.Fault, do func()) {
	all := t.shuffled(r)
	laggards, forgetful, sound := all[:2], all[2:2+count], all[2+count:]
	return outage(diskFault("%v come back with %s, while %v lag and %v are away", ids(forgetful), what, ids(laggards), ids(sound))), func() {
		var forgets []func()
		for _, m := range forgetful {
			forgets = append(forgets, prepare(m))
		}
		heal := t.Board.Make(rig.Cut{Lossy: true, Stops: func(f rig.Flow) bool {
			return f.From.Region == f.To.Region && slices.Contains(laggards, f.From) != slices.Contains(laggards, f.To)
		}})
		t.wait(4, 5)
		each(all[2:], kill)
		rig.Together(forgets...)
		heal()
		each(forgetful, start)
		t.confine(all[:2+count], func() { t.wait(7, 9) })
		each(sound, start)
	}
}

func (t *trial) emptyDiskAmongLaggards(r *rig.Region) {
	fault, do := t.amongLaggards(r, "empty disks", 1+t.IntN(2), func(m *rig.Machine) func() { return m.Wipe })
	t.harm(r, fault, do)
}

func (t *trial) oldDiskAmongLaggards(r *rig.Region) {
	fault, do := t.amongLaggards(r, "an old disk", 1, oldDisk(t.IntN(2) == 0))
	t.harm(r, fault, do)
}

// oldAndSeededAmongLaggards has one silently old disk, and one that was emptied and filled from a backup.
func (t *trial) oldAndSeededAmongLaggards(r *rig.Region) {
	backup := t.NewFile("backup")
	t.Do("backup", "make", backup, "--region", r.Name)
	first := true
	fault, do := t.amongLaggards(r, "an old disk and a backup", 2, func(m *rig.Machine) func() {
		if first {
			first = false
			return oldDisk(true)(m)
		}
		return func() {
			m.Wipe()
			m.Do("backup", "restore", backup)
		}
	})
	t.harm(r, fault, do)
}

// firstMachineAmongLaggards brings a machine back, with its disk and its marks, after a spare has stood in for it.
func (t *trial) firstMachineAmongLaggards(r *rig.Region) {
	fault, do := t.amongLaggards(r, "the machine that a spare stood in for", 1, func(m *rig.Machine) func() {
		m.Kill()
		parts := []string{"data", "run"}
		if m.HasMarkDevice() {
			parts = []string{"data", "mark"}
		}
		machine := m.Image(parts...)
		m.Wipe()
		m.LoseMarks()
		m.Start()
		t.heals(r, "a spare stood in")
		return func() { m.PutBack(machine) }
	})
	t.harm(r, fault, do)
}

// oldDisk copies a disk now, to be put back later. A silent one has no mark to show that it is old.
func oldDisk(silent bool) func(*rig.Machine) func() {
	return func(m *rig.Machine) func() {
		old := m.Image("data")
		return func() {
			if m.PutBack(old); silent {
				m.LoseMarks()
			}
		}
	}
}

// twoOldDisks has two of the three nodes that took a payment forget it, with nothing to show that they have.
func twoOldDisks(t *trial) {
	t.takeStockAfter(t.amongLaggards(t.Regions()[0], "old disks and no marks", 2, oldDisk(true)))
}

// snapshot goes beyond the documents: a disk is put back together with its mark.
func snapshot(t *trial) {
	t.takeStockAfter(t.amongLaggards(t.Regions()[0], "an old disk and its mark", 1, func(m *rig.Machine) func() {
		old := m.Image("data", "run")
		return func() { m.PutBack(old) }
	}))
}

// olderSnapshot is snapshot, but the laggards have heard the node go on since it was copied.
func olderSnapshot(t *trial) {
	t.takeStockAfter(t.amongLaggards(t.Regions()[0], "an older disk and its mark", 1, func(m *rig.Machine) func() {
		old := m.Image("data", "run")
		t.wait(2, 3)
		return func() { m.PutBack(old) }
	}))
}

// takeStockAfter reads a lone region's books after a fault, from whichever nodes then serve.
func (t *trial) takeStockAfter(fault record.Fault, do func()) {
	r := t.Regions()[0]
	t.trade(200)
	t.begin(r, fault)
	do()
	healed := rig.Within(20*time.Second, r.Healthy)
	t.Record.Expect(promise.CatchesUp, healed, "20 s after all five were started: %s", r.Describe())
	t.settle()
	serving := slices.DeleteFunc(r.Machines(), func(m *rig.Machine) bool { return !m.Ready() })
	if len(serving) == 0 {
		rig.Fail("no node serves")
	}
	t.crowd.ReadBooks(r, serving)
}

func (t *trial) loseTwoInABlackout(r *rig.Region) {
	all := t.victims(r)
	t.harm(r, outage(diskFault("kill all five, and empty %v", ids(all[:2]))), func() {
		each(all, kill)
		each(all[:2], wipe)
		each(all, start)
	})
}

// serves reports whether all of some machines become ready in time.
func serves(limit time.Duration, machines []*rig.Machine) bool {
	return rig.Within(limit, func() bool {
		return !slices.ContainsFunc(machines, func(m *rig.Machine) bool { return !m.Ready() })
	})
}

// restartFour needs marks, or else an operator's word that the fifth is dead.
func (t *trial) restartFour(r *rig.Region) {
	t.blackOutTheFifth(r, "stays off", func(all []*rig.Machine) {
		if !all[0].HasMarkDevice() {
			result := t.Run("excuse", fmt.Sprint(all[0].Node), "--yes", "--region", r.Name)
			t.Record.Expect(promise.Blackouts, result.Exit == 0, "excuse, of a node that is off: %v", result)
		}
		t.Record.Expect(promise.Blackouts, serves(time.Minute, all[1:]), "four nodes did not restart %s: %s", r.Name, r.Describe())
		t.wait(1, 2)
		all[0].Start()
	})
}

// restartFourThenFive has the fifth node come late, which must end the wait with nobody's word.
func (t *trial) restartFourThenFive(r *rig.Region) {
	t.blackOutTheFifth(r, "is late", func(all []*rig.Machine) {
		all[0].Start()
		t.Record.Expect(promise.Blackouts, serves(time.Minute, all), "five nodes did not restart %s: %s", r.Name, r.Describe())
	})
}

// blackOutTheFifth starts four nodes after a blackout. The sequel is given all five, with the absent one first.
func (t *trial) blackOutTheFifth(r *rig.Region, fate string, sequel func(all []*rig.Machine)) {
	all := t.victims(r)
	t.harm(r, outage(nodeFault("blackout, and %d %s", all[0].Node, fate), promise.Blackouts, promise.NeverLost), func() {
		each(all, powerCut)
		each(all[1:], start)
		if !all[0].HasMarkDevice() {
			t.fourWait(all[1:], all[0])
		}
		sequel(all)
	})
}

// fourWait demands that four nodes without marks decide nothing, and that each asks for the fifth and not for a vouch.
func (t *trial) fourWait(four []*rig.Machine, fifth *rig.Machine) {
	r := fifth.Region
	word := fmt.Sprintf("`islandline excuse %d`", fifth.Node)
	asks := func(m *rig.Machine) bool {
		status, _ := m.Status()
		return strings.Contains(status.WaitingFor, word) && !strings.Contains(status.WaitingFor, "islandline vouch")
	}
	t.confine(four, func() {
		for _, m := range four {
			asked := rig.Within(time.Minute, func() bool { return asks(m) })
			t.Record.Expect(promise.Blackouts, asked, "%s does not ask for node %d alone: %s", m.Name, fifth.Node, r.Describe())
		}
		t.wait(3, 4)
		waiting := !slices.ContainsFunc(four, (*rig.Machine).Ready)
		t.Record.Expect(promise.Blackouts, waiting, "four nodes without marks did not wait: %s", r.Describe())
	})
}

// restartThree needs marks, or else an operator's word.
func (t *trial) restartThree(r *rig.Region) {
	all := t.victims(r)
	t.harm(r, outage(nodeFault("blackout, and %v stay off", ids(all[:2])), promise.Blackouts, promise.NeverLost), func() {
		each(all, powerCut)
		each(all[2:], start)
		if !all[0].HasMarkDevice() {
			t.confine(all[2:], func() { t.wait(3, 4) })
			t.operate(r, nil, func() bool { return serves(0, all[2:]) })
		}
		t.Record.Expect(promise.Blackouts, serves(time.Minute, all[2:]), "three nodes did not restart %s: %s", r.Name, r.Describe())
		t.wait(1, 2)
		each(all[:2], start)
	})
}

// operate is an operator who gives every true word that a node's status asks for, until done or for
// a minute. The dead may be dismissed. It returns the words that were taken.
func (t *trial) operate(r *rig.Region, dead []*rig.Machine, done func() bool) (words []string) {
	rig.Within(time.Minute, func() bool {
		for m, status := range r.Statuses() {
			offered := [][]string{{"vouch", fmt.Sprint(m.Node)}}
			for _, leaver := range dead {
				offered = append(offered, []string{"dismiss", fmt.Sprint(leaver.Node)})
			}
			for _, word := range offered {
				said := strings.Join(word, " ")
				if strings.Contains(status.WaitingFor, "`islandline "+said+"`") && t.Run(append(word, "--yes", "--region", r.Name, "--timeout", "5s")...).Exit == 0 {
					t.say("%s: the operator says %s", r.Name, said)
					words = append(words, said)
				}
			}
		}
		return done()
	})
	return words
}

// swapDisks starts a node on a copy of another's disk, of its own region or not.
func (t *trial) swapDisks(r *rig.Region) {
	all := t.shuffled(r)
	m, donor := all[0], all[1]
	fault := diskFault("start %d on the disk of %d", m.Node, donor.Node)
	fault.Tries = append(fault.Tries, promise.Foreign)
	t.harm(r, fault, func() {
		foreign := donor.Image("data")
		m.Kill()
		own := m.Image("data")
		m.PutBack(foreign)
		m.StartDoomed()
		refused := rig.Within(15*time.Second, func() bool { return !m.Running() })
		t.Record.Expect(promise.Foreign, refused, "%s runs on the disk of %s", m.Name, donor.Name)
		m.Kill()
		m.PutBack(own)
		m.Start()
	})
}
