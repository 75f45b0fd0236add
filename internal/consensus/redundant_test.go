package consensus

import (
	"fmt"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/consensus/flow"
)

// instant makes all but the nodes' own waiting take no time.
func instant(r *region) { r.networkMs, r.diskMs, r.applyMs = 0, 0, 0 }

// busyRound has the leader start a round with enough batches to rest after.
func busyRound(leader *member) {
	leader.offer("opens a round", Urgent)
	for i := range flow.BusyBatches {
		leader.offer(fmt.Sprint("shares the next ", i), Urgent)
	}
	leader.run(0)
}

func TestMembersWhoPayInTurnNeverWaitForARest(t *testing.T) {
	r := newRegion(t, 1, instant)
	_, a, _, _, _ := r.settle()
	for i := range 10 {
		if paid := a.offer(fmt.Sprint("paid ", i), Urgent); !r.within(0, paid.ok) {
			t.Fatalf("payment %d waited", i)
		}
	}
}

func TestWhatComesAfterABusyRoundWaitsOnlyForTheRestToEnd(t *testing.T) {
	r := newRegion(t, 1, instant)
	leader, a, b, _, _ := r.settle()
	busyRound(leader)
	paid, read := a.offer("paid", Urgent), b.read()
	if r.run(1); paid.done || read.done {
		t.Fatalf("during the rest the payment is %+v and the read %+v", paid, read)
	}
	if r.run(1); !paid.ok() || !read.ok() {
		t.Fatalf("after the rest the payment is %+v and the read %+v", paid, read)
	}
}

func TestARestIsLongerWhileAFollowersProcessorIsBusy(t *testing.T) {
	for cores, restMs := range map[float64]int64{0.53: 10, 1.1: flow.LongestPauseMs, 2: flow.LongestPauseMs} {
		r := newRegion(t, 1, instant)
		leader, a, b, _, _ := r.settle()
		b.withProcessor(cores, 0)
		r.run(1000)
		if lone := a.offer("alone", Urgent); !r.within(0, lone.ok) {
			t.Fatal("a lone payment waited")
		}
		busyRound(leader)
		paid := a.offer("paid", Urgent)
		if r.within(restMs-1, paid.ok) || !r.within(1, paid.ok) {
			t.Fatalf("with %v cores in use the rest was not %d ms: the payment is %+v", cores, restMs, paid)
		}
	}
}

func TestBulkThatIsSlowerThanTheRoundsRidesInThem(t *testing.T) {
	r := newRegion(t, 1, instant)
	leader, a, b, _, _ := r.settle()
	b.withProcessor(2, 0)
	r.run(1000)
	busyRound(leader)
	imported := a.offer("imported", Bulk)
	if r.within(flow.LongestPauseMs-1, imported.ok) || !r.within(1, imported.ok) {
		t.Fatalf("the import did not wait for the next round: %+v", imported)
	}
}

func TestBulkEndsARestForAllThatWaits(t *testing.T) {
	r := newRegion(t, 1, instant)
	leader, a, b, _, _ := r.settle()
	busyRound(leader)
	paid, read := a.offer("paid", Urgent), b.read()
	for i := range flow.BusyBatches {
		b.offer(fmt.Sprint("keeps it busy ", i), Urgent)
	}
	r.run(0)
	imported := a.offer("imported", Bulk)
	if r.run(0); !paid.ok() || !read.ok() || !imported.ok() {
		t.Fatalf("the payment is %+v, the read %+v and the import %+v", paid, read, imported)
	}
}

func TestARoundCostsAFollowerThreeMessagesHoweverManyReadDuringIt(t *testing.T) {
	r := newRegion(t, 1, instant)
	leader, a, _, _, _ := r.settle()
	r.run(10) // To be between ticks.
	r.diskMs = 10
	sent := map[pb.MessageType]int{}
	r.tamper = func(_ NodeID, m *Message) bool {
		sent[m.raft.GetType()]++
		return true
	}
	leader.offer("paid", Urgent)
	for range 5 {
		r.await("a read", leader.read().ok)
	}
	if r.run(20); !a.has("paid") || sent[pb.MsgApp] != 2*4 || sent[pb.MsgAppResp] != 4 {
		t.Fatalf("it has %q, after %v", a.diary.lines(), sent)
	}
}

func TestALeaderLearnsOfEntriesWhoseAcknowledgementWasLost(t *testing.T) {
	r := newRegion(t, 1)
	leader, a, _, _, _ := r.settle()
	lost := false
	r.tamper = func(from NodeID, m *Message) bool {
		first := !lost && from == a.id && m.raft.GetType() == pb.MsgAppResp
		lost = lost || first
		return !first
	}
	leader.commit("paid")
	if r.run(300); !lost || leader.core.match(a.id) != leader.core.last {
		t.Fatalf("the leader knows of %d entries of %d", leader.core.match(a.id), leader.core.last)
	}
}
