package node_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

func (f *followed) notesOf(id charter.NodeID) string {
	return filepath.Join(f.Configs[id].HomeDir, "backups.json")
}

// putBackNotes gives every stopped node these notes, or none.
func (f *followed) putBackNotes(notes []byte) {
	for id := range f.Configs {
		if f.ok(os.RemoveAll(f.notesOf(id))); notes != nil {
			f.ok(os.WriteFile(f.notesOf(id), notes, 0o600))
		}
	}
}

// appoint makes these the operators, beside the founding one.
func (f *followed) appoint(others ...charter.Key) {
	held := f.Nodes[1].Charter()
	entry := *held.Region(1)
	entry.Operators = append(others, f.Network.Regions[1].Operator.Key())
	f.ok(nodetest.Patient(f.Nodes[1]).Notice(nodetest.Patience(f.t), f.Network.Sign(held.Next(charter.Amendment{Region: &entry}).Draft())))
}

// amendFollower has the charter name a key.
func (f *followed) amendFollower(key charter.Key) {
	held := f.Nodes[1].Charter()
	entry := *held.Region(1)
	entry.Follower = key
	f.ok(nodetest.Patient(f.Nodes[1]).Notice(nodetest.Patience(f.t), f.Network.Sign(held.Next(charter.Amendment{Region: &entry}).Draft())))
	nodetest.CatchUp(f.t, f.Nodes[1])
}

func (f *followed) followersKey() charter.Key { return f.Nodes[1].BackupStatus().Follower.Key }

func (f *followed) isAwaited() (awaited bool) {
	f.ok(f.unlessBusy(func(ctx context.Context) error {
		answer, err := f.Nodes[1].AwaitCopied(ctx)
		awaited = answer.Awaited
		return err
	}))
	return awaited
}

// foundWithCard returns a region whose charter names a follower, which has never called.
func foundWithCard(t *testing.T) (f *followed, card charter.Key) {
	t.Parallel()
	network, card := nodetest.Network(t, 2), charter.NewSecret().Key()
	network.Charter.Region(1).Follower = card
	f = foundFollowed(t, network)
	f.Populate(20, 100)
	f.open()
	t.Cleanup(func() { f.follower.Close() })
	return f, card
}

func TestEachLineageAwaitsTheChartersFollowerFromItsFirstEntry(t *testing.T) {
	f, card := foundWithCard(t)
	f.exportAll(1)
	if f.signed(2, signCheckpoint) == nil {
		t.Fatal("a new region certified what no follower has")
	}
	f.allow(1, card)
	f.certifyWhileFollowing()

	backup := backUp(t, f.Region)
	f.StopAll()
	for _, config := range f.Configs {
		restoreAsFounder(t, config, backup)
	}
	f.StartAll()
	if !f.isAwaited() || !f.Nodes[1].IsFollower(card) {
		t.Error("a restored region does not wait for its follower, or will not feed it")
	}
}

func TestAFollowerThatWasGivenUpReturnsOnceItHasCaughtUp(t *testing.T) {
	f, card := foundWithCard(t)
	f.allow(1, card)
	f.catchUp()
	stuck := f.asked
	f.exportAll(1)
	f.allow(2, charter.Key{})
	nodetest.Eventually(t, "a checkpoint with no follower", func(ctx context.Context) bool { return signCheckpoint(ctx, f.Nodes[2]) == nil })
	f.ok(f.unlessBusy(func(context.Context) error { _, err := f.Log(stuck); return err }))
	if f.isAwaited() || !raises(f.Nodes[1], "no_follower") {
		t.Fatal("a follower that saves nothing is awaited again, or no alarm stands")
	}
	f.stepUntil("the alarm ends", func() bool { return !raises(f.Nodes[1], "no_follower") })
	if !f.isAwaited() {
		t.Error("the follower is back, and is not awaited")
	}
}

func TestAFollowerOutlastsTheOperatorWhoAllowedIt(t *testing.T) {
	f, card := foundWithCard(t)
	leaver := charter.NewSecret()
	f.appoint(leaver.Key())
	f.allowAs(leaver, 1<<64-1, card)
	f.appoint()
	f.exportAll(1)
	f.certifyWhileFollowing()
	f.allow(2, charter.Key{}) // Nor does the leaver's number stand in the way.
}

