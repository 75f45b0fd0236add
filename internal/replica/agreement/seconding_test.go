package agreement

import "testing"

func (r *region) isSeconded(id NodeID) bool {
	r.judge(id)
	return r.tallies[id].Seconded().Index >= r.index
}

func TestAnAnswerTakesASecondNodeOrAmongBuildsAMajority(t *testing.T) {
	for _, test := range []struct {
		builds, letters string
		seconded        bool
	}{
		{"xxxxx", "a----", false},
		{"xxxxx", "aa---", true},
		{"xxxxx", "aab--", false},
		{"xxyyy", "aa---", false},
		{"xxyyy", "aaa--", true},
		{"xxxyy", "aa---", true},
		{"xxxxx", "aaab-", true},
	} {
		r := newRegion(t, test.builds)
		r.run(SwapMs, "aaaaa")
		r.run(SwapMs, test.letters)
		if got := r.isSeconded(1); got != test.seconded {
			t.Errorf("%+v: got %t", test, got)
		}
	}
}

func TestTwoUpgradedReplicasThatHaveHeardOnlyEachOtherAreNotSeconded(t *testing.T) {
	r := newRegion(t, "yyxxx")
	if r.run(SwapMs, "bb---"); r.isSeconded(1) {
		t.Error("the other three may run another build, and differ")
	}
}

func TestAReplicaThatKnowsOfADifferenceSecondsNobodyByItself(t *testing.T) {
	r := newRegion(t, "xxxxx")
	r.run(SwapMs, "aaaaa")
	r.run(JudgeMs, "bba--")
	swap(r.tallies[2], r.tallies[3])
	if swap(r.tallies[1], r.tallies[2]); r.isSeconded(1) {
		t.Error("node 2 has seconded a state that it knows to be in doubt")
	}
}

func TestACopyAndItsDonorDoNotSecondEachOtherUntilAMajorityHasAgreed(t *testing.T) {
	r := newRegion(t, "xxxxx")
	r.run(SwapMs, "aaaaa")
	r.run(SwapMs, "b----")
	r.tallies[2].Replaced(digestOf(r.index, 'b'))
	r.tallies[2].Hear(3, Report{Build: "x"})
	if r.run(SwapMs, "bb---"); r.isSeconded(1) || r.isSeconded(2) {
		t.Error("a copy counts as a second opinion")
	}
	r.run(2*SwapMs, "bbb--")
	if r.run(SwapMs, "bb---"); !r.isSeconded(1) || !r.isSeconded(2) {
		t.Error("a copy that a third has agreed with still does not count")
	}
}

func TestAVoterThatIsBeingReplacedCanSecond(t *testing.T) {
	const leaver = 9
	r := newRegion(t, "xxxxx")
	r.run(SwapMs, "aa---")
	r.tallies[1].SetVoters([]NodeID{1, 2, 3, 4, leaver})
	r.tallies[1].Hear(leaver, *r.tallies[2].Report(nil))
	if !r.isSeconded(1) {
		t.Error("three voters agree, and give no answer")
	}
}

func TestStoresThatHaveStoppedDoNotAgree(t *testing.T) {
	r := newRegion(t, "xxxxx")
	r.run(SwapMs, "aaaaa")
	r.index++
	r.tallies[1].Applied(Digest{Index: r.index})
	for _, id := range members[1:] {
		r.tallies[1].Hear(id, Report{Build: "x", Digests: []Digest{{Index: r.index}}})
	}
	if r.isSeconded(1) {
		t.Error("no state has been taken for the same state")
	}
}
