package flow

import (
	"bytes"
	"testing"

	"kestrelsound.coop/islandline/internal/wire"
)

// These tests take each type alone. Package consensus tests them together, in simulated regions.

// voters is a Cluster whose first node is the local one.
type voters []Node

func (v voters) Self() Node       { return v[0] }
func (v voters) Nodes() int       { return len(v) }
func (v voters) Node(i int) Node  { return v[i] }
func (v voters) Voters() int      { return len(v) }
func (v voters) Voter(i int) Node { return v[i] }

func five() (cluster voters) {
	for range 5 {
		cluster = append(cluster, Node{Peer: &Peer{}, Present: true, Active: true, Serving: true, Trusted: true})
	}
	return cluster
}

func TestAFollowerThatWasStoppedDoesNotBlameTheLeader(t *testing.T) {
	d := NewDetector(five(), 6*PulseMs)
	for pulse := range int64(7) {
		if verdict := d.Pulse(pulse*60_000, 0, true); verdict.TimedOut != (pulse == 6) {
			t.Fatalf("pulse %d, a minute after the last, gave %+v", pulse, verdict)
		}
	}
}

func TestEachTermBeyondTheFreeOnesDoublesTheTimeoutUntilItIsEarnedBack(t *testing.T) {
	d := NewDetector(five(), 60)
	for range FreeTerms + 2 {
		d.BeginTerm(0)
	}
	for earned, want := range []int64{240, 120, 60, 60} {
		if got := d.TimeoutMs(int64(earned) * TermTicks); got != want {
			t.Errorf("with %d terms earned back the timeout is %d ms, not %d", earned, got, want)
		}
	}
}

func TestTheBulkWindowWaitsForTheLeaderAndAMajority(t *testing.T) {
	for applied, want := range map[[5]uint64]int{{9, 9, 7, 7, 7}: 0, {7, 9, 9, 9, 9}: 0, {9, 9, 8, 0, 0}: 1, {9, 9, 9, 0, 0}: 2} {
		cluster := five()
		for i := range cluster {
			cluster[i].Applied = applied[i]
		}
		pacer := NewBulkPacer(cluster, 2)
		pacer.Appended(2, 9, 0)
		if got, _ := pacer.Admit(5, 0); got != want {
			t.Errorf("with %v applied, %d were admitted, not %d", applied, got, want)
		}
	}
}

func TestTheBacklogRepaysAnOverdraftAndSavesOneBatchAtMost(t *testing.T) {
	limit := NewCatchUpLimit(1000)
	limit.Spend(100 * CatchUpShare)
	if limit.RoundSent(100, five()); limit.Allowance() != 0 {
		t.Errorf("after repaying, the allowance is %d", limit.Allowance())
	}
	if limit.RoundSent(1000, five()); limit.Allowance() != 1000 {
		t.Errorf("%d bytes were saved up", limit.Allowance())
	}
}

func TestTimingARoundAllocatesNothing(t *testing.T) {
	var cluster Cluster = five()
	var rounds GroupCommit
	pacer, detector := NewBulkPacer(cluster, 2), NewDetector(cluster, 60)
	pacer.Appended(1, 9, 0)
	allocations := testing.AllocsPerRun(100, func() {
		admitted, _ := pacer.Admit(1, 0)
		rounds.NoteRound(0, PauseMs(cluster, 2), func() bool { return admitted > 0 })
		detector.HearEcho(0, 0)
	})
	if allocations != 0 {
		t.Errorf("it makes %v allocations", allocations)
	}
}

func TestOnlyAQueueThatOutlastsATickPressesANode(t *testing.T) {
	var meter LoadMeter
	const long = 5 * LongestWait
	for tick, step := range []struct {
		Sample
		want Demand
	}{
		{Sample{Collecting: true}, Idle},
		{Sample{Served: true, Wait: long}, Calm},
		{Sample{Served: true}, Calm},
		{Sample{Wait: long}, Calm},
		{Sample{Wait: long}, Pressed},
		{Sample{}, Calm},
	} {
		if got := meter.Measure(step.Sample, int64(tick)*TickMs); got.Demand != step.want || got == (Load{}) {
			t.Errorf("at tick %d the load is %+v", tick, got)
		}
	}
}

func TestADemandTravelsAsTheRateThatLevel3Names(t *testing.T) {
	for demand, encoded := range map[Demand][]byte{Idle: {7, 0, 0, 0, 0}, Calm: {7, 1, 100, 0, 0}, Pressed: {7, 1, 0, 0, 0}} {
		load := Load{busyPercent: 7, Demand: demand}
		if got := load.Append(nil); !bytes.Equal(got, encoded) || ReadLoad(wire.NewReader(got)) != load {
			t.Errorf("%+v is written as %v", load, got)
		}
	}
	collecting := Load{busyPercent: 7, Demand: Pressed, collecting: true}
	if got := collecting.Append(nil); !bytes.Equal(got, []byte{7, 1, 1, 0, 0}) || ReadLoad(wire.NewReader(got)) != collecting {
		t.Errorf("%+v is written as %v", collecting, got)
	}
	if got := ReadLoad(wire.NewReader([]byte{99, 1, 49, 0, 0})); got.Demand != Pressed {
		t.Errorf("a full node of level 3 is read as %+v", got)
	}
}

func TestTheBulkWindowWidensForQuickEntriesAndNarrowsAtTheFirstSlowOne(t *testing.T) {
	pacer := NewBulkPacer(five(), 2)
	for i, step := range []struct{ entries, tookMs, want int64 }{{0, 0, 2}, {50, 10, 2}, {50, 6, 3}, {50, 0, 4}, {1, 30, 2}, {50, 4, 4}} {
		for range step.entries {
			pacer.Applied(step.tookMs)
		}
		if admitted, _ := pacer.Admit(100, 0); int64(admitted) != step.want {
			t.Errorf("after step %d it admits %d", i, admitted)
		}
	}
}