func TestTheBackupKeysOfAnOperatorWhoHasLeftAreInDoubtUntilAnotherGivesThem(t *testing.T) {
	f, card := foundWithCard(t)
	inDoubt := func() bool {
		nodetest.CatchUp(t, f.Nodes[1])
		return slices.ContainsFunc(f.Nodes[1].Status().Warnings, func(w node.Alarm) bool { return w.Code == "follower_keys_inherited" })
	}
	robbed := charter.NewSecret()
	f.appoint(robbed.Key())
	if f.allowAs(robbed, 1, card); inDoubt() {
		t.Fatal("a serving operator's keys are in doubt")
	}
	if f.appoint(); !inDoubt() {
		t.Fatal("the copy may open only for a thief, and nothing says so")
	}
	if f.allow(2, charter.Key{}); !inDoubt() {
		t.Error("giving the follower up has vouched for the keys")
	}
	if f.allow(3, card); inDoubt() {
		t.Error("her successor's keys are in doubt")
	}
}

func TestAStandInFollowsUntilItIsGivenUpOrTheCharterNamesAnother(t *testing.T) {
	f, card := foundWithCard(t)
	n, standIn, next := f.Nodes[1], charter.NewSecret().Key(), charter.NewSecret().Key()
	if f.allow(1, standIn); n.IsFollower(card) || !n.IsFollower(standIn) || !f.isAwaited() {
		t.Fatal("the stand-in has not taken the follower's place")
	}
	if !slices.ContainsFunc(n.Status().Warnings, func(w node.Alarm) bool { return w.Code == "follower_not_in_charter" }) {
		t.Error("nothing says that the follower is a stand-in")
	}
	if f.allow(2, charter.Key{}); n.IsFollower(standIn) || !n.IsFollower(card) {
		t.Error("a stand-in that was given up may still follow, or the charter's follower may not")
	}
	leaver := charter.NewSecret()
	f.appoint(leaver.Key())
	f.allowAs(leaver, 3, standIn)
	f.catchUp()
	f.appoint()
	if nodetest.CatchUp(t, n); n.IsFollower(standIn) || !n.IsFollower(card) || f.isAwaited() {
		t.Error("a stand-in has outlasted its operator, or her leaving stops the region")
	}
	f.allow(4, standIn)
	if f.amendFollower(next); n.IsFollower(standIn) || n.IsFollower(card) || !n.IsFollower(next) {
		t.Error("the amendment did not replace the follower")
	}
	if f.amendFollower(charter.Key{}); n.IsFollower(next) || f.isAwaited() || !raises(n, "no_follower") {
		t.Error("a follower that the trustees dropped is fed or awaited, or no alarm stands")
	}
}

func TestActivationKeepsTheFollowerOfAGrantWithNoGap(t *testing.T) {
	f, leaver := newWitnessedAt(t, charter.Level3), charter.NewSecret()
	follower := f.followersKey()
	f.appoint(leaver.Key())
	f.allowAs(leaver, 2, follower)
	f.Stop(1)
	f.ok(os.Remove(f.notesOf(1)))
	f.StartAll()
	nodetest.Eventually(t, "the activation", func(ctx context.Context) bool { return f.Nodes[1].Activate(ctx) == nil })
	f.exportAll(1)
	if f.signed(2, signCheckpoint) == nil {
		t.Fatal("after the activation, the region certified what its follower lacks")
	}
	f.appoint()
	f.StopAll()
	f.putBackNotes(nil)
	f.StartAll()
	if f.certifyWhileFollowing(); f.followersKey() != follower {
		t.Error("the ledger names another follower")
	}
}

func TestActivationRevivesNoGrantThatHadLapsed(t *testing.T) {
	f, leaver, thiefs := newWitnessedAt(t, charter.Level3), charter.NewSecret(), charter.NewSecret().Key()
	f.appoint(leaver.Key())
	f.allowAs(leaver, 2, thiefs)
	f.appoint()
	nodetest.Eventually(t, "the activation", func(ctx context.Context) bool { return f.Nodes[1].Activate(ctx) == nil })
	if !f.isAwaited() || f.Nodes[1].IsFollower(thiefs) {
		t.Error("the region has stopped waiting, or feeds a dismissed operator's follower")
	}
}

