package agreement

import (
	"cmp"
	"slices"
)

// A Second says that others have come to this replica's state at an index, and so to the same results up to there.
type Second struct {
	Index uint64
	// By are as few peers as show that.
	By []NodeID
}

// Seconded returns the newest Second as of the last Judge. It never waits, and returns
// the same pointer for as long as nothing changes.
func (t *Tally) Seconded() *Second { return t.seconded.Load() }

// Last returns the index of the replica's newest digest.
func (t *Tally) Last() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.own.last()
}

// SetVoters names the nodes that commit the log. One that is being replaced is no member,
// and has no say in a verdict. But it may be one of the only three that run, so it can second.
func (t *Tally) SetVoters(voters []NodeID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.voters = voters
}

// Peers returns the others to swap reports with.
func (t *Tally) Peers() []NodeID {
	t.mu.Lock()
	defer t.mu.Unlock()
	all := slices.Concat(t.members, t.voters)
	slices.Sort(all)
	return slices.DeleteFunc(slices.Compact(all), func(id NodeID) bool { return id == t.self })
}

// isIndependent reports whether the replica knows of no difference, and is more than an unchecked copy.
func (t *Tally) isIndependent() bool {
	for _, p := range t.peers {
		if p.differs() {
			return false
		}
	}
	return t.copiedAt == 0 && !t.Verdict().Stopped()
}

// second applies rule 5.
func (t *Tally) second() {
	if t.hasMajority(t.copiedAt) {
		t.copiedAt = 0
	}
	var ahead []NodeID // of the last Second, and agreeing
	ofThisBuild := 1
	for id, p := range t.peers {
		if !p.differs() && p.compared > t.Seconded().Index {
			ahead = append(ahead, id)
		}
		if p.Build == t.build {
			ofThisBuild++
		}
	}
	slices.Sort(ahead)
	slices.SortStableFunc(ahead, func(a, b NodeID) int { return cmp.Compare(t.peers[b].compared, t.peers[a].compared) })

	var by []NodeID
	alone := slices.IndexFunc(ahead, func(id NodeID) bool { return t.peers[id].Independent })
	if alone >= 0 && ofThisBuild >= t.majority() && t.isIndependent() {
		by = ahead[alone : alone+1]
	} else if needed := t.majority() - 1; len(ahead) >= needed {
		by = ahead[:needed]
	}
	if len(by) > 0 {
		t.seconded.Store(&Second{Index: t.peers[by[len(by)-1]].compared, By: by})
	}
}
