package agreement

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/internal/consensus"
)

var members = []NodeID{1, 2, 3, 4, 5}

// A region applies 7 entries between judgements. Replicas whose letters are the same agree, and '-' is down.
type region struct {
	t       *testing.T
	tallies map[NodeID]*Tally
	nowMs   int64
	index   uint64
	mayCopy bool
}

// newRegion takes a letter for each node's build.
func newRegion(t *testing.T, builds string) *region {
	r := &region{t: t, tallies: map[NodeID]*Tally{}, mayCopy: true}
	for i, id := range members {
		r.tallies[id] = New(id, builds[i:i+1])
	}
	return r
}

func digestOf(index uint64, letter byte) Digest { return Digest{index, index<<8 | uint64(letter)} }

func (r *region) run(ms int64, letters string) {
	up := slices.DeleteFunc(slices.Clone(members), func(id NodeID) bool { return letters[id-1] == '-' })
	for end := r.nowMs + ms; r.nowMs < end; r.nowMs += JudgeMs {
		r.index += 7
		for _, id := range up {
			r.tallies[id].Applied(digestOf(r.index, letters[id-1]))
		}
		for _, id := range up {
			for _, other := range up {
				if other != id && r.nowMs%SwapMs == JudgeMs {
					swap(r.tallies[id], r.tallies[other])
				}
			}
			r.judge(id)
		}
	}
}

func swap(asker, asked *Tally) {
	told := asker.Report(nil)
	asked.Hear(asker.self, *told)
	asker.Hear(asked.self, *asked.Report(told.Digests))
}

func (r *region) judge(id NodeID) *Verdict {
	return r.tallies[id].Judge(r.nowMs, members, func() bool { return r.mayCopy })
}

func (r *region) want(states ...State) {
	r.t.Helper()
	for i, want := range states {
		if got := r.tallies[members[i]].Verdict(); got.State != want {
			r.t.Fatalf("at %d ms, node %d should be %q, and is %+v", r.nowMs, i+1, want, *got)
		}
	}
}

func TestOnlyOneOfThreeThatAgreeServesAfterADifference(t *testing.T) {
	for letters, states := range map[string][]State{
		"aaaaa": {Agreed, Agreed, Agreed, Agreed, Agreed},
		"a----": {Agreed},
		"aa---": {Agreed, Agreed},
		"baaaa": {Outvoted, Agreed, Agreed, Agreed, Agreed},
		"bbaaa": {Outvoted, Outvoted, Agreed, Agreed, Agreed},
		"bcaaa": {Outvoted, Outvoted, Agreed, Agreed, Agreed},
		"baaa-": {Outvoted, Agreed, Agreed, Agreed},
		"baa--": {Undecided, Undecided, Undecided},
		"bbaa-": {Undecided, Undecided, Undecided, Undecided},
		"bbaac": {Undecided, Undecided, Undecided, Undecided, Undecided},
		"abcde": {Undecided, Undecided, Undecided, Undecided, Undecided},
	} {
		t.Run(letters, func(t *testing.T) {
			r := newRegion(t, "xxxxy")
			r.run(1000, "aaaaa")
			r.run(700, letters)
			for range 50 {
				r.want(states...)
				r.run(JudgeMs, letters)
			}
		})
	}
}

func TestTheMajorityMustGoOnAgreeingWhileAReplicaDiffers(t *testing.T) {
	r := newRegion(t, "yxxxx")
	r.run(1000, "baaaa")
	r.run(700, "baa--")
	r.want(Outvoted, Undecided, Undecided)
	r.run(400, "baaa-")
	r.want(Outvoted, Agreed, Agreed, Agreed)
}

func TestADissenterThatHasGoneStopsNobody(t *testing.T) {
	r := newRegion(t, "yxxxx")
	r.run(1000, "baaaa")
	r.run(5000, "-aa--")
	r.want(Outvoted, Agreed, Agreed)
}

func TestAnOutvotedReplicaCopiesByItselfOnlyIfAllRunOneBuild(t *testing.T) {
	r := newRegion(t, "xxxxx")
	r.run(1000, "baaa-")
	r.want(Outvoted) // The fifth may be on its way to another build.
	r.mayCopy = false
	r.run(1000, "baaaa")
	r.want(Outvoted)
	r.mayCopy = true
	r.run(JudgeMs, "baaaa")
	r.want(Copying)
	r.tallies[1].Replaced(digestOf(r.index, 'a'))
	r.want(Copied)
	r.run(400, "aaaaa")
	r.want(Agreed)
	if dissenters := r.tallies[2].Dissenters(); dissenters != nil {
		t.Errorf("nodes %v are still said to differ", dissenters)
	}
}

func TestToFinishAnUpgradeDoesNotSettleWhoWasRight(t *testing.T) {
	r := newRegion(t, "yxxxx")
	r.run(1000, "baaaa")
	for _, tally := range r.tallies {
		tally.Resume("y", *tally.Verdict())
	}
	r.run(5000, "baaaa")
	r.want(Outvoted, Agreed, Agreed, Agreed, Agreed)
}

func TestAVerdictOutlastsARestartUntilThreeAgree(t *testing.T) {
	r := newRegion(t, "xxxxx")
	r.run(1000, "aab--")
	saved := *r.tallies[1].Verdict()
	r.tallies[1] = New(1, "")
	r.tallies[1].Resume("x", saved)
	r.run(5000, "aa---")
	r.want(Undecided, Undecided)
	r.run(400, "aa-a-")
	r.want(Agreed, Agreed)
}

func TestAnOperatorCanSideWithTheMinority(t *testing.T) {
	r := newRegion(t, "yyxxx")
	r.run(1000, "bbaaa")
	for _, from := range []NodeID{0, 3, 4, 9} {
		if _, err := r.tallies[3].Recopy(from); err == nil {
			t.Fatalf("node 3 agrees to copy node %d", from)
		}
	}
	if r.tallies[1].MayServeCopy(3) {
		t.Error("a disputed ledger is lent to one that was not told to copy it")
	}
	if _, err := r.tallies[3].Recopy(1); err != nil {
		t.Fatal(err)
	}
	if r.run(SwapMs, "bbaaa"); !r.tallies[1].MayServeCopy(3) {
		t.Error("it is not lent to one that was")
	}
	r.tallies[3].Replaced(digestOf(r.index, 'b'))
	r.run(700, "bbbaa")
	r.want(Agreed, Agreed, Agreed, Outvoted, Outvoted)
}

func TestBusyReplicasThatAreFarApartAreStillCompared(t *testing.T) {
	r := newRegion(t, "yxxxx")
	for i, id := range members {
		for index := uint64(1); index < 9000+uint64(i)*333; index++ {
			if index%5 == uint64(i) || index%consensus.RunStride == 0 {
				r.tallies[id].Applied(digestOf(index, "baaaa"[i]))
			}
		}
	}
	for _, other := range members[1:] {
		swap(r.tallies[1], r.tallies[other])
	}
	r.judge(1)
	r.want(Outvoted)
}
