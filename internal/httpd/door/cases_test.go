//go:build !race

package door

import (
	"fmt"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/lab/knownbug"
)

// These run the model. With -v they print its figures, and with -shrink 1 they are of a full region.

const usual = 4000 // payments a second

func wantAtMost(t *testing.T, what string, got, most time.Duration) {
	t.Helper()
	if t.Logf("%s: %v", what, got); got > most {
		t.Errorf("%s is %v, and may be %v", what, got, most)
	}
}

func (r *region) wantAllInTime(t *testing.T) {
	t.Helper()
	r.run()
	t.Logf("handshakes for each phone: %.2f", r.handshakesEach())
	wantAtMost(t, "the worst window", r.worstWindow(), tolerable)
	if r.lastAnswer(0, never) == never {
		t.Error("a member went unanswered")
	}
}

// crowds are the ways in which phones may have addresses.
var crowds = map[string]func(*phone){
	"own addresses": func(*phone) {},
	"a third share one": func(p *phone) {
		if p.rand.IntN(3) == 0 {
			p.host = hostAt(0)
		}
	},
	"all share eight": func(p *phone) { p.host = hostAt(p.rand.IntN(8)) },
}

func forEachCrowd(t *testing.T, test func(*testing.T, *region, func(*phone))) {
	t.Parallel()
	for name, crowd := range crowds {
		t.Run(name, func(t *testing.T) { test(t, newRegion(), crowd) })
	}
}

func TestMembersDoNotNoticeTwoSilentNodes(t *testing.T) { twoFallSilent(t, usual) }

func TestMembersDoNotNoticeTwoSilentNodesWithLittleSlack(t *testing.T) {
	twoFallSilent(t, 4500) // That takes three quarters of three nodes.
}

func twoFallSilent(t *testing.T, rate int) {
	forEachCrowd(t, func(t *testing.T, r *region, crowd func(*phone)) {
		r.members(rate, 0, 25*second, crowd)
		r.silence(5*second, never, r.nodes[1], r.nodes[3])
		r.wantAllInTime(t)
	})
}

func TestMembersDoNotNoticeThePausedNodesReturn(t *testing.T) {
	t.Parallel()
	r := newRegion()
	r.members(usual, 0, 35*second)
	r.silence(5*second, 25*second, r.nodes[1], r.nodes[3])
	r.wantAllInTime(t)
}

func TestMembersDoNotNoticeABusyHost(t *testing.T) {
	t.Parallel()
	r := newRegion()
	r.members(6000, 0, 20*second)
	r.steal(30 * second)
	r.wantAllInTime(t)
}

func TestTwoSilentNodesOnABusyHostLeaveNoBacklog(t *testing.T) {
	twoFallSilentOnABusyHost(t, 3500) // That takes three quarters of what is left.
}

func TestTwoSilentNodesOnABusyHostLeaveNoBacklogAtTheUsualRate(t *testing.T) {
	twoFallSilentOnABusyHost(t, usual)
}

func TestMembersDoNotNoticeTwoSilentNodesOnABusyHost(t *testing.T) {
	if knownbug.StillFails(t, "two-silent-nodes-on-a-busy-host-keep-members-waiting", `the worst window is \S+, and may be 300ms`) {
		return
	}
	r := twoFallSilentOnABusyHost(t, usual)
	wantAtMost(t, "the worst window", r.worstWindow(), tolerable)
}

func twoFallSilentOnABusyHost(t *testing.T, rate int) *region {
	t.Parallel()
	r := newRegion()
	r.members(rate, 0, 25*second)
	r.silence(5*second, never, r.nodes[1], r.nodes[3])
	r.steal(35 * second)
	r.run()
	wantAtMost(t, "the worst window", r.worstWindow(), 1500*ms)
	wantAtMost(t, "the last ten seconds", r.p99(15*second, never), 2*tolerable)
	return r
}

// That leaves three nodes a twentieth of their time.
func TestTwoSilentNodesOnABusyHostInAFloodLeaveNobodyUnanswered(t *testing.T) {
	t.Parallel()
	r := newFloodedRegion()
	r.members(usual, 0, 75*second)
	r.cutPower(5*second, 65*second, r.nodes[1], r.nodes[3])
	r.steal(110 * second)
	r.run()
	t.Logf("the worst window: %v", r.worstWindow())
	if r.lastAnswer(0, never) == never {
		t.Error("a member went unanswered")
	}
}

func TestAfterAStallNewMembersAreServedAtOnceAndTheStalledSoonAfter(t *testing.T) {
	forEachCrowd(t, func(t *testing.T, r *region, crowd func(*phone)) {
		const thaw = 15 * second
		r.members(usual, 0, 35*second, crowd)
		r.silence(5*second, thaw, r.nodes[:]...)
		r.run()
		wantAtMost(t, "recovery", r.recovery(thaw), 3*second)
		wantAtMost(t, "the last stalled member's answer", r.lastAnswer(0, thaw)-thaw, 15*second)
	})
}

