package scenario

import (
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
)

// gale lets faults overlap, with no time to heal: kills, pauses, cuts, one bad disk at a time, and replacements.
func gale(t *trial) {
	t.trade(200)
	until := t.Record.Now() + 70*time.Second
	t.inEach(func(t *trial, r *rig.Region) {
		g := &squall{Region: r, lineage: t.lineage(r)}
		repeat := func(step func(*trial)) func(*trial) {
			return func(t *trial) {
				for t.wait(0, 2); t.Record.Now() < until; t.wait(0, 2) {
					step(t)
				}
			}
		}
		tries := []int{promise.NodeFaults, promise.CatchesUp, promise.NeverLost, promise.Replacements}
		t.harm(r, record.Fault{What: "faults overlap", Outage: true, Tries: tries}, func() {
			t.together(repeat(g.strike), repeat(g.strike), repeat(g.cut), repeat(g.spoilADisk), repeat(g.replace))
		})
	})
	t.finish()
}

// A squall is the gale in one region.
type squall struct {
	*rig.Region
	lineage string
	hands   sync.Map // a lock for each machine, so that one storyline at a time starts or stops it
}

func (g *squall) hold(m *rig.Machine) (release func()) {
	lock, _ := g.hands.LoadOrStore(m, new(sync.Mutex))
	lock.(*sync.Mutex).Lock()
	return sync.OnceFunc(lock.(*sync.Mutex).Unlock)
}

// victim takes hold of a running machine, which is the leader about half of the time.
func (g *squall) victim(t *trial) (m *rig.Machine, release func()) {
	for {
		m = crowd.Pick(t.Rand, g.Machines())
		if status, _ := m.Status(); status.Leader != m.Node && t.IntN(4) > 0 {
			continue
		}
		if release = g.hold(m); m.Running() {
			return m, release
		}
		release()
		time.Sleep(50 * time.Millisecond)
	}
}

func (g *squall) strike(t *trial) {
	m, release := g.victim(t)
	defer release()
	if t.IntN(2) == 0 {
		t.say("%s: kill", m.Name)
		m.Kill()
		t.wait(0, 1.5)
		m.Start()
	} else {
		t.say("%s: pause", m.Name)
		m.Pause()
		t.wait(0, 2.5)
		m.Resume()
	}
}

// cut stops a random third of the flows between the region's nodes, or slows them all.
func (g *squall) cut(t *trial) {
	if t.IntN(4) == 0 {
		defer t.slow(g.Region, time.Duration(5+t.IntN(50))*time.Millisecond)()
	} else {
		stopped := map[[2]*rig.Machine]bool{}
		for _, from := range g.Machines() {
			for _, to := range g.Machines() {
				stopped[[2]*rig.Machine{from, to}] = t.IntN(6) == 0
			}
		}
		defer t.Board.Make(rig.Cut{Lossy: t.IntN(2) == 0, Stops: func(f rig.Flow) bool { return stopped[[2]*rig.Machine{f.From, f.To}] }})()
	}
	t.wait(0.5, 3)
}

// spoilADisk empties a disk or rolls it back, and spoils no other until that node is ready or gone.
func (g *squall) spoilADisk(t *trial) {
	m, release := g.victim(t)
	defer func() { release() }() // If a step fails, the other storylines must still end.
	forget := m.Wipe
	if t.IntN(2) == 0 {
		forget = oldDisk(t.IntN(2) == 0)(m)
		release()
		t.wait(1, 4)
		release = g.hold(m)
	}
	if m.Running() {
		t.say("%s: an old or empty disk", m.Name)
		m.Kill()
		forget()
		m.Start()
	}
	release()
	if !rig.Within(2*patience, func() bool { return m.Ready() || !slices.Contains(g.Machines(), m) }) {
		t.Record.Expect(promise.CatchesUp, false, "%s has not caught up: %s", m.Name, g.Describe())
		rig.Fail("%s has not caught up", m.Name)
	}
}

// replace replaces a living node, and switches it off when "status --wait" would succeed.
func (g *squall) replace(t *trial) {
	leaver := crowd.Pick(t.Rand, g.Machines())
	t.say("%s: is to be replaced", leaver.Name)
	successor := t.appoint(g.Region, leaver, g.lineage)
	release := g.hold(successor)
	defer release()
	successor.Start()
	release()
	if !rig.Within(2*patience, g.Healthy) {
		t.Record.Expect(promise.Replacements, false, "%s has not been replaced: %s", leaver.Name, g.Describe())
		rig.Fail("%s has not been replaced", leaver.Name)
	}
	defer g.hold(leaver)()
	g.Retire(leaver)
}
