package consensus

import "testing"

// startThree brings three nodes back a week after a blackout, the last of them with its clock so far behind.
func (r *region) startThree(behind int64) *member {
	r.settle()
	r.switchOff()
	r.nodes[3].skew -= behind
	for _, n := range r.nodes[1:4] {
		n.start()
	}
	r.await("a leader", func() bool { return r.leader().core.leading != nil })
	leader := r.leader()
	leader.commit("paid")
	return leader
}

func TestADeadlinePassesInABlackoutThoughOneOfThreeClocksIsSlow(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 5, withWitnessDir)
	leader := r.startThree(week)
	leader.commit("paid again")
	r.run(hourMs / 60)
	if now := leader.core.Time(); now.SetBacks != 1 || now.Restarts != 1 {
		t.Errorf("the blackout has not ended just one era: %+v", now)
	}
}

func TestAStartThatThreeClocksBearOutEndsNoEra(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 5, withWitnessDir)
	if now := r.startThree(60_000).core.Time(); now.SetBacks != 0 {
		t.Errorf("an era has ended: %+v", now)
	}
}

func TestNoEraEndsAtAStartWhileSomeNodeMayBeUnableToReadThat(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 5, withWitnessDir)
	r.hasOlderNodes = true
	if now := r.startThree(week).core.Time(); now.SetBacks != 0 {
		t.Errorf("an era has ended: %+v", now)
	}
}

func TestOnlyBlackoutsEndErasThoughTheClocksStayWrong(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 5, withWitnessDir)
	r.settle()
	for blackouts := uint64(1); blackouts <= 2; blackouts++ {
		r.switchOff()
		for _, n := range r.nodes[1:] {
			n.skew -= 2 * week
			n.start()
		}
		for range 8 {
			r.await("a leader", func() bool { return r.leader().core.leading != nil })
			leader := r.leader()
			leader.commit("paid")
			r.run(2 * idleStampMs)
			if now := leader.core.Time(); now.SetBacks != blackouts {
				t.Fatalf("after %d blackouts the time is %+v", blackouts, now)
			}
			leader.kill()
			r.run(idleStampMs)
			leader.start()
		}
	}
}
