package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/consensus/flow"
	"kestrelsound.coop/islandline/internal/consensus/raftlog"
)

// twoHistories has an operator vouch for three old disks. The region goes on without some
// entries that it had committed. The survivor has those, and a sound witness, and is stopped.
func twoHistories(t *testing.T, forgotten, fresh int, options ...func(*region)) (r *region, old []*member, survivor *member) {
	r = newRegion(t, 1, append(options, withRunDir)...)
	gone, a, b, c, survivor := r.settle()
	old = []*member{a, b, c}
	a.commit("in both histories")
	r.run(500)
	images := []image{a.image(), b.image(), c.image()}
	shared := len(r.history)
	for i := range forgotten {
		a.commit(fmt.Sprint("forgotten ", i))
	}
	r.run(500)
	survivor.kill()
	for _, n := range []*member{gone, a, b, c} {
		n.cutPower()
	}
	gone.retired = true
	survivor.stray = true
	r.history = r.history[:shared]
	r.times = r.times[:shared]
	for i, n := range old {
		n.swapDisk(images[i])
		n.start()
	}
	r.run(5000)
	for _, n := range old {
		r.check(n.vouch())
	}
	for i := range fresh {
		a.commit(fmt.Sprint("fresh ", i))
	}
	return r, old, survivor
}

func TestANodeWithAnotherHistoryAnswersNothingAndKeepsItsDisk(t *testing.T) {
	t.Parallel()
	unchanged := func(*region) {}
	for name, story := range map[string]struct {
		forgotten, fresh int
		option           func(*region)
	}{
		"it is a little ahead": {40, 2, unchanged},
		"it is far ahead":      {2 * flow.MaxLagEntries, 2, unchanged},
		"it is behind":         {40, 100, unchanged},
		"it is behind, and the log has been trimmed": {40, 300, withShortLog},
	} {
		t.Run(name, func(t *testing.T) {
			r, old, survivor := twoHistories(t, story.forgotten, story.fresh, story.option)
			survivor.start()
			last := survivor.core.last
			messages := 0
			r.tamper = func(from NodeID, m *Message) bool {
				if from == survivor.id || m.To == survivor.id {
					messages++
				}
				return true
			}
			const seconds = 10
			for i := range 10 * seconds {
				read := survivor.read()
				payment := old[i%len(old)].offer(fmt.Sprint("later ", i), Urgent)
				r.run(100)
				if read.ok() || ready(survivor) {
					t.Fatalf("it answers from the other books:\n%s", r)
				}
				if !payment.ok() {
					t.Fatalf("payment %d was not acknowledged:\n%s", i, r)
				}
			}
			if messages > 500*seconds {
				t.Errorf("it sent or was sent %d messages", messages)
			}
			if survivor.core.last != last || !survivor.has("forgotten 0") || survivor.has("fresh 0") {
				t.Errorf("its log or its books have changed:\n%s", r)
			}
			status := survivor.core.Status()
			if len(status.DivergedPeers) != len(old) || !strings.Contains(status.Waiting, "keep every disk") || survivor.vouch() == nil {
				t.Errorf("it takes a vouch, or does not say what is wrong: %+v", status)
			}
			for _, n := range old {
				if others := n.core.Status().DivergedPeers; !slices.Equal(others, []NodeID{survivor.id}) {
					t.Errorf("node %d says that %v have another history", n.id, others)
				}
			}

			survivor.swapDisk(emptyDisk)
			survivor.stray = false
			survivor.start()
			survivor.commit("given a new disk")
			if r.run(3000); len(old[0].core.Status().DivergedPeers) > 0 {
				t.Error("the alarm outlasts its cause")
			}
		})
	}
}

func TestHistoriesThatUsedOneTermTwiceAreToldApartByTheirRuns(t *testing.T) {
	shared := rejoin{index: 7, node: 1, run: 10}
	first := history{raftlog.Point{Index: 60, Term: 3}, []rejoin{shared}}
	second := history{raftlog.Point{Index: 90, Term: 3}, []rejoin{{index: 50, node: 1, run: 11}}}
	tail := history{raftlog.Point{Index: 90, Term: 3}, []rejoin{{index: 70, node: 1, run: 11}}}
	if !first.contradicts(second) || !second.contradicts(first) {
		t.Error("two histories pass for one")
	}
	if first.contradicts(tail) || tail.contradicts(first) {
		t.Error("one history passes for two")
	}
}

