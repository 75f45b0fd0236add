package consensus

import (
	"fmt"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/internal/consensus/flow"
)

// A crowd pays through every node that is up, whatever the answers. Its times are the
// fake clock's, which charges nothing for the processor.
type crowd struct {
	*region
	latencies []int64
	busy      int
	// gapMs is the longest time between two answers.
	gapMs, lastAnswer int64
}

// payEvery starts a crowd that pays until the end of the test.
func (r *region) payEvery(ms int64) *crowd {
	c := &crowd{region: r, lastAnswer: r.now}
	var pay func()
	pay = func() {
		c.payAt(r.nodes[1+r.rand.IntN(5)], r.now)
		r.in(ms, pay)
	}
	pay()
	return c
}

// payAt goes on to the next node after any failure, as a client does.
func (c *crowd) payAt(n *member, began int64) {
	n.step(func(core *Core) {
		core.Propose([]byte("paid"), Urgent, func(_ any, err error) {
			if Failure(err) != nil {
				c.busy++
				c.in(5, func() { c.payAt(c.nodes[1+n.id%5], began) })
				return
			}
			c.latencies = append(c.latencies, c.now-began)
			c.gapMs = max(c.gapMs, c.now-c.lastAnswer)
			c.lastAnswer = c.now
		})
	})
}

// measure runs for a time, and returns how many terms began.
func (c *crowd) measure(ms int64) (terms uint64) {
	c.latencies = nil
	c.busy = 0
	c.gapMs = 0
	before := c.leader().core.term
	c.run(ms)
	c.gapMs = max(c.gapMs, c.now-c.lastAnswer)
	return c.leader().core.term - before
}

func percentile(values []int64, percent int) int64 {
	if len(values) == 0 {
		return -1
	}
	slices.Sort(values)
	return values[(len(values)-1)*percent/100]
}

// warmUpMs lets every node hear how the others are doing.
const warmUpMs = 3000

func cutOneWay(outwards bool) func(*member) {
	return func(leader *member) {
		for _, n := range leader.nodes[1:] {
			leader.cut[[2]NodeID{leader.id, n.id}] = outwards
			leader.cut[[2]NodeID{n.id, leader.id}] = !outwards
		}
	}
}

func freeze(n *member) { n.pausedUntil = n.now + 5000 }

// stall stops a node for about so long, lets it run for about so long, and so on.
func (n *member) stall(stopMs, runMs int64) {
	n.in(n.about(runMs), func() {
		n.pausedUntil = n.now + n.about(stopMs)
		n.in(n.pausedUntil-n.now, func() { n.stall(stopMs, runMs) })
	})
}

func TestABusyRegionSoonReplacesALeaderThatDoesNotAnswer(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*member){
		"frozen": freeze,
		"mute":   cutOneWay(true),
		"deaf":   cutOneWay(false),
	} {
		t.Run(name, func(t *testing.T) {
			var gaps []int64
			for seed := range uint64(40) {
				r := newRegion(t, seed)
				leader, _, _, _, _ := r.settle()
				r.run(warmUpMs)
				crowd := r.payEvery(1)
				r.run(r.about(200))
				fail(leader)
				if terms := crowd.measure(400); terms != 1 || crowd.gapMs > 110 {
					t.Errorf("seed %d: %d terms began, and the gap was %d ms", seed, terms, crowd.gapMs)
				}
				gaps = append(gaps, crowd.gapMs)
			}
			t.Logf("gap: median %d ms, longest %d", percentile(gaps, 50), percentile(gaps, 100))
		})
	}
}

func TestOnePaymentInAnIdleRegionFindsThatTheLeaderIsFrozen(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		r := newRegion(t, seed)
		leader, _, n, _, _ := r.settle()
		r.run(warmUpMs + r.about(200))
		freeze(leader)
		if !r.within(130, n.offer("paid", Urgent).ok) {
			t.Errorf("seed %d: no answer:\n%s", seed, r)
		}
	}
}

