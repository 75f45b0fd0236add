package consensus

import "testing"

// window returns what the window comes to when a round takes roundMs, and each
// bulk entry in the window adds costMs to the time that all of them take.
func window(roundMs, costMs int64) int {
	const allowance = 12
	var p pacing
	for i := range int64(1000) {
		p.committed(roundMs/2 + i%2*roundMs) // Real rounds vary.
		p.applied(2*roundMs+costMs*int64(minWindow+p.extra), allowance)
	}
	return int(minWindow + p.extra)
}

func TestTheBulkWindowFollowsWhatEntriesCost(t *testing.T) {
	for _, c := range []struct {
		name            string
		roundMs, costMs int64
		least, most     int
	}{
		{"cheap entries fill it", 1, 1, maxWindow, maxWindow},
		{"dearer ones get the allowance", 1, 3, 4, 5},
		{"a slow disk is not held against them", 30, 3, 4, 5},
		{"in a busy hour they still move", 1, 100, minWindow, minWindow},
	} {
		if got := window(c.roundMs, c.costMs); got < c.least || got > c.most {
			t.Errorf("%s: the window is %d, want %d to %d", c.name, got, c.least, c.most)
		}
	}
}

// flood offers bulk proposals through a node, and returns the last.
func (n *member) flood(proposals int) (last *outcome) {
	for range proposals {
		last = n.offer("bulk", Bulk)
	}
	return last
}

func TestTwoSlowFollowersDoNotHoldUpBulk(t *testing.T) {
	floodMs := func(extraApplyMs int64) int64 {
		r := newRegion(t, 15)
		_, a, _, c, d := r.settle()
		c.extraApplyMs, d.extraApplyMs = extraApplyMs, extraApplyMs
		began := r.now
		r.await("the flood to end", a.flood(300).ok)
		return r.now - began
	}
	if healthy, slowed := floodMs(0), floodMs(100); slowed > 2*healthy {
		t.Errorf("by the fake clock it took %d ms, against %d", slowed, healthy)
	}
}

func TestAFollowerThatBulkHasLeftBehindSaysBusyAtOnce(t *testing.T) {
	for name, slowDown := range map[string]func(*member){
		"its processor is slow": func(n *member) { n.extraApplyMs = 300 },
		"its disk is stuck":     func(n *member) { n.diskStuck = true },
	} {
		r := newRegion(t, 16)
		_, a, b, slow, _ := r.settle()
		slowDown(slow)
		r.await("the flood to end", a.flood(2*maxWindow).ok)
		if paid, read := slow.offer("too soon", Urgent), slow.read(); paid.err != ErrBusy || read.err != ErrBusy {
			t.Errorf("%s: it answered %+v and %+v", name, paid, read)
		}
		b.commit("elsewhere")
		if !slow.diskStuck {
			slow.commit("later")
		}
	}
}

func TestBulkNeverLeavesAMajorityBehind(t *testing.T) {
	r := newRegion(t, 17)
	leader, a, b, c, d := r.settle()
	b.extraApplyMs, c.extraApplyMs, d.extraApplyMs = 50, 300, 300
	last := leader.flood(100)
	r.await("the flood to end", func() bool {
		if !ready(leader, a, b) {
			t.Fatalf("one of the quickest three says busy:\n%s", r)
		}
		return last.ok()
	})
}
