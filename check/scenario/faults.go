package scenario

import (
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
)

func each(machines []*rig.Machine, step func(*rig.Machine)) { rig.Each(machines, step) }

var (
	kill   = (*rig.Machine).Kill
	start  = (*rig.Machine).Start
	pause  = (*rig.Machine).Pause
	resume = (*rig.Machine).Resume
	wipe   = (*rig.Machine).Wipe
)

func powerCut(m *rig.Machine) {
	m.Kill()
	m.LosePower()
}

// nodeFault describes a fault that leaves a connected majority, and every disk.
func nodeFault(format string, args ...any) record.Fault {
	return record.Fault{What: fmt.Sprintf(format, args...), Tries: []int{promise.NodeFaults}}
}

func outage(fault record.Fault, tries ...int) record.Fault {
	fault.Outage, fault.Tries = true, append(fault.Tries, tries...)
	return fault
}

func diskFault(format string, args ...any) record.Fault {
	return record.Fault{What: fmt.Sprintf(format, args...), Tries: []int{promise.NodeFaults, promise.CatchesUp, promise.NeverLost}}
}

// minority returns one or two victims.
func (t *trial) minority(r *rig.Region) []*rig.Machine { return t.victims(r)[:1+t.IntN(2)] }

func (t *trial) killSome(r *rig.Region) {
	some := t.minority(r)
	t.harm(r, nodeFault("kill %v", ids(some)), func() {
		each(some, kill)
		t.wait(0, 3)
		if t.IntN(3) == 0 {
			result := t.Run("status", "--region", r.Name, "--timeout", "2s")
			t.Record.Expect(promise.Status, result.Exit != 0, "status, with nodes %v dead: %v", ids(some), result)
		}
		each(some, start)
		if t.IntN(3) == 0 { // and again, while they start
			t.wait(0, 0.5)
			each(some, kill)
			each(some, start)
		}
	})
}

func (t *trial) restartOne(r *rig.Region) {
	m := t.victims(r)[0]
	t.harm(r, nodeFault("restart %d", m.Node), func() {
		m.Stop()
		m.Start()
	})
}

func (t *trial) pauseSome(r *rig.Region) {
	some := t.minority(r)
	t.harm(r, nodeFault("pause %v", ids(some)), func() {
		each(some, pause)
		t.wait(0.5, 5)
		each(some, resume)
	})
}

func (t *trial) pauseAMajority(r *rig.Region) {
	all := t.victims(r)
	t.harm(r, outage(nodeFault("pause %v", ids(all[2:]))), func() {
		each(all[2:], pause)
		t.confine(all[:2], func() { t.wait(2, 8) })
		each(all[2:], resume)
	})
}

func (t *trial) cutSomeOff(r *rig.Region) {
	some := t.minority(r)
	t.harm(r, nodeFault("cut %v off", ids(some)), func() {
		defer t.cutOff(some...)()
		t.confine(some, func() { t.wait(2, 6) })
	})
}

// cutOneWay makes some nodes deaf or mute, or lets them only call or only be called.
func (t *trial) cutOneWay(r *rig.Region) {
	some := t.minority(r)
	in := func(m *rig.Machine) bool { return slices.Contains(some, m) }
	ways := []struct {
		name  string
		stops func(rig.Flow) bool
	}{
		{"deaf", func(f rig.Flow) bool { return in(f.To) }},
		{"mute", func(f rig.Flow) bool { return in(f.From) }},
		{"unable to call", func(f rig.Flow) bool { return in(f.Caller) }},
		{"unable to be called", func(f rig.Flow) bool { return !in(f.Caller) }},
	}
	way := ways[t.IntN(len(ways))]
	t.harm(r, nodeFault("make %v %s", ids(some), way.name), func() {
		defer t.Board.Make(rig.Cut{Lossy: t.IntN(2) == 0, Stops: func(f rig.Flow) bool {
			return f.From.Region == f.To.Region && in(f.From) != in(f.To) && way.stops(f)
		}})()
		t.wait(3, 16)
	})
}

// leaveABridge parts two pairs of nodes, both of which still reach the fifth.
func (t *trial) leaveABridge(r *rig.Region) {
	all := t.victims(r)
	left, right := all[:2], all[3:]
	apart := func(a, b *rig.Machine) bool { return slices.Contains(left, a) && slices.Contains(right, b) }
	t.harm(r, nodeFault("part %v from %v", ids(left), ids(right)), func() {
		defer t.Board.Make(rig.Cut{Stops: func(f rig.Flow) bool { return apart(f.From, f.To) || apart(f.To, f.From) }})()
		t.wait(3, 6)
	})
}