func TestAnIdleRegionSendsNoProbes(t *testing.T) {
	r := newRegion(t, 1)
	leader, n, _, _, _ := r.settle()
	r.run(warmUpMs)
	leader.pausedUntil = r.now + 50 // All the followers are called on to watch it.
	n.commit("paid")
	r.run(500)
	r.tamper = func(from NodeID, m *Message) bool {
		if m.kind == probeMessage {
			t.Fatalf("at %d ms node %d probed node %d", r.now, from, m.To)
		}
		return true
	}
	r.run(10_000)
}

func TestAMinorityThatDoubtsTheLeaderGoesOnFollowingIt(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 2)
	leader, a, b, _, _ := r.settle()
	r.run(warmUpMs)
	crowd := r.payEvery(2)
	a.extraNetworkMs = 200
	b.extraNetworkMs = 200
	doubted := false
	a.afterStep = func() {
		doubted = doubted || a.core.self.SuspectsLeader
		if a.core.leader != leader.id {
			t.Fatalf("at %d ms it gave up the leader", r.now)
		}
	}
	if terms := crowd.measure(3000); terms != 0 || !doubted {
		t.Errorf("%d terms began, and it doubted: %v", terms, doubted)
	}
}

func TestNodesThatStallTogetherBlameNobody(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 3)
	r.settle()
	r.run(warmUpMs)
	crowd := r.payEvery(2)
	for _, n := range r.nodes[1:] {
		n.pausedUntil = r.now + 400
	}
	if terms := crowd.measure(2000); terms != 0 {
		t.Errorf("%d terms began", terms)
	}
}

var plainSlowDowns = map[string]func(*member){
	"a tenth of its processor": func(n *member) { n.extraApplyMs = 10; n.stall(18, 2) },
	"syncs of 50 ms":           func(n *member) { n.extraDiskMs = 50 },
	"100 ms of network":        func(n *member) { n.extraNetworkMs = 100 },
}

func TestAPlainlySlowLeaderIsReplacedWithinHalfASecond(t *testing.T) {
	t.Parallel()
	for name, slowDown := range plainSlowDowns {
		t.Run(name, func(t *testing.T) {
			var times []int64
			for seed := range uint64(20) {
				r := newRegion(t, seed)
				leader, _, _, _, _ := r.settle()
				r.run(warmUpMs)
				r.payEvery(2)
				r.run(r.about(200))
				slowDown(leader)
				began := r.now
				if !r.within(500, func() bool { return r.leader() != leader }) {
					t.Errorf("seed %d: it still leads", seed)
				}
				times = append(times, r.now-began)
			}
			t.Logf("replaced after: median %d ms, longest %d", percentile(times, 50), percentile(times, 100))
		})
	}
}

func TestAPlainlySlowFollowerSendsPaymentsElsewhereUntilItIsQuickAgain(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 4)
	_, slow, _, _, _ := r.settle()
	r.run(warmUpMs)
	crowd := r.payEvery(2)
	slow.extraDiskMs = 50
	r.run(1000)
	if terms := crowd.measure(3000); terms != 0 || percentile(crowd.latencies, 100) > 25 {
		t.Errorf("%d terms began, and a payment took %d ms", terms, percentile(crowd.latencies, 100))
	}
	slow.extraDiskMs = 0
	r.run(1000)
	if crowd.measure(1000); crowd.busy > 0 {
		t.Errorf("it still turned %d away", crowd.busy)
	}
}

// Each of these befalls every node alike, so no election can help for long.
var hardTimes = []struct {
	name  string
	begin func(*member)
}{
	{"calm", func(*member) {}},
	{"syncs of 200 ms", func(n *member) { n.diskMs = 200 }},
	{"100 ms each way", func(n *member) { n.extraNetworkMs = 100 }},
	{"stalls of 100 ms each second", func(n *member) { n.stall(100, 900) }},
	{"stalls of 100 ms every 6 s", func(n *member) { n.stall(100, 6000) }},
	{"stopped for half of the time", func(n *member) { n.stall(100, 100) }},
	{"overbooked five times", func(n *member) { n.stall(200, 50) }},
	{"both, with syncs of 200 ms", func(n *member) { n.diskMs = 200; n.stall(100, 100) }},
	{"capped disks", (*member).capDisk},
	{"leading is too much for any", (*member).overloadWhileLeading},
}

