package consensus

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
)

// corruptLastWrites flips a bit in each of the newest records of a node that is down.
func (n *member) corruptLastWrites(count, offset int) {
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
	for name, corruption := range map[string]struct{ count, offset int }{
		"a salt": {1, 3}, "a length": {1, 9}, "a body": {1, 20}, "three records": {3, 20},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRegion(t, 1, withWitnessDir)
			leader, a, b, c, _ := r.settle()
			leader.commitPayments(5)
			r.run(100)
			for _, n := range []*member{leader, a, b, c} {
				n.cutPower()
				n.corruptLastWrites(corruption.count, corruption.offset)
			}
			for range 2 { // The repaired log must pass at the next start too.
				for _, n := range []*member{leader, a, b, c} {
					n.cutPower()
					if n.start(); n.core.self.trust != Clean {
						t.Fatalf("node %d is %v, because %s", n.id, n.core.self.trust, n.core.self.explain())
					}
				}
			}
			r.wantAllToRecover("payment 04")
		})
	}
}

func TestFiveLogsThatRotInDifferentEntriesMendEachOtherThoughTheirLastWritesRotToo(t *testing.T) {
	r := newRegion(t, 1, withWitnessDir)
	leader, _, _, _, _ := r.settle()
	leader.commitPayments(30)
	r.run(500)
	for _, n := range r.nodes[1:] {
		n.cutPower()
	}
	for i, n := range r.nodes[1:] {
		n.corruptEntry(fmt.Sprintf("payment %02d", 5+5*i))
		if i > 0 {
			n.corruptLastWrites(1, 20)
		}
	}
	for _, n := range r.nodes[1:] {
		n.start()
	}
	r.wantAllToRecover("payment 29")
}

func TestANodeWhoseLastWriteRottedElectsNobodyWhoLacksIt(t *testing.T) {
	r := newRegion(t, 1, withWitnessDir)
	leader, a, corrupted, c, d := r.settle()
	r.run(500)
	r.isolate(c, d)
	leader.commit("on three disks")
	for _, n := range []*member{leader, a, corrupted} {
		n.cutPower()
	}
	corrupted.corruptEntry("on three disks")
	r.run(100)
	r.heal()
	for range 2 {
		corrupted.cutPower()
		corrupted.start()
		if r.within(20_000, func() bool { return corrupted.core.leader != 0 }) {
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
	r := newRegion(t, 1, withWitnessDir)
	leader, n, _, _, _ := r.settle()
	term := n.core.term
	leader.kill()
	r.await("a vote", func() bool {
		state := n.store.log.State()
		return state.Term > term && state.Vote != 0
	})
	voted := n.store.log.State()
	n.cutPower()
	n.corruptLastWrites(1, 20)
	if n.start(); n.core.self.trust != Clean || n.core.term != voted.Term || n.core.vote != voted.Vote {
		t.Errorf("it is %v, with a vote for %d in term %d, and had %+v", n.core.self.trust, n.core.vote, n.core.term, voted)
	}
}

func TestAMarkStandsInForNothingIfALaterOneIsDamaged(t *testing.T) {
	r := newRegion(t, 1, withWitnessDir)
	leader, n, _, _, _ := r.settle()
	leader.commitPayments(5)
	r.run(100)
	n.cutPower()
	n.damageWitness(0)
	n.corruptLastWrites(2, 20)
	if n.start(); n.core.self.trust == Clean {
		t.Errorf("it is clean, because %s", n.core.self.explain())
	}
}

// Two nodes are cut off while the rest go on. Some of the rest then lose their last writes, and join them.
func TestAgreementSurvivesRotInTheLastWritesOfAnyNumberOfNodes(t *testing.T) {
	for seed := range eachSeed {
		if seed%5 != 0 { // Most stories fail if the former end is lost, so a few will do.
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &storm{region: newRegion(t, seed, randomSettings, withWitnessDir)}
			s.found()
			s.settle()
			for range 3 {
				nodes := slices.Clone(s.nodes[1:])
				s.rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
				s.isolate(nodes[:2]...)
				s.trade(s.about(pick[int64](s.region, 50, 1000)))
				together := nodes[:3+s.rand.IntN(3)]
				for _, n := range together[2:] {
					n.cutPower()
					n.corruptLastWrites(1+s.rand.IntN(8), 20)
					n.fuse = pick(s.region, 0, 0, 2+s.rand.IntN(40))
					n.start()
				}
				s.heal()
				s.isolate(together...)
				s.trade(s.about(2000))
				s.heal()
				s.blackOut()
				s.trade(s.about(1000))
			}
		})
	}
}