func TestADismissalOutlastsItsOperatorAndOneNodesNotes(t *testing.T) {
	t.Parallel()
	f, leaver := newFollowedAt(t, charter.Level3), charter.NewSecret()
	dismissed := f.followersKey()
	notes, err := os.ReadFile(f.notesOf(1))
	f.ok(err)
	f.appoint(leaver.Key())
	f.allowAs(leaver, 1<<64-1, charter.Key{})
	f.appoint()
	f.Stop(1)
	f.ok(os.WriteFile(f.notesOf(1), notes, 0o600))
	f.StartAll()
	if nodetest.CatchUp(t, f.Nodes[1]); f.Nodes[1].IsFollower(dismissed) {
		t.Fatal("the dismissed follower is back")
	}
	if f.allow(1, dismissed); !f.Nodes[1].IsFollower(dismissed) {
		t.Error("a serving operator cannot replace the leaver's grant")
	}
}

func TestADismissalThatTheBackupHoldsOutlastsARestoreOntoOlderHomes(t *testing.T) {
	for _, level := range []charter.Level{charter.Level3, charter.NewestLevel} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) {
			t.Parallel()
			f, successor := newFollowedAt(t, level), charter.NewSecret().Key()
			dismissed := f.followersKey()
			notes, _ := os.ReadFile(f.notesOf(1)) // From level 4 there may be none.
			f.allow(2, successor)
			backup := backUp(t, f.Region)
			f.StopAll()
			f.putBackNotes(notes)
			for _, config := range f.Configs {
				restoreAsFounder(t, config, backup)
			}
			f.StartAll()
			if nodetest.CatchUp(t, f.Nodes[1]); f.Nodes[1].IsFollower(dismissed) {
				t.Error("the dismissed follower is back")
			}
			if level >= charter.GateFollowerCard && !f.Nodes[1].IsFollower(successor) {
				t.Error("its successor is refused")
			}
		})
	}
}

func TestAFollowerThatARollbackMadeAStrangerStillShowsIt(t *testing.T) {
	t.Parallel()
	f := newFollowed(t)
	f.allow(2, charter.Key{})
	rollBack := f.snapshot()
	f.allow(3, charter.NewSecret().Key())
	f.open()
	defer f.follower.Close()
	f.catchUp()
	f.pay()
	f.catchUp()
	show := func(asked backup.Request) (stopped bool) {
		f.ok(f.unlessBusy(func(ctx context.Context) error { return f.Nodes[1].HeedStranger(ctx, asked) }))
		return raises(f.Nodes[1], "backup_contradicted")
	}
	otherHash, otherEntry := f.asked, f.asked
	otherHash.Head.Hash++
	otherEntry.Proof.Index += 1000
	if show(f.asked) || show(otherHash) || show(otherEntry) {
		t.Fatal("a stranger has stopped a region that has forgotten nothing")
	}
	rollBack()
	for f.Nodes[1].Store.Applied().Index <= f.asked.Head.Index { // Only the entry's hash may tell the histories apart.
		f.Submit(pay(f.Region, 3, 4, 1))
	}
	if !show(f.asked) {
		t.Error("the region has gone back, and no alarm says so")
	}
}

func TestARollbackToBeforeTheFirstOrderRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	network, card := nodetest.Network(t, 2), charter.NewSecret().Key()
	network.Charter.Region(1).Follower = card
	f := foundFollowed(t, network)
	nodetest.CatchUp(t, f.Nodes[1])
	rollBack := f.snapshot()
	f.allow(1, card)
	f.Populate(2, 100)
	f.open()
	defer f.follower.Close()
	f.catchUp()
	rollBack()
	f.Populate(3, 100)
	if f.exportAll(1); f.signed(2, signCheckpoint) == nil {
		t.Fatal("every order is forgotten, and the region certifies")
	}
	f.allow(1, card)
	f.stepUntil("an alarm says that it has gone back", func() bool { return raises(f.Nodes[1], "backup_contradicted") })
}