// capDisk has syncs take 80 ms during a flush of about 200 ms, every second or so.
func (n *member) capDisk() {
	n.extraDiskMs = 0
	n.in(n.about(800), func() {
		n.extraDiskMs = 80
		n.in(n.about(200), n.capDisk)
	})
}

func (n *member) overloadWhileLeading() {
	if n.core.leading != nil {
		n.pausedUntil = n.now + n.about(70)
	}
	n.in(max(0, n.pausedUntil-n.now)+n.about(30), n.overloadWhileLeading)
}

func TestHardTimesNeverCauseARunOfElections(t *testing.T) {
	t.Parallel()
	for _, times := range hardTimes {
		t.Run(times.name, func(t *testing.T) {
			t.Parallel()
			var report string
			for seed := range uint64(3) {
				r := newRegion(t, seed)
				r.settle()
				r.run(warmUpMs)
				crowd := r.payEvery(20)
				for _, n := range r.nodes[1:] {
					times.begin(n)
				}
				terms := crowd.measure(60_000)
				if terms > flow.FreeTerms+flow.MaxDoublings+60_000/(flow.TermTicks*50) || crowd.gapMs > 3000 {
					t.Errorf("seed %d: %d terms began, and the longest gap was %d ms", seed, terms, crowd.gapMs)
				}
				report += fmt.Sprintf(" | %2d terms, p99 %4d, gap %4d, busy %4d", terms, percentile(crowd.latencies, 99), crowd.gapMs, crowd.busy)
			}
			t.Logf("%-30s%s", times.name, report)
		})
	}
}

func TestALeaderMakesWayOnlyForAFitNodeWithALesserHandicap(t *testing.T) {
	r := newRegion(t, 5)
	leader, a, b, full, able := r.settle()
	penalty := func(n *member, h Penalty) { n.step(func(c *Core) { c.SetPenalty(h) }) }
	for _, n := range []*member{leader, a, b, able} {
		penalty(n, 2)
	}
	full.step(func(c *Core) { c.SetDiskHealth(DiskHealth{Room: Exhausted}) })
	term := leader.core.term
	r.run(10_000)
	if leader.core.term != term {
		t.Fatalf("no fit node could do better, and yet the lead moved:\n%s", r)
	}
	penalty(able, 1)
	r.run(10_000)
	if r.leader() != able || able.core.term != term+1 {
		t.Errorf("node %d should have led since term %d:\n%s", able.id, term+1, r)
	}
}

// Whichever follower falls silent with the leader, and whichever survivor has the longest log, nobody waits for a dead node's turn.
func TestABusyRegionSoonReplacesALeaderThatFallsSilentWithAFollower(t *testing.T) {
	t.Parallel()
	var gaps []int64
	for seed := range uint64(120) {
		r := newRegion(t, seed)
		leader, a, b, c, d := r.settle()
		r.run(warmUpMs)
		crowd := r.payEvery(1)
		r.run(r.about(200))
		r.sever(leader, []*member{a, b, c, d}[seed/4%4]) // It misses the last round.
		r.run(r.about(6))
		freeze(leader)
		freeze([]*member{a, b, c, d}[seed%4])
		if crowd.measure(600); crowd.gapMs > 110 {
			t.Errorf("seed %d: the gap was %d ms", seed, crowd.gapMs)
		}
		gaps = append(gaps, crowd.gapMs)
	}
	t.Logf("gap: median %d ms, p90 %d, longest %d", percentile(gaps, 50), percentile(gaps, 90), percentile(gaps, 100))
}

// A starved leader gets to each message only after a long wait, so it must not need another to leave.
func TestASlowLeaderThatHandsOverWaitsForNoReply(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		r := newRegion(t, seed, func(r *region) { r.networkMs = 0; r.tuning.PatienceMs = 100 })
		leader, _, _, _, _ := r.settle()
		r.run(warmUpMs)
		r.payEvery(1)
		leader.extraApplyMs = 50
		r.await("the decision", func() bool { return leader.core.counts.SlowHandOvers > 0 })
		freeze(leader)
		if !r.within(20, func() bool { return r.leader() != leader && r.leader() != nil }) {
			t.Errorf("seed %d: no other leads:\n%s", seed, r)
		}
	}
}
