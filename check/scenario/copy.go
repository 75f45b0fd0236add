package scenario

import (
	"slices"
	"time"

	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/rig"
)

// slowCopy empties a node whose link is so thin that its copy of the ledger outlasts
// the leader. The link is still several times as fast as the ledger grows.
func slowCopy(t *trial) {
	r := t.Regions()[0]
	t.crowd.Visit(r).Open(20000, 1)
	t.trade(100)
	leader := r.Leader()
	m := slices.DeleteFunc(t.shuffled(r), func(m *rig.Machine) bool { return m == leader })[0]
	before, answered := leader.Status()
	if !answered {
		rig.Fail("%s gave no status", leader.Name)
	}
	t.harm(r, diskFault("empty %d behind a thin link, and kill the leader as it copies", m.Node), func() {
		m.Kill()
		m.Wipe()
		// The board passes 128 KiB at a time, so this leaves some 400 kB a second.
		defer t.Board.Make(rig.Cut{Delay: 300 * time.Millisecond, Stops: func(f rig.Flow) bool { return f.To == m }})()
		m.Start()
		t.wait(5, 7)
		leader = r.Leader()
		leader.Kill()
		leader.Start()
		copied := rig.Within(2*patience, func() bool {
			status, _ := m.Status()
			return status.Applied >= before.Applied
		})
		t.say("%s: %d has its copy: %v", r.Name, m.Node, copied)
		t.Record.Expect(promise.Heals, copied, "%v after it was emptied behind a thin link, %s had no copy: %s", 2*patience, m.Name, r.Describe())
		// A copy that the log has moved past is of no use: the node would copy for ever.
		follows := rig.Within(patience, func() bool {
			region, answered := r.Leader().Status()
			time.Sleep(3 * time.Second)
			status, _ := m.Status()
			return answered && status.Applied >= region.Applied
		})
		t.Record.Expect(promise.Heals, follows, "%v after its copy came, %s was still over three seconds behind: %s", patience, m.Name, r.Describe())
	})
	t.finish()
}
