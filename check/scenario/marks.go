package scenario

import (
	"fmt"
	"strings"
	"time"

	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/rig"
)

// lostMark has a node start without its second device while two others are down. The device may be
// mislaid, and come back with a copy of the disk. Or it is destroyed, and only the copy comes back.
func lostMark(t *trial) {
	t.trade(200)
	r := t.Regions()[0]
	t.startWithoutTheMark(r, false)
	t.wait(2, 3)
	t.startWithoutTheMark(r, true)
	t.finish()
}

func (t *trial) startWithoutTheMark(r *rig.Region, erased bool) {
	all := t.shuffled(r)
	down, m, sound := all[:2], all[2], all[3:]
	fault := diskFault("%v are down, and %d starts without its mark (erased: %v); a copy of its disk then meets them", ids(down), m.Node, erased)
	t.harm(r, outage(fault, promise.Blackouts), func() {
		each(down, kill)
		t.wait(2, 3)
		m.Stop()
		old := m.Image("data", "mark")
		m.LoseMarks()
		m.Start()
		vouch := []string{"vouch", fmt.Sprint(m.Node), "--yes", "--region", r.Name, "--timeout", "5s"}
		asked := rig.Within(time.Minute, func() bool {
			status, _ := m.Status()
			return strings.Contains(status.WaitingFor, "`islandline vouch")
		})
		t.Record.Expect(promise.Blackouts, asked, "%s asks for no word: %s", m.Name, r.Describe())
		t.Run(vouch...) // It is true, so if it is taken, nothing that follows may be lost.
		if erased {
			result := t.Run(append(vouch, "--mark-erased")...)
			t.Record.Expect(promise.Blackouts, result.Exit == 0 && serves(time.Minute, all[2:]), "vouch --mark-erased did not restart three nodes: %v; %s", result, r.Describe())
		}
		t.wait(4, 5)

		each(all[2:], kill)
		m.PutBack(old)
		if erased {
			m.LoseMarks()
		}
		each(all[:3], start)
		if erased {
			t.confine(all[:3], func() { t.wait(7, 9) })
		} else {
			t.wait(7, 9) // If the node promised nothing without its mark, these three may go on.
		}
		each(sound, start)
	})
}
