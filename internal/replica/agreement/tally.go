package agreement

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// SwapMs is how often a replica should swap reports with each peer, and JudgeMs how often it should Judge.
	SwapMs, JudgeMs = 200, 100
	// GraceMs lets the majority find each other, so that one odd replica stops no other. With
	// the other two it leaves 300 ms of a second for the network and the scheduler.
	GraceMs = 400
)

// A Tally is one replica's comparison of itself with the others. It is safe for concurrent use.
type Tally struct {
	self     NodeID
	verdict  atomic.Pointer[Verdict]
	seconded atomic.Pointer[Second]

	mu      sync.Mutex
	build   string
	own     digests
	members []NodeID
	voters  []NodeID
	peers   map[NodeID]*peer
	// copiedAt is the index of a copy that the replica has taken, until a majority has been seen to agree with it.
	copiedAt uint64
	// doubted is the index of a difference that no majority has been seen beyond, or zero. It is known since doubtedAtMs.
	doubted     uint64
	doubtedAtMs int64
}

// New returns the Tally of a replica that knows of no difference.
func New(self NodeID, build string) *Tally {
	t := &Tally{self: self}
	t.Resume(build, Verdict{})
	return t
}

// Resume carries on from the verdict of an earlier run.
func (t *Tally) Resume(build string, saved Verdict) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.build = build
	t.beginAgain(saved)
}

func (t *Tally) beginAgain(verdict Verdict) {
	t.peers = map[NodeID]*peer{}
	t.doubted, t.doubtedAtMs = verdict.Index, -GraceMs
	t.verdict.Store(&verdict)
	t.seconded.Store(&Second{})
}

// Verdict never waits. It returns the same pointer for as long as nothing changes.
func (t *Tally) Verdict() *Verdict { return t.verdict.Load() }

// Applied takes the replica's digest after each run of the log.
func (t *Tally) Applied(digest Digest) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if digest.State != noState {
		t.own = t.own.with(digest)
	}
}

// Replaced takes the digest of a copy that has replaced the replica's state.
func (t *Tally) Replaced(digest Digest) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.own, t.copiedAt = digests{digest}, digest.Index
	if t.Verdict().Stopped() {
		t.beginAgain(Verdict{State: Copied, Index: digest.Index})
	} else {
		t.beginAgain(Verdict{})
	}
}

// OutvotedBySeal says that a majority has signed another state than this replica had. Its
// digest can miss that, since it is made from what was to be written, and a seal from what is read.
func (t *Tally) OutvotedBySeal() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.Verdict().Stopped() {
		others := slices.DeleteFunc(slices.Clone(t.members), func(id NodeID) bool { return id == t.self })
		t.verdict.Store(&Verdict{State: Outvoted, Index: t.own.last(), Others: others, BySeal: true})
	}
}

// Report returns what to tell a peer, in reply to its digests if there are any.
func (t *Tally) Report(theirs []Digest) *Report {
	t.mu.Lock()
	defer t.mu.Unlock()
	return &Report{
		Build: t.build, Digests: t.own.sample(theirs), Donors: t.donors(),
		Mixed: t.those(func(p *peer) bool { return p.mixed }), Independent: t.isIndependent(),
	}
}

func (t *Tally) donors() []NodeID {
	if verdict := t.Verdict(); verdict.State == Copying {
		return verdict.Others
	}
	return nil
}

// Hear takes a peer's report. Judge draws the conclusions.
func (t *Tally) Hear(from NodeID, report Report) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.peers[from] == nil {
		t.peers[from] = &peer{}
	}
	t.peers[from].hear(report, t.own)
}

// Judge brings the Verdict up to date. The time is by any steady clock that starts at zero or
// later. Unless the replica mayCopy, it does so only on an operator's word.
func (t *Tally) Judge(nowMs int64, members []NodeID, mayCopy func() bool) *Verdict {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.members = members
	maps.DeleteFunc(t.peers, func(id NodeID, _ *peer) bool { return !slices.Contains(members, id) && !slices.Contains(t.voters, id) })
	for _, p := range t.peers {
		p.catchUp(t.own)
		p.mixed = p.differs() && (p.mixed || p.Build != t.build)
	}
	was := t.Verdict()
	next := t.next(nowMs, *was)
	if next.Stopped() {
		next.MixedBuilds = was.MixedBuilds || t.mixedBuilds()
	}
	if next.State == Outvoted && !next.MixedBuilds && t.allHeard() && mayCopy() {
		next.State = Copying
	}
	if !reflect.DeepEqual(next, *was) {
		t.verdict.Store(&next)
	}
	t.second()
	return t.Verdict()
}

