package consensus

import (
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/consensus/clock"
)

const week = 7 * 24 * hourMs

func TestAnOutageIsToldAgainIfItsEntryIsLost(t *testing.T) {
	c := &Core{config: CoreConfig{Steady: func() int64 { return 0 }}, time: timekeeping{borneOut: true}}
	back := clock.Stamp{Date: week, Outage: week, Set: true}
	later := back.After(1)
	at := func(index uint64, entry *pb.Entry) []*pb.Entry {
		entry.Index = &index
		return []*pb.Entry{entry}
	}
	for _, step := range []struct {
		what    string
		entries []*pb.Entry
		want    int64
	}{
		{"its entry is logged", at(8, proposalsEntry(Urgent, back, nil, 0)), 0},
		{"another follows", at(9, proposalsEntry(Urgent, later, nil, 0)), 0},
		{"a new leader's first entry replaces both", at(8, &pb.Entry{}), week},
		{"it is logged again", at(9, proposalsEntry(Urgent, back, nil, 0)), 0},
	} {
		c.noteStamps(step.entries)
		if got := c.outageUntil(later); got != step.want {
			t.Errorf("after %s, the next stamp tells of an outage of %d", step.what, got)
		}
	}
}

// switchOff cuts every node's power for a week, by their clocks.
func (r *region) switchOff() {
	for _, n := range r.nodes[1:] {
		n.cutPower()
	}
	r.setClocks(week)
}

// wantOutage pays, and then holds the longest outage that the log has told of to within a minute.
func (r *region) wantOutage(want int64) {
	r.t.Helper()
	leader, _, _, _, _ := r.settle()
	leader.commit(fmt.Sprint("paid at ", r.now))
	if off := r.longestOutage - want; max(off, -off) > 60_000 {
		r.t.Fatalf("the log tells of an outage of %d ms, want %d", r.longestOutage, want)
	}
}

func TestOneWrongClockHidesNoOutage(t *testing.T) {
	t.Parallel()
	for name, skew := range map[string]int64{"stopped": 0, "slow": week - 3*hourMs, "wiped": -50 * yearMs, "fast": yearMs} {
		t.Run(name, func(t *testing.T) {
			for id := 1; id <= 5; id++ { // One of them will lead.
				r := newRegion(t, 5, withWitnessDir)
				r.settle()
				r.switchOff()
				r.nodes[id].skew = skew
				r.blackOut(0)
				r.wantOutage(week)
			}
		})
	}
}

func TestAnOutageLastsUntilAMajorityIsBack(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 5, withWitnessDir)
	r.settle()
	r.switchOff()
	r.nodes[1].start()
	r.nodes[2].start()
	r.run(hourMs / 10)
	r.tamper = func(from NodeID, m *Message) bool { return from <= 2 || m.raft.GetType() != pb.MsgPreVote }
	for _, n := range r.nodes[3:] {
		n.start()
	}
	r.wantOutage(week + hourMs/10)
}

func TestARegionThatKeepsRunningTellsOfNoOutage(t *testing.T) {
	t.Parallel()
	for name, skew := range map[string]int64{"wiped": -50 * yearMs, "fast": yearMs} {
		t.Run(name, func(t *testing.T) {
			r := newRegion(t, 5, withWitnessDir, withShortLog)
			r.settle()
			r.run(hourMs / 10)
			for _, n := range r.nodes[1:] { // Each starts with a wrong clock, which is then set.
				n.cutPower()
				r.run(30_000)
				n.skew = skew
				n.start()
				r.settle()
				n.skew = 0
			}
			r.setClocks(yearMs)
			r.wantOutage(0)
		})
	}
}

func TestAnOutageIsToldByANodeThatRestartedBeforeItsEntryWasLost(t *testing.T) {
	r := newRegion(t, 5, withWitnessDir)
	r.settle()
	r.switchOff()
	r.tamper = func(_ NodeID, m *Message) bool { return len(m.raft.GetEntries()) == 0 }
	r.blackOut(0)
	r.await("a leader", func() bool { return r.leader().core.leading != nil })
	first := r.leader()
	r.await("the outage's entry", func() bool { return first.core.time.outageIndex > 0 })
	told := first.core.time.outageIndex
	first.step(func(c *Core) {
		later := c.nextStamp(r.now)
		c.proposeStamped(later, r.now, proposalsEntry(Urgent, later, nil, 0))
	})
	r.run(50)
	first.cutPower()
	first.start()
	if first.core.last <= told {
		t.Fatalf("its log ends at %d, with nothing after the outage's entry", first.core.last)
	}

	first.core.noteStamps([]*pb.Entry{{Index: &told}})
	if got := first.core.nextStamp(r.now).Outage; got < week {
		t.Errorf("the next stamp tells of an outage of %d", got)
	}
}

// A leader sends what it alone had from before the outage, and dies before it sends any more.
func TestALateStampFromBeforeAnOutageDoesNotHideIt(t *testing.T) {
	r := newRegion(t, 5, withWitnessDir)
	old, heir, _, _, _ := r.settle()
	elect := func(n *member, deliver func(*Message) bool) {
		r.tamper = func(from NodeID, m *Message) bool {
			return (from == n.id || m.raft.GetType() != pb.MsgPreVote) && deliver(m)
		}
		r.await("an election", func() bool { return r.leader() == n && n.core.leading != nil })
	}
	noEntries := func(m *Message) bool { return len(m.raft.GetEntries()) == 0 }
	elect(old, noEntries)
	last := old.core.last
	r.await("a stamp that nobody else has", func() bool { return old.core.last > last })
	r.run(50)
	late := old.core.time.logged.Stamp
	r.switchOff()

	r.blackOut(0)
	elect(heir, noEntries)
	r.await("the outage's entry", func() bool { return heir.core.time.outageIndex > 0 })
	r.cut[[2]NodeID{heir.id, old.id}] = true
	elect(old, func(m *Message) bool { return noEntries(m) && (m.To == old.id || m.raft.GetType() != pb.MsgHeartbeat) })
	clear(r.cut)
	elect(old, func(m *Message) bool {
		if noEntries(m) {
			return true
		}
		m.raft.Entries = slices.DeleteFunc(slices.Clone(m.raft.Entries), func(entry *pb.Entry) bool {
			stamp, _ := stampOf(entry)
			return stamp.Date > late.Date
		})
		return m.To == heir.id
	})
	r.await("the late stamp", func() bool { return heir.core.time.logged.Stamp == late })
	old.cutPower()
	elect(heir, func(*Message) bool { return true })
	heir.commit("paid")
	if r.longestOutage < week {
		t.Errorf("the log tells of an outage of %d ms", r.longestOutage)
	}
}
