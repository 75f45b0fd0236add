package consensus

import (
	"fmt"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/consensus/flow"
)

// underGroupCommit makes every node busy, and has each offer a payment whenever its schedule says, until the test ends.
func underGroupCommit(t *testing.T) (r *region, leader, follower *member) {
	r = newRegion(t, 1, instant)
	leader, follower, _, _, _ = r.settle()
	for _, n := range r.nodes[1:] {
		n.withProcessor(1.5, 0)
		n.core.config.Processor.Members = nil // Bulk is not to be paced.
	}
	r.run(1000)
	for _, n := range r.nodes[1:] {
		var pay func()
		pay = func() {
			n.offer(fmt.Sprint("paid by ", n.id, " at ", n.now), Urgent)
			n.in(1, func() { n.in(n.batchDelayMs(), pay) })
		}
		pay()
	}
	r.run(200)
	return r, leader, follower
}

func (n *member) batchDelayMs() int64 {
	return n.core.groupCommit.Schedule().DelayMs(n.core.config.Steady())
}

func TestProposalsThatWaitForTheBeatShareAMessageAndMissNoRound(t *testing.T) {
	r, leader, follower := underGroupCommit(t)
	forwards, before := 0, leader.core.last
	r.tamper = func(from NodeID, m *Message) bool {
		if from == follower.id && m.kind == forwardMessage {
			forwards++
		}
		return true
	}
	rest := leader.core.pauseMs()
	r.run(20 * rest)
	if rounds := int(leader.core.last - before); rest <= 2*flow.AheadMs || rounds > 21 || forwards > rounds+1 {
		t.Errorf("with rests of %d ms there were %d rounds, and a follower sent %d messages", rest, rounds, forwards)
	}
	r.run(follower.batchDelayMs())
	if !r.within(flow.AheadMs, follower.offer("on the beat", Urgent).ok) {
		t.Error("a proposal missed the round that it had waited for")
	}
}

func TestNothingWaitsForABeatAfterALonePayment(t *testing.T) {
	r := newRegion(t, 1, instant)
	_, n, _, _, _ := r.settle()
	n.withProcessor(2, 0)
	for i := range 20 {
		r.run(100)
		if n.commit(fmt.Sprint("alone ", i)); n.batchDelayMs() != 0 {
			t.Fatalf("the next is to wait %d ms", n.batchDelayMs())
		}
	}
}

func TestNothingWaitsForABeatWhileBulkKeepsRoundsComing(t *testing.T) {
	r, leader, follower := underGroupCommit(t)
	for i := range 20 {
		leader.offer(fmt.Sprint("imported ", i), Bulk)
		if r.run(flow.AheadMs); i > 2 && follower.batchDelayMs() != 0 {
			t.Fatalf("a proposal is to wait %d ms", follower.batchDelayMs())
		}
	}
}

func TestOnTheBeatAFollowerWhoseWriteHangsStillConfirmsReads(t *testing.T) {
	r, leader, follower := underGroupCommit(t)
	r.run(follower.batchDelayMs())
	var round [][]byte
	replies := 0
	r.tamper = func(from NodeID, m *Message) bool {
		if from == follower.id && m.raft.GetType() == pb.MsgHeartbeatResp {
			replies++
		}
		held := m.To == follower.id && !follower.diskStuck
		if held {
			round = append(round, m.Append(nil))
		}
		return !held
	}
	leader.read()
	r.run(flow.AheadMs)
	follower.diskStuck = true
	follower.step(func(c *Core) { // As they come from a socket, all at once.
		for _, m := range round {
			r.check(c.Receive(leader.id, m))
		}
	})
	if replies != 0 {
		t.Fatal("the reply did not wait to go with the acknowledgement")
	}
	if !r.within(heartbeatTicks*flow.TickMs, func() bool { return replies > 0 }) {
		t.Error("the next heartbeat was not answered")
	}
}