func (t *trial) killAll(r *rig.Region) {
	all := r.Machines()
	t.harm(r, outage(nodeFault("kill all five"), promise.NeverLost), func() {
		each(all, kill)
		if t.IntN(2) == 0 {
			each(all, (*rig.Machine).LosePower)
		}
		t.wait(0, 1)
		each(all, start)
	})
}

func (t *trial) emptySome(r *rig.Region) {
	some := t.minority(r)
	t.harm(r, diskFault("empty %v", ids(some)), func() {
		each(some, kill)
		each(some, wipe)
		each(some, start)
	})
}

func (t *trial) rollOneBack(r *rig.Region) {
	m := t.victims(r)[0]
	t.harm(r, diskFault("give %d an old disk", m.Node), func() {
		old := m.Image("data")
		t.wait(1, 4)
		m.Kill()
		m.PutBack(old)
		if t.IntN(2) == 0 {
			m.LoseMarks()
		}
		m.Start()
	})
}

func (t *trial) deleteFiles(r *rig.Region) {
	m := t.victims(r)[0]
	part := []string{"data/log", "data/store"}[t.IntN(2)]
	fault := diskFault("delete the %s of %d while it runs", part, m.Node)
	fault.Tries = append(fault.Tries, promise.BadDisks)
	t.harm(r, fault, func() {
		m.Doom()
		_ = os.RemoveAll(m.Path(part)) // The node may be adding files.
		stopped := rig.Within(30*time.Second, func() bool { return !m.Running() })
		t.Record.Expect(promise.BadDisks, stopped, "%s still ran 30 s after its %s was deleted", m.Name, part)
		m.Kill()
		m.Start()
	})
}

// setClock reports whether a node has set its clock wrong by so much.
func setClock(m *rig.Machine, skew time.Duration) bool {
	body := fmt.Appendf(nil, `{"skew": %d}`, skew.Milliseconds())
	return m.Ask(5*time.Second, rig.Request{Path: "/v1/node/clock", Body: body, JSON: true, As: m.Region.Operator}).Problem == nil
}

// skewClocks sets two clocks wrong alike, which must move nothing.
func (t *trial) skewClocks(r *rig.Region) {
	some := t.victims(r)[:2]
	skew := []time.Duration{400 * 24 * time.Hour, -time.Since(time.Unix(3600, 0))}[t.IntN(2)]
	set := func(skew time.Duration) {
		for _, m := range some {
			if !setClock(m, skew) {
				m.Kill() // which sets it right
				m.Start()
			}
		}
	}
	t.harm(r, record.Fault{What: fmt.Sprintf("set the clocks of %v wrong by %.0f days", ids(some), skew.Hours()/24), Tries: []int{promise.Clocks}}, func() {
		set(skew)
		t.wait(3, 5)
		for m, status := range r.Statuses() {
			off := time.Duration(status.Time-charter.TimeOf(time.Now())) * time.Millisecond
			t.Record.Expect(promise.Clocks, !status.Ready || off.Abs() < 5*time.Minute, "two wrong clocks moved the time at %s by %v", m.Name, off)
		}
		set(0)
	})
}

// faults are those that any region must take, at any time.
var faults = []func(*trial, *rig.Region){
	(*trial).killSome, (*trial).restartOne, (*trial).pauseSome, (*trial).pauseAMajority, (*trial).cutSomeOff, (*trial).cutOneWay, (*trial).cutOneWay,
	(*trial).leaveABridge, (*trial).killAll, (*trial).emptySome, (*trial).rollOneBack, (*trial).deleteFiles, (*trial).skewClocks,
}

// torment deals a region faults, like cards from a pack, until a time.
func (t *trial) torment(r *rig.Region, until record.Time) {
	for {
		for _, i := range t.Perm(len(faults)) {
			if t.Record.Now() > until {
				return
			}
			faults[i](t, r)
			t.wait(0, 1)
		}
	}
}

// repeatUnderFaults torments a region for a time, and meanwhile repeats each of some steps, with a pause of up to so many seconds.
func (t *trial) repeatUnderFaults(r *rig.Region, lasting time.Duration, pause float64, steps ...func(*trial)) {
	var over atomic.Bool
	lines := []func(*trial){func(t *trial) {
		defer over.Store(true)
		until := t.Record.Now() + lasting
		t.killSome(r) // or one long cut might take all the time
		t.torment(r, until)
	}}
	for _, step := range steps {
		lines = append(lines, func(t *trial) {
			for !over.Load() {
				step(t)
				t.wait(0, pause)
			}
		})
	}
	t.together(lines...)
}
