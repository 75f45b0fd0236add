package consensus

import (
	"bytes"
	"encoding/binary"
	"testing"
)

// rotLastWrites flips a bit in each of the newest records of a node that is down.
func (n *member) rotLastWrites(count, offset int) {
	n.t.Helper()
	newest, _ := n.store.log.Stamps()
	salt := binary.BigEndian.AppendUint64(nil, newest.Salt)
	disk := n.image()
	for _, data := range disk.files {
		end := len(data)
		for range count {
			if end = bytes.LastIndex(data[:end], salt); end < 0 {
				break
			}
			data[end+offset] ^= 1
		}
	}
	n.swapDisk(disk)
}

func TestAMarkStandsInForTheLastWritesWhereverTheyRot(t *testing.T) {
	for name, rot := range map[string]struct{ count, offset int }{
		"a salt": {1, 3}, "a length": {1, 9}, "a body": {1, 20}, "three records": {3, 20},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRegion(t, 1, withMarkDir)
			leader, a, b, c, _ := r.settle()
			leader.commitPayments(5)
			r.run(100)
			for _, n := range []*member{leader, a, b, c} {
				n.cutPower()
				n.rotLastWrites(rot.count, rot.offset)
			}
			for range 2 { // The mended log must pass at the next start too.
				for _, n := range []*member{leader, a, b, c} {
					n.cutPower()
					if n.start(); n.core.self.standing != Clean {
						t.Fatalf("node %d is %v, because %s", n.id, n.core.self.standing, n.core.reason())
					}
				}
			}
			r.wantAllToRecover("payment 04")
		})
	}
}

func TestANodeWhoseLastWriteRottedElectsNobodyWhoLacksIt(t *testing.T) {
	r := newRegion(t, 1, withMarkDir)
	leader, a, rotten, c, d := r.settle()
	r.run(500)
	r.isolate(c, d)
	leader.commit("on three disks")
	for _, n := range []*member{leader, a, rotten} {
		n.cutPower()
	}
	rotten.rotEntry("on three disks")
	r.run(100)
	r.heal()
	for range 2 {
		rotten.cutPower()
		rotten.start()
		if r.within(20_000, func() bool { return rotten.core.leader != 0 }) {
			t.Fatalf("a leader was elected without the line:\n%s", r)
		}
	}
	d.kill()
	a.start()
	if c.commit("later"); !c.has("on three disks") {
		t.Error("an acknowledged line is gone")
	}
}

func TestANodeRemembersAVoteWhoseRecordRotted(t *testing.T) {
	r := newRegion(t, 1, withMarkDir)
	leader, n, _, _, _ := r.settle()
	term := n.core.term
	leader.kill()
	r.await("a vote", func() bool {
		state := n.store.log.State()
		return state.Term > term && state.Vote != 0
	})
	voted := n.store.log.State()
	n.cutPower()
	n.rotLastWrites(1, 20)
	if n.start(); n.core.self.standing != Clean || n.core.term != voted.Term || n.core.vote != voted.Vote {
		t.Errorf("it is %v, with a vote for %d in term %d, and had %+v", n.core.self.standing, n.core.vote, n.core.term, voted)
	}
}

func TestAMarkStandsInForNothingIfALaterOneIsDamaged(t *testing.T) {
	r := newRegion(t, 1, withMarkDir)
	leader, n, _, _, _ := r.settle()
	leader.commitPayments(5)
	r.run(100)
	n.cutPower()
	n.damageMark(0)
	n.rotLastWrites(2, 20)
	if n.start(); n.core.self.standing == Clean {
		t.Errorf("it is clean, because %s", n.core.reason())
	}
}
