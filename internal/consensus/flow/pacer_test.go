package flow

import "testing"

// A flood offers a pacer one entry every ten milliseconds.
type flood struct {
	cluster voters
	pacer   BulkPacer
	now     int64
}

func newFlood() *flood {
	cluster := five()
	return &flood{cluster: cluster, pacer: NewBulkPacer(cluster, 1000), now: 60_000}
}

// admitted returns how many enter the log in some seconds, while just these nodes ask for a pause.
func (f *flood) admitted(seconds float64, asking ...int) (entries int) {
	for _, n := range f.cluster {
		n.Load.WantsPause = false
	}
	for _, i := range asking {
		f.cluster[i].Load.WantsPause = true
	}
	for range int(100 * seconds) {
		f.now += 10
		admitted, _ := f.pacer.Admit(1, f.now)
		f.pacer.Appended(admitted, uint64(f.now))
		entries += admitted
	}
	return entries
}

func TestANewLeaderGrantsAPauseAtOnce(t *testing.T) {
	if got := newFlood().admitted(0.5, 1); got > 0 {
		t.Errorf("%d entries were admitted", got)
	}
}

func TestWhileMostNodesAskForAPauseBulkOnlyTrickles(t *testing.T) {
	f := newFlood()
	f.admitted(2, 1, 2, 3)
	if got := f.admitted(3, 1, 2, 3); got != 3*TricklePerSecond {
		t.Errorf("%d entries in three seconds", got)
	}
	if got := f.admitted(1, 1, 2); got != 100 {
		t.Errorf("%d of 100 entries once only two were asking", got)
	}
}

func TestANodeThatAlwaysAsksDoesNotUseUpTheOthersPauses(t *testing.T) {
	f := newFlood()
	f.admitted(3, 1)
	if got := f.admitted(0.5, 1, 2); got > 0 {
		t.Errorf("%d entries were admitted", got)
	}
}