func TestACrushKeepsItsGoodputAnswersReadsRefusesPromptlyAndEnds(t *testing.T) {
	t.Parallel()
	for _, times := range []int{2, 3} {
		t.Run(fmt.Sprint(times, " times the peak"), func(t *testing.T) {
			r := newRegion()
			r.resetCost, r.quickResetCost = closeCost, closeCost
			r.bearCrush(t, times, 0.8)
		})
	}
}

func TestWhoeverComesAfterACrushIsAnsweredThoughResetsAreCostly(t *testing.T) {
	t.Parallel()
	newRegion().bearCrush(t, 3, 0.7)
}

func (r *region) bearCrush(t *testing.T, timesThePeak int, leastGoodput float64) {
	const end = 20 * second
	r.members(timesThePeak*peak, 0, end)
	r.members(peak/20, 0, end, func(p *phone) { p.onlyReads = true })
	r.members(usual, end, end+20*second)
	r.run()
	wantAtMost(t, "recovery", r.recovery(end), 3*second)
	r.wantCrushBorne(t, end, leastGoodput)
	if r.lastAnswer(end, never) == never {
		t.Error("a member who came after the crush went unanswered")
	}
}

func (r *region) wantCrushBorne(t *testing.T, end time.Duration, leastGoodput float64) {
	var due, answered [2]float64 // payments, and reads
	var longestSilence time.Duration
	for _, p := range r.dueIn(0, end) {
		kind := 0
		if p.onlyReads {
			kind = 1
		}
		if due[kind]++; p.due+p.wait() < end {
			answered[kind]++
		} else if p.due > 2*second && p.due < end-5*second { // By then there is no room.
			longestSilence = max(longestSilence, p.heardBusy-p.due)
		}
	}
	goodput := answered[0] * float64(*shrink) / end.Seconds() / float64(peak)
	payments, reads := answered[0]/due[0], answered[1]/due[1]
	if t.Logf("goodput: %.2f of the peak; answered: %.2f of payments, %.2f of reads", goodput, payments, reads); goodput < leastGoodput || reads < 0.8*payments {
		t.Error("too few were answered")
	}
	wantAtMost(t, "the longest wait to hear busy", longestSilence.Round(ms), 1500*ms)
}

func TestAMarketsBurstIsAnsweredAndNobodyHearsBusy(t *testing.T) {
	forEachCrowd(t, func(t *testing.T, r *region, crowd func(*phone)) {
		r.members(20_000, 0, 500*ms, crowd)
		r.silence(thinking+250*ms, never, r.nodes[0])
		r.run()
		wantAtMost(t, "the burst", r.lastAnswer(0, never)-thinking, 1500*ms)
		for _, p := range r.phones {
			if p.heardBusy != never {
				t.Fatalf("a buyer heard busy at %v", p.heardBusy)
			}
		}
	})
}

func TestAPhoneThatCannotReachTwoNodesIsServedInTime(t *testing.T) {
	t.Parallel()
	r := newRegion()
	r.members(7000, 0, 10*second)
	r.members(400, 0, 10*second, func(p *phone) { p.unreachable = 0b101 })
	r.run()
	wantAtMost(t, "their p99", r.p99(0, never, func(p *phone) bool { return p.unreachable != 0 }), tolerable)
}

// liars dial every node from a few addresses, as if for the first time, and at twice the rate that the nodes can greet.
func (r *region) liars(hosts int, until time.Duration) {
	r.arrivals(int(2*5*cores*second/handshakeCost), 0, until, func() {
		r.nodes[r.rand.IntN(5)].dial(&connection{host: hostAt(100 + r.rand.IntN(hosts)), greeted: func() {}, refused: func() {}})
	})
}

func TestLiarsShutNobodyOut(t *testing.T) {
	t.Parallel()
	r := newRegion()
	r.liars(4, 15*second)
	r.members(usual, 0, 15*second)
	r.members(100, 0, 15*second, func(p *phone) { p.unreachable = 0b100 })
	r.silence(5*second, never, r.nodes[1])
	r.wantAllInTime(t)
}

func TestPagesThatSayNothingOfTheirHedgesBearTheLossOfTwoNodes(t *testing.T) {
	t.Parallel()
	r := newRegion()
	r.members(usual, 0, 20*second, func(p *phone) { p.isOld = true })
	r.silence(5*second, 15*second, r.nodes[1], r.nodes[3])
	r.wantAllInTime(t)
}

func TestPagesThatSayNothingOfTheirHedgesBearARestartWithLittleSlack(t *testing.T) {
	t.Parallel()
	r := newRegion()
	r.members(6000, 0, 20*second, func(p *phone) { p.isOld = true })
	r.silence(5*second, never, r.nodes[0])
	r.wantAllInTime(t)
}
