package scenario

import (
	"fmt"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
)

// spares has a region swap two dead nodes out in a split, with cargo at sea both ways. They come back, and two more die.
func spares(t *trial) {
	r, holm := t.Regions()[0], t.Regions()[1]
	idle := t.approveSpares(r, 6, 7, 8)
	t.trade(150)
	heal := t.cutLinks(r)
	t.wait(1, 2)
	outbound, inbound := t.load(r), t.load(holm)
	all := t.victims(r)
	dead, third := all[:2], all[2]
	living := t.swap(r, third, idle[0], "--timeout", "3s")
	t.Record.Expect(promise.Spares, living.Exit != record.ExitDone, "the swap of a node that runs: %v", living)

	var forget func()
	t.harm(r, spareFault("%v die, and spares are swapped in", ids(dead)), func() {
		forget = oldDisk(true)(third)
		each(dead, kill)
		for i, m := range dead {
			t.swapIn(r, m, idle[i])
		}
	})
	fault := spareFault("%v come back, and meet an idle spare and %d on an old disk", ids(dead), third.Node)
	t.harm(r, fault, func() {
		stale := []*rig.Machine{dead[0], dead[1], third, idle[2]}
		third.Kill()
		forget()
		defer t.cutOff(stale...)()
		each(dead, (*rig.Machine).StartDoomed)
		third.Start()
		t.confine(stale, func() { t.wait(6, 8) })
	})
	each(dead, r.Retire)
	t.amidst(r, "its spares vote", promise.Spares, t.emptySome)
	t.killAll(r)

	t.harm(r, spareFault("%v die too", ids(all[3:])), func() {
		each(all[3:], kill)
		t.Record.Expect(promise.Spares, serves(time.Minute, []*rig.Machine{third, idle[0], idle[1]}), "two spares and one old node do not serve: %s", r.Describe())
		t.wait(3, 4)
		again := t.swap(r, all[3], idle[2], "--timeout", "10s")
		t.Record.Expect(promise.Spares, again.Exit != record.ExitDone, "a third swap: %v", again)
		t.unloadsWhole(r, inbound, "a drive that was sealed to the old five")
		t.unloadsWhole(holm, t.load(r), "a drive that the spares signed")
		t.unloadsWhole(holm, outbound, "a drive from before the swaps")
		each(all[3:], start)
	})
	heal()
	idle[2].Kill()
	t.finish(promise.Spares)
}

// swappedBackup is restore, from a backup that knows of no spare and no swap.
func swappedBackup(t *trial) {
	t.restore(func(r *rig.Region) {
		spare, dead := t.approveSpares(r, 6)[0], t.victims(r)[0]
		t.harm(r, spareFault("%d dies, and a spare is swapped in", dead.Node), func() {
			r.Retire(dead)
			t.swapIn(r, dead, spare)
		})
		t.wait(2, 3)
	}, stayOff)
}

func spareFault(format string, args ...any) record.Fault {
	return record.Fault{What: fmt.Sprintf(format, args...), Tries: []int{promise.Spares, promise.NeverLost}}
}

// approveSpares follows "Spares" in docs/operate.md, and returns once every region has the amendment.
func (t *trial) approveSpares(r *rig.Region, nodes ...charter.NodeID) (idle []*rig.Machine) {
	amendment := t.amend(r, func() {
		for _, node := range nodes {
			idle = append(idle, r.HireSpare(node))
		}
	})
	for _, other := range t.Regions() {
		t.Do("submit", amendment, "--region", other.Name)
	}
	for _, m := range idle {
		m.Join()
		m.Start()
	}
	return idle
}

func (t *trial) swap(r *rig.Region, dead, spare *rig.Machine, flags ...string) record.Command {
	return t.Office().Start(append([]string{"swap", fmt.Sprint(dead.Node), fmt.Sprint(spare.Node), "--yes", "--region", r.Name}, flags...)...).Wait()
}

// swapIn cuts a swap short, kills its spare, and repeats it.
func (t *trial) swapIn(r *rig.Region, dead, spare *rig.Machine) {
	r.Add(spare)
	var last record.Command
	t.together(func(t *trial) {
		t.wait(0, 4)
		spare.Kill()
		spare.Start()
	}, func(t *trial) {
		rig.Within(patience, func() bool {
			last = t.swap(r, dead, spare, "--timeout", crowd.Pick(t.Rand, []string{"200ms", "1s", "10s"}))
			return last.Exit == record.ExitDone
		})
	})
	if !t.Record.Expect(promise.Spares, last.Exit == record.ExitDone, "the swap of dead node %d: %v", dead.Node, last) {
		rig.Fail("no spare could be swapped in")
	}
	t.Do("charter", "--update", "--region", r.Name)
	t.ReadCharter()
}

func (t *trial) unloadsWhole(r *rig.Region, drive, what string) {
	result := t.unload(r, drive)
	t.Record.Expect(promise.Spares, result.Exit == 0, "%s: %v", what, result)
}
