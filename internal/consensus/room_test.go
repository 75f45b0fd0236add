package consensus

import (
	"fmt"
	"testing"
)

func setRoom(room Room, nodes ...*member) {
	for _, n := range nodes {
		n.step(func(c *Core) { c.SetDiskHealth(DiskHealth{Room: room}) })
	}
}

func (r *region) awaitRoom(want Room, nodes ...*member) {
	r.t.Helper()
	r.run(100)
	for _, n := range nodes {
		r.await(fmt.Sprintf("node %d to say that the room is %d", n.id, want), func() bool { return n.core.Status().Room == want })
	}
}

func TestARegionHasTheRoomOfItsThirdBestDiskThatIsInTouch(t *testing.T) {
	r := newRegion(t, 1)
	leader, a, b, c, d := r.settle()
	setRoom(Full, leader, a)
	r.awaitRoom(Ample, leader, a, b, c, d)
	setRoom(Low, b)
	r.awaitRoom(Low, leader, a, b, c, d)
	d.kill()
	r.awaitRoom(Full, leader, a, b, c)
	setRoom(Ample, a, b)
	r.awaitRoom(Ample, leader, a, b, c)
}

func TestANodeThatHasJustStartedDoesNotTakeUnheardDisksForFull(t *testing.T) {
	for seed := range uint64(5) {
		r := newRegion(t, seed)
		leader, a, restarted, c, d := r.settle()
		setRoom(Full, leader, a)
		c.extraNetworkMs, d.extraNetworkMs = 200, 200
		restarted.kill()
		restarted.start()
		for range 300 {
			r.run(10)
			if room := restarted.core.Status().Room; room != Ample {
				t.Fatalf("seed %d: three disks have room, and it says that the room is %d", seed, room)
			}
		}
	}
}

func TestAnExhaustedNodeSavesItsLastRoomUntilTheOthersNeedIt(t *testing.T) {
	r := newRegion(t, 1)
	exhausted, a, b, c, d := r.settle()
	setRoom(Exhausted, exhausted)
	r.await("another to lead", func() bool { return r.leader() != exhausted && ready(a, b, c, d) })
	before := exhausted.store.log.Bytes()
	for i := range 20 {
		a.commit(fmt.Sprint("line ", i))
	}
	r.run(5000)
	if status := exhausted.core.Status(); status.LogBytes != before || status.Ready || status.Waiting != "for room on its disk" {
		t.Fatalf("its log had %d bytes, and now: %+v", before, status)
	}

	c.kill()
	d.kill()
	a.commit("a revocation")
	c.start()
	d.start()
	r.await("it to save its room again", func() bool { return exhausted.core.savingRoom })
	a.commit("more")
	setRoom(Ample, exhausted)
	r.await("it to catch up", func() bool { return ready(exhausted) && exhausted.has("more") })
}

func TestADamagedLeaderHandsOverOnlyToASoundNode(t *testing.T) {
	r := newRegion(t, 1)
	leader, a, b, c, sound := r.settle()
	damage := func(n *member) { n.step(func(c *Core) { c.SetDiskHealth(DiskHealth{Damaged: true}) }) }
	for _, n := range []*member{a, b, c} {
		damage(n)
	}
	r.run(2000)
	damage(leader)
	r.await("the sound node to lead", func() bool { return r.leader() == sound })
	term := sound.core.term
	damage(sound)
	r.run(10_000)
	if sound.core.term != term {
		t.Errorf("with all damaged, the lead went round:\n%s", r)
	}
}

func TestANodeThatWaitsForASnapshotDoesNotRelieveTwoExhaustedOnes(t *testing.T) {
	r := newRegion(t, 1, withRunDir, withShortLog)
	leader, _, returning, c, d := r.settle()
	returning.kill()
	r.run(11_000)
	leader.commitPayments(90)
	setRoom(Exhausted, c, d)
	r.run(3000)
	leader.commit("a revocation")

	returning.extraFetchMs = 3600_000
	returning.start()
	r.await("it to fetch a snapshot", func() bool { return returning.fetching })
	r.run(3000)
	leader.commit("another revocation")
	r.awaitRoom(Exhausted, leader)
}