func TestASnapshotOfAnotherHistoryIsNotInstalled(t *testing.T) {
	_, old, survivor := twoHistories(t, 40, 100)
	survivor.start()
	survivor.isolate(survivor)
	survivor.run(1000)
	state := old[0].diary.snapshot()
	if _, err := survivor.applier.Restore(state.AppliedState, survivor.diary.installer(state)); err == nil || !survivor.has("forgotten 0") {
		t.Fatalf("it replaced the only record of what was forgotten (%v)", err)
	}
}

func TestAnotherHistoryIsNoticedThoughEveryNodeOfItHasRestartedAndTrimmedItsLog(t *testing.T) {
	t.Parallel()
	r, old, survivor := twoHistories(t, 40, 300, withShortLog)
	for _, n := range old {
		n.kill()
		n.start()
		for i := range 100 {
			n.commit(fmt.Sprint("after a restart ", n.id, i))
		}
	}
	survivor.start()
	if r.run(10_000); !survivor.has("forgotten 0") {
		t.Fatal("it replaced the only record of what was forgotten")
	}
	if status := survivor.core.Status(); len(status.DivergedPeers) != len(old) || status.Ready {
		t.Errorf("it does not say what is wrong: %+v", status)
	}
	state := old[0].diary.snapshot()
	if _, err := survivor.applier.Restore(state.AppliedState, survivor.diary.installer(state)); !errors.Is(err, errDivergedSnapshot) {
		t.Errorf("offered their snapshot, it says %v", err)
	}
}

// followedBy returns the applied state after some more entries of one term.
func (b appliedState) followedBy(term uint64, entries ...string) appliedState {
	for _, data := range entries {
		b.Point = raftlog.Point{Index: b.Index + 1, Term: term}
		b.termChain = b.termChain.after(&pb.Entry{Index: new(b.Index), Term: &term, Data: []byte(data)})
	}
	return b
}

