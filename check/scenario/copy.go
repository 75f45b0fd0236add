package scenario

import (
	"encoding/base64"
	"slices"
	"time"

	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

// slowCopy empties a node whose link is so thin that its copy of the ledger outlasts
// the leader. The link is still several times as fast as the ledger grows.
func slowCopy(t *trial) {
	r := t.Regions()[0]
	t.crowd.Visit(r).Open(20000, 1)
	t.writeHistory(r, 15)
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
		if !rig.Within(time.Minute, func() bool { return copying(m) }) {
			rig.Fail("%s was never seen to copy the ledger", m.Name)
		}
		t.writeHistory(r, 15) // Several times what the log keeps, unless it is kept for the node.
		if !copying(m) {
			rig.Fail("%s had its copy before the log had moved on", m.Name)
		}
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
		rig.Within(5*time.Second, func() bool { return !copying(m) })
		var again bool
		follows := rig.Within(patience, func() bool {
			region, answered := r.Leader().Status()
			rig.Within(3*time.Second, func() bool {
				again = again || copying(m)
				return false
			})
			status, _ := m.Status()
			return answered && status.Applied >= region.Applied
		})
		t.Record.Expect(promise.Heals, follows, "%v after its copy came, %s was still over three seconds behind: %s", patience, m.Name, r.Describe())
		t.Record.Expect(promise.Heals, !again, "%s had to copy the ledger again, since the log had moved past its first copy", m.Name)
	})
	t.finish()
}

func copying(m *rig.Machine) bool {
	status, _ := m.Status()
	return status.Copying != nil
}

// writeHistory pays so many large payrolls, with memos that no compression would shrink by much.
func (t *trial) writeHistory(r *rig.Region, payrolls int) {
	v := t.crowd.Visit(r)
	for range payrolls {
		payroll := largePayroll(v)
		for i := range payroll.Shares {
			payroll.Shares[i].Memo = base64.RawStdEncoding.EncodeToString(t.noise(order.MaxMemoBytes * 3 / 4))
		}
		s := v.Sign(v.Town.Treasury, payroll)
		if v.Once(s, r.Leader(), crowd.Patience).Answer != record.Applied {
			v.Must(s)
		}
	}
}
