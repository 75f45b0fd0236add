package scenario

import (
	"fmt"
	"slices"
	"time"

	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
)

// dismiss loses two disks at the one moment of a replacement that calls for an operator.
func dismiss(t *trial) {
	t.trade(160)
	t.inEach(func(t *trial, r *rig.Region) {
		needed := false
		for round := 0; round < 2 || round < 6 && !needed; round++ {
			needed = t.loseTwoAtTheLastStep(r) || needed
		}
		if !needed {
			rig.Fail("%s never came to need a dismissal", r.Name)
		}
	})
	t.finish()
}

// loseTwoAtTheLastStep replaces a dead node over slow wires. When the leader has finished, and before the
// others can hear so, it loses its disk, and so does one more. It reports whether a dismissal was needed.
func (t *trial) loseTwoAtTheLastStep(r *rig.Region) (dismissed bool) {
	dead, lineage, blackout := t.shuffled(r)[0], t.lineage(r), t.IntN(2) == 0
	what := fmt.Sprintf("replace %d, which is dead, and lose two disks at the last step (with a blackout: %v)", dead.Node, blackout)
	t.harm(r, record.Fault{What: what, Outage: true, Tries: []int{promise.TwoDisksInReplacement, promise.NeverLost}}, func() {
		r.Retire(dead)
		old := t.shuffled(r)
		successor := t.appoint(r, dead, lineage)
		rig.Within(time.Minute, func() bool { return !slices.ContainsFunc(old, replaced) })
		defer t.slow(r, 70*time.Millisecond)()
		successor.Start()
		first := -1
		for deadline := time.Now().Add(time.Minute); first < 0; time.Sleep(2 * time.Millisecond) {
			if first = slices.IndexFunc(old, replaced); time.Now().After(deadline) {
				rig.Fail("%s did not finish a replacement over slow wires: %s", r.Name, r.Describe())
			}
		}
		mend := t.Board.Make(rig.Cut{Lossy: true, Stops: func(f rig.Flow) bool { return f.From.Region == r && f.To.Region == r }})
		lost := []*rig.Machine{old[first], old[(first+1)%len(old)]}
		each(lost, kill)
		if blackout {
			each(r.Machines(), powerCut)
		}
		each(lost, wipe)
		mend()
		each(r.Machines(), start)
		dismissed = slices.Contains(t.operate(r, []*rig.Machine{dead}, r.Healthy), fmt.Sprint("dismiss ", dead.Node))
	})
	return dismissed
}

func replaced(m *rig.Machine) bool {
	status, ok := m.Status()
	return ok && !status.Replacing
}
