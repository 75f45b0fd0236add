package consensus

import (
	"fmt"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/internal/lab/knownbug"
)

// A succession is a region that is replacing two nodes, of which one is dead and the other is
// off for a moment. The dead one's successor has just caught up, and the other's is weeks away.
type succession struct {
	*region
	living, dead, successor *member
	// staying are the three nodes that are not being replaced.
	staying []*member
}

func newSuccession(t *testing.T, deadMs int64) succession {
	r := newRegion(t, 1, withWitnessDir)
	leader, a, b, living, dead := r.settle()
	successor := r.addNode()
	late := r.addNode()
	leader.commit(fmt.Sprintf("[%d,%d,%d,%d,%d]", leader.id, a.id, b.id, living.id, successor.id))
	leader.commit(fmt.Sprintf("[%d,%d,%d,%d,%d]", leader.id, a.id, b.id, late.id, successor.id))
	dead.cutPower()
	dead.retired = true
	r.run(deadMs)
	living.kill()
	r.run(3000)
	successor.start()
	r.await("the successor to catch up", func() bool { return successor.core.caughtUp() })
	return succession{r, living, dead, successor, []*member{leader, a, b}}
}

func (s succession) loseTwoDisks() {
	for _, n := range s.staying[1:] {
		n.swapDisk(emptyDisk)
		n.start()
	}
}

func (s succession) wantRecovery() {
	s.t.Helper()
	if !s.within(60_000, func() bool { return ready(s.staying...) }) {
		s.t.Fatalf("with three sound machines up the region is stopped:\n%s", s.region)
	}
}

func TestASuccessorVotesOnceTheOtherLeaverIsBackThoughLeadersKeepChanging(t *testing.T) {
	s := newSuccession(t, 0)
	s.run(1000)
	s.living.start()
	for range 2 {
		s.leader().step(func(c *Core) { c.HandOver() })
		s.run(1500)
	}
	s.loseTwoDisks()
	s.wantRecovery()
}

func TestASuccessorDoesNotWaitForALeaverThatHasLongBeenDead(t *testing.T) {
	s := newSuccession(t, 15_000)
	s.run(1500)
	s.loseTwoDisks()
	s.living.start()
	s.wantRecovery()
}

// The outage ends as the successor catches up, and its own leaver is the last to be reached again.
func TestALeaverIsNotTakenForDeadBecauseOfAnOutage(t *testing.T) {
	t.Parallel()
	r, living, dead, _ := overlappingReplacements(t)
	for _, n := range r.nodes[1:5] {
		r.isolate(n)
	}
	r.run(30_000)
	r.heal()
	r.isolate(living)
	seven := r.nodes[7]
	seven.start()
	r.run(5000)
	r.heal()
	seven.awaitVoteOf(dead)
}

func (s succession) awaitReadySuccessor() {
	s.t.Helper()
	s.await("the successor to say that it is ready", func() bool { return s.successor.core.Status().Ready })
}

func TestARegionSurvivesLosingTwoDisksWhileBothLeaversHaveJustGoneSilent(t *testing.T) {
	if knownbug.StillFails(t, "two-disks-lost-before-a-successor-votes", `with three sound machines up the region is stopped`) {
		return
	}
	s := newSuccession(t, 0)
	s.run(1500)
	s.loseTwoDisks()
	s.living.start()
	s.run(10_000)
	s.dismiss(s.dead)
	s.wantRecovery()
}

func TestARegionSurvivesLosingTwoDisksUnaidedSoonAfterASuccessorIsReady(t *testing.T) {
	s := newSuccession(t, 0)
	s.awaitReadySuccessor()
	s.run(1500)
	s.loseTwoDisks()
	s.living.start()
	s.wantRecovery()
}

func TestARegionSurvivesLosingAnyTwoDisksTheMomentThatASuccessorIsReady(t *testing.T) {
	t.Parallel()
	for spared := range 3 {
		s := newSuccession(t, 0)
		s.awaitReadySuccessor()
		s.staying[0], s.staying[spared] = s.staying[spared], s.staying[0]
		s.loseTwoDisks()
		s.living.start()
		s.run(10_000)
		if s.successor.core.Status().CanDismiss == s.dead.id {
			s.dismiss(s.dead)
		}
		s.wantRecovery()
	}
}

func TestASuccessorWithNoVoteSaysSoAndStillTakesProposals(t *testing.T) {
	s := newSuccession(t, 0)
	s.successor.commit("paid")
	if status := s.successor.core.Status(); status.Ready || !strings.Contains(status.Waiting, "vote") {
		t.Errorf("it says %+v", status)
	}
}
