package consensus

import "testing"

// A node that is short of processor gets to each message, write and timer late.
var starvations = map[string]func(*member){
	"messages wait 400 ms": func(n *member) { n.extraNetworkMs = 400 },
	"everything waits":     func(n *member) { n.extraNetworkMs = 250; n.diskMs = 300; n.stall(400, 400) },
}

func TestARegionThatIsStarvedEverywhereKeepsItsLeaderAndAnswers(t *testing.T) {
	t.Parallel()
	for name, starve := range starvations {
		for seed := range uint64(4) {
			r := newRegion(t, seed)
			r.settle()
			r.run(warmUpMs)
			crowd := r.payEvery(50)
			for _, n := range r.nodes[1:] {
				starve(n)
			}
			r.run(30_000)
			term, unread := r.nodes[1].core.term, 0
			crowd.busy = 0
			for second := range 30 {
				r.nodes[1+second%5].step(func(c *Core) {
					c.Barrier(func(err error) {
						if err != nil {
							unread++
						}
					})
				})
				r.run(1000)
			}
			if terms := r.nodes[1].core.term - term; terms > 0 || crowd.busy > 6 || unread > 0 {
				t.Errorf("%s, seed %d: %d terms began, and %d payments and %d reads failed", name, seed, terms, crowd.busy, unread)
			}
		}
	}
}

func TestPatienceEndsWithTheStarvation(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	r.settle()
	crowd := r.payEvery(10)
	for _, delayMs := range []int64{400, 0} {
		for _, n := range r.nodes[1:] {
			n.extraNetworkMs = delayMs
		}
		r.run(40_000)
	}
	freeze(r.leader())
	if terms := crowd.measure(400); terms != 1 || crowd.gapMs > 150 {
		t.Errorf("%d terms began, and the gap was %d ms", terms, crowd.gapMs)
	}
}

func TestLeadersStopHandingOverOnceEachHasBeenSlowInTurn(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	r.settle()
	r.run(warmUpMs)
	crowd := r.payEvery(10)
	for _, n := range r.nodes[1:] {
		n.afterStep = func() {
			if n.extraApplyMs = 0; n.core.leading != nil {
				n.extraApplyMs = 80
			}
		}
	}
	if terms := crowd.measure(50_000); terms != 2 {
		t.Errorf("%d terms began at first", terms)
	}
	if !r.leader().core.lagging() {
		t.Error("the slow leader that stays does not send its clients elsewhere")
	}
	if terms := crowd.measure(60_000); terms != 1 {
		t.Errorf("%d terms began in the next minute", terms)
	}
}

func TestOneStallOfAllTheNodesDoesNotSlowTheNextFailover(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		r := newRegion(t, seed)
		r.settle()
		r.run(warmUpMs + r.about(500))
		stallMs := []int64{4000, 15_000}[seed%2]
		for _, n := range r.nodes[1:] {
			n.offer("paid", Urgent)
			n.pausedUntil = r.now + stallMs
		}
		r.run(stallMs)
		crowd := r.payEvery(5)
		r.run(2000)
		freeze(r.leader())
		if crowd.measure(1000); crowd.gapMs > 500 {
			t.Errorf("seed %d: the gap was %d ms", seed, crowd.gapMs)
		}
	}
}

// loseTime stops a node for 10 to 50 ms at a time, and for a fifth of its time in all.
func (n *member) loseTime() {
	stallMs := 10 + n.rand.Int64N(41)
	n.pausedUntil = max(n.pausedUntil, n.now+stallMs)
	n.in(stallMs+n.about(4*stallMs), n.loseTime)
}

func TestABusyHostCausesNoElectionAndAFrozenLeaderIsStillSoonReplaced(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		r := newRegion(t, seed)
		r.settle()
		r.run(warmUpMs)
		for _, n := range r.nodes[1:] {
			n.withProcessor(1.2, 0)
			n.loseTime()
		}
		crowd := r.payEvery(2)
		if terms := crowd.measure(30_000); terms != 0 || crowd.busy > 0 {
			t.Errorf("seed %d: %d terms began, and %d payments were turned away", seed, terms, crowd.busy)
		}
		freeze(r.leader())
		if terms := crowd.measure(1000); terms != 1 || crowd.gapMs > 250 {
			t.Errorf("seed %d: after the freeze %d terms began, and the gap was %d ms", seed, terms, crowd.gapMs)
		}
	}
}

func TestThreeNodesThatStallKeepTheirLeaderWhileTheOtherTwoAreDown(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		r := newRegion(t, seed)
		leader, a, b, c, d := r.settle()
		c.cutPower()
		d.cutPower()
		r.run(warmUpMs)
		crowd, term := r.payEvery(20), leader.core.term
		for _, n := range []*member{leader, a, b} {
			n.stall(600, 3000)
		}
		if r.run(40_000); leader.core.term != term || crowd.gapMs > 2500 {
			t.Errorf("seed %d: %d terms began, and the longest gap was %d ms", seed, leader.core.term-term, crowd.gapMs)
		}
	}
}

func TestADeafLeaderOfThreeIsSoonReplacedOnceTheOtherTwoAreBack(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		r := newRegion(t, seed)
		leader, a, _, c, d := r.settle()
		c.pausedUntil, d.pausedUntil = r.now+warmUpMs, r.now+warmUpMs
		r.payEvery(5)
		r.run(warmUpMs - 10)
		cutOneWay(false)(leader)
		if !r.within(1000, a.offer("paid", Urgent).ok) {
			t.Errorf("seed %d: no answer:\n%s", seed, r)
		}
	}
}