func TestASnapshotMustContinueTheHistoryThatItReplaces(t *testing.T) {
	shared := appliedState{}.followedBy(1, "", "a", "b")
	own := shared.followedBy(2, "", "c", "d")
	for name, story := range map[string]struct {
		fork appliedState
		want error
	}{
		"a sequel":                  {own, nil},
		"a longer term":             {own.followedBy(2, "e"), nil},
		"a term that ended sooner":  {shared.followedBy(2, "", "c"), errDivergedSnapshot},
		"a term that began later":   {shared.followedBy(1, "x").followedBy(2, "", "d"), errDivergedSnapshot},
		"a term that was led twice": {shared.followedBy(2, "", "x", "d"), errDivergedSnapshot},
	} {
		later := story.fork.followedBy(3, "", "y", "z")
		if err := own.checkContinuedBy(later); !errors.Is(err, story.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestALedgerOlderThanTheTrailIsNotTakenToBeContinued(t *testing.T) {
	own := appliedState{members: &pb.ConfState{}}.followedBy(1, "", "a", "b")
	later := own
	for term := range uint64(255) {
		later = later.followedBy(2+term, "", "c", "d")
	}
	if can, err := CanCompare(own.encode(), later.encode()); !can || err != nil || own.checkContinuedBy(later) != nil {
		t.Errorf("255 terms later: %v, %v", can, err)
	}
	later = later.followedBy(300, "", "e")
	if can, err := CanCompare(own.encode(), later.encode()); can || err != nil || len(later.termChain.links) != maxChainLinks {
		t.Errorf("256 terms later there are %d milestones, and the verdict is %v, %v", len(later.termChain.links), can, err)
	}
	if can, err := CanCompare(nil, later.encode()); !can || err != nil {
		t.Errorf("an empty node: %v, %v", can, err)
	}
}

// wantToKeepItsLog starts a survivor whose last entries are hidden.
func (n *member) wantToKeepItsLog() {
	n.t.Helper()
	n.start()
	n.run(10_000)
	if n.has("fresh 0") || n.core.storage.HiddenCommit().Index < 140 {
		n.t.Fatalf("it has given up the only record of what was forgotten:\n%s", n.region)
	}
}

func TestARottenNodeWithAnotherHistoryKeepsItsLog(t *testing.T) {
	t.Parallel()
	unchanged := func(*region) {}
	withGap := func(n *member) { n.corruptEntry("in both histories") }
	for name, story := range map[string]struct {
		harm   func(*member)
		fresh  int
		option func(*region)
	}{
		"it has lost its machine, and is ahead": {(*member).loseMachine, 2, withShortLog},
		"it has a gap, and is ahead":            {withGap, 2, unchanged},
		"it has a gap, and is behind":           {withGap, 200, unchanged},
	} {
		t.Run(name, func(t *testing.T) {
			r, old, survivor := twoHistories(t, 140, story.fresh, story.option)
			story.harm(survivor)
			survivor.wantToKeepItsLog()
			if !survivor.core.missingTail() {
				t.Errorf("it takes its log for whole:\n%s", r)
			}
			if len(survivor.core.Status().DivergedPeers) != len(old) || len(old[0].core.Status().DivergedPeers) != 1 {
				t.Errorf("no alarm is raised:\n%s", r)
			}
		})
	}
}

func TestARottenNodeWithAnotherHistoryKeepsItsLogThoughTheOthersHaveTrimmedTheirs(t *testing.T) {
	_, _, survivor := twoHistories(t, 140, 400, withShortLog)
	survivor.loseMachine()
	survivor.wantToKeepItsLog()
}

func TestARottenNodeWithAnotherHistoryKeepsItsLogThoughItHasMissedHundredsOfElections(t *testing.T) {
	t.Parallel()
	r, old, survivor := twoHistories(t, 140, 400, withShortLog)
	for election := range maxChainLinks / 2 {
		leader := r.leader()
		leader.kill()
		leader.start()
		old[0].commit(fmt.Sprint("after election ", election))
	}
	survivor.wantToKeepItsLogAside((*member).loseMachine)
}

// A node that is lost empties its log at once, before it has heard any peer.
func TestALostNodeWithAnotherHistoryAndNoMachineKeepsItsLog(t *testing.T) {
	_, _, survivor := twoHistories(t, 140, 2, withShortLog)
	survivor.wantToKeepItsLogAside(func(n *member) {
		n.loseMachine()
		disk := n.image()
		disk.files["0000099999.log"] = []byte("a segment whose header has rotted")
		n.swapDisk(disk)
	})
}

// wantToKeepItsLogAside harms a survivor, and lets it rejoin and write over all of its log, before and after
// a power cut. The log that it has kept must then give all that its own would have given.
func (n *member) wantToKeepItsLogAside(harm func(*member)) {
	n.t.Helper()
	before := n.image()
	harm(n)
	n.stray = false
	for range 2 {
		n.start()
		n.commitPayments(200)
		n.cutPower()
	}
	names, err := n.fs.List("/data")
	n.check(err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "kept-") })
	if len(names) != 1 {
		n.t.Fatalf("it has given up the only record of what was forgotten, and has kept %v", names)
	}
	n.disk.Dir = "/data/" + names[0]
	for name, data := range n.image().files {
		if original, held := before.files[name]; held && !bytes.Equal(data, original) {
			n.t.Errorf("%s has changed since it was kept", name)
		}
	}
	salvaged := before.diary
	salvaged.onApply = func(int, string, int64) {}
	_, err = Replay(n.diskConfig(), salvaged, true)
	if err != nil || !slices.Contains(salvaged.lines(), "forgotten 139") {
		n.t.Errorf("the kept log does not give the last forgotten payment (%v)", err)
	}
}

func TestATrailDeniesNoEntryItsOwnTerm(t *testing.T) {
	b := appliedState{}.followedBy(1, "founder", "founder")
	terms := []uint64{0, 1, 1}
	for term := uint64(2); term < 300; term++ {
		entries := [][]string{{""}, {"", "a"}, {"", "", "a", "b"}, {"", "a", ""}, {"", "a"}, {"", "b"}, {"", "c"}, {"", "d"}}[term%8]
		b = b.followedBy(term, entries...)
		terms = append(terms, slices.Repeat([]uint64{term}, len(entries))...)
		for index, own := range terms {
			if b.termChain.deniesTerm(uint64(index), own) {
				t.Fatalf("in term %d it denies that entry %d is of term %d", term, index, own)
			}
		}
		if !b.termChain.deniesTerm(b.Index, term+1) {
			t.Fatalf("it takes term %d for the next", term)
		}
	}
}

func TestARottenNodeMakesUpNothingAboutPeersThatHaveYetToHearIt(t *testing.T) {
	r := newRegion(t, 1, withRunDir)
	leader, n, _, _, _ := r.settle()
	n.diary.Flush() // So it will know its peers for members.
	leader.commitPayments(10)
	r.run(500)
	n.kill()
	n.corruptEntry("payment 05")
	for _, other := range r.nodes[1:] {
		r.cut[[2]NodeID{n.id, other.id}] = true
	}
	n.start()
	if n.core.storage.HiddenCommit().Index == 0 {
		t.Fatal("it has no hidden entries")
	}
	n.afterStep = func() {
		for _, p := range n.core.Status().Peers {
			if p.Heard && (p.Trust != Clean || p.Applied == 0) {
				t.Fatalf("of a sound node it says %+v", p)
			}
		}
	}
	r.run(3000)
	r.heal()
	n.commit("mended")
}