func (t *Tally) next(nowMs int64, was Verdict) Verdict {
	if was.State == Copying || was.BySeal {
		return was
	}
	settled, overdue := t.followDoubt(nowMs)
	if settled {
		return Verdict{}
	}
	// Those who outvoted it may only be out of touch.
	if was.State == Outvoted && !slices.ContainsFunc(t.agreeingSince(was.Index), func(id NodeID) bool { return slices.Contains(was.Others, id) }) {
		return was
	}
	if index, majority := t.majorityAgainst(); majority != nil {
		return Verdict{State: Outvoted, Index: index, Others: majority}
	}
	if dissenters := t.those((*peer).differs); overdue && dissenters != nil {
		return Verdict{State: Undecided, Index: t.doubted, Others: dissenters}
	}
	return was
}

// followDoubt reports whether a majority agrees with the replica, or has failed to in time. While
// a peer goes on differing each doubt gives way to a later one, so the majority must go on agreeing.
func (t *Tally) followDoubt(nowMs int64) (settled, overdue bool) {
	late := nowMs-t.doubtedAtMs >= GraceMs
	if !t.hasMajority(t.doubted) {
		return false, late
	}
	t.doubted, t.doubtedAtMs = 0, nowMs
	for _, p := range t.peers {
		if p.differs() && !t.hasMajority(p.compared) {
			t.doubted = max(t.doubted, p.compared)
		}
	}
	return t.doubted == 0 || !late && t.Verdict().Stopped(), false
}

func (t *Tally) majority() int { return len(t.members)/2 + 1 }

// isMajority reports whether some peers make one with this replica, which may be leaving and not count.
func (t *Tally) isMajority(peers []NodeID) bool {
	if slices.Contains(t.members, t.self) {
		return len(peers)+1 >= t.majority()
	}
	return len(peers) >= t.majority()
}

func (t *Tally) hasMajority(index uint64) bool {
	return index == 0 || t.isMajority(t.agreeingSince(index))
}

func (t *Tally) agreeingSince(index uint64) []NodeID {
	return t.those(func(p *peer) bool { return !p.differs() && p.compared >= index })
}

// majorityAgainst returns the peers that were in one state at an index, and this replica in another, or nil.
func (t *Tally) majorityAgainst() (index uint64, majority []NodeID) {
	dissenters := t.those((*peer).differs)
	if len(dissenters) < t.majority() {
		return 0, nil
	}
	for _, id := range dissenters {
		for _, digest := range t.peers[id].dissent {
			if alike := t.those(func(p *peer) bool { return p.dissentedWith(digest) }); len(alike) >= t.majority() {
				return digest.Index, alike
			}
		}
	}
	return 0, nil
}

// those returns the members that have reported, and pass a test.
func (t *Tally) those(test func(*peer) bool) (ids []NodeID) {
	for _, id := range t.members {
		if p := t.peers[id]; p != nil && test(p) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (t *Tally) mixedBuilds() bool {
	return t.those(func(p *peer) bool { return p.Build != t.build || slices.Contains(p.Mixed, t.self) }) != nil
}

func (t *Tally) allHeard() bool {
	return !slices.ContainsFunc(t.members, func(id NodeID) bool { return id != t.self && t.peers[id] == nil })
}

// InDoubt reports whether the replica still serves, and will stop unless it soon hears more.
func (t *Tally) InDoubt() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.doubted != 0 && !t.Verdict().Stopped()
}

// Dissenters returns the members that differed when they were last compared.
func (t *Tally) Dissenters() []NodeID {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.those((*peer).differs)
}

// MayServeCopy reports whether a peer may copy this replica. A copy of a disputed state would count as a
// second opinion, so that is lent only to a peer that has been told to take it.
func (t *Tally) MayServeCopy(to NodeID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return !t.Verdict().Stopped() || t.peers[to] != nil && slices.Contains(t.peers[to].Donors, t.self)
}

// Recopy takes an operator's word that this replica is wrong, and another right.
// Zero stands for the majority that has outvoted it. It returns the donors.
func (t *Tally) Recopy(from NodeID) ([]NodeID, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	next, donor := *t.Verdict(), t.peers[from]
	switch {
	case from == 0 && !next.Stopped():
		return nil, errors.New("this node has not stopped: name the node whose ledger differs and is right")
	case from == 0 && next.State != Outvoted && next.State != Copying:
		return nil, errors.New("no three nodes are known to agree: name the node whose ledger is right")
	case from == 0:
	case from == t.self || !slices.Contains(t.members, from):
		return nil, fmt.Errorf("node %d is not another node of this region", from)
	case donor == nil:
		return nil, fmt.Errorf("node %d has not been heard from", from)
	case !donor.differs() && donor.compared >= next.Index && !next.BySeal:
		return nil, fmt.Errorf("the ledger of node %d is not known to differ from this node's", from)
	default:
		next.Index, next.Others = max(next.Index, donor.differsSince), []NodeID{from}
	}
	next.State = Copying
	t.verdict.Store(&next)
	return next.Others, nil
}
