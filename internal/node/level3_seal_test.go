package node_test

import (
	"bytes"
	"context"
	"os"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

// show gives node 1 the grant that a key has kept, and returns the one that it is to keep.
func (f *followed) show(key charter.Key, sealed []byte) (newest []byte) {
	nodetest.CatchUp(f.t, f.Nodes[1])
	f.ok(f.unlessBusy(func(ctx context.Context) (err error) {
		newest, err = f.Nodes[1].ExchangeGrant(ctx, key, sealed)
		return err
	}))
	return newest
}

func (f *followed) presentGrant() (follower charter.Key, sealed []byte) {
	follower = f.Nodes[1].BackupStatus().Follower.Key
	return follower, f.show(follower, nil)
}

func TestAFollowerBringsBackItsGrantAndNoOlderOne(t *testing.T) {
	f, successor := newFollowedAt(t, charter.Level3), charter.NewSecret().Key()
	first, sealed := f.presentGrant()
	if len(sealed) == 0 || bytes.Contains(sealed, []byte("age1")) {
		t.Fatalf("the follower is given %q", sealed)
	}
	f.StopAll()
	f.putBackNotes(nil)
	f.StartAll()
	n := f.Nodes[1]
	if f.show(successor, sealed); n.BackupStatus().Follower != nil {
		t.Error("another key brought the grant back")
	}
	if f.show(first, sealed); !n.IsFollower(first) {
		t.Error("the follower is still refused")
	}
	f.allow(2, successor)
	if f.show(first, sealed); n.IsFollower(first) || !n.IsFollower(successor) {
		t.Error("a follower that was replaced came back")
	}
}

func TestASealedGrantUndoesNoDismissal(t *testing.T) {
	t.Parallel()
	f, leaver := newFollowedAt(t, charter.Level3), charter.NewSecret()
	dismissed, sealed := f.presentGrant()
	f.appoint(leaver.Key())
	f.allowAs(leaver, 1<<64-1, charter.Key{})
	f.appoint()
	f.Stop(1)
	f.ok(os.Remove(f.notesOf(1)))
	f.StartAll()
	if f.show(dismissed, sealed); f.Nodes[1].IsFollower(dismissed) {
		t.Fatal("the dismissed follower is back")
	}
	if f.allow(1, dismissed); !f.Nodes[1].IsFollower(dismissed) {
		t.Error("a serving operator cannot replace the leaver's grant")
	}
}

func TestAfterARestoreOntoOlderHomesOnlyTheNewestSealedGrantHolds(t *testing.T) {
	for _, homes := range []string{"with its grant", "with no grant"} {
		t.Run(homes, func(t *testing.T) {
			t.Parallel()
			f := newFollowedAt(t, charter.Level3)
			dismissed, oldSeal := f.presentGrant()
			notes, err := os.ReadFile(f.notesOf(1))
			if f.ok(err); homes == "with no grant" {
				notes = nil
			}
			f.allow(2, charter.NewSecret().Key())
			successor, newSeal := f.presentGrant()
			backup := backUp(t, f.Region)
			f.StopAll()
			f.putBackNotes(notes)
			for _, config := range f.Configs {
				restoreAsFounder(t, config, backup)
			}
			f.StartAll()
			if f.show(dismissed, oldSeal); f.Nodes[1].IsFollower(dismissed) {
				t.Error("the dismissed follower is back")
			}
			if f.show(successor, newSeal); !f.Nodes[1].IsFollower(successor) {
				t.Error("its successor is refused")
			}
		})
	}
}

func TestAGrantMadeAfterARollbackBeatsAForgottenOneOfAnyNumber(t *testing.T) {
	t.Parallel()
	f, chosen := newFollowedAt(t, charter.Level3), charter.NewSecret().Key()
	rollBack := f.snapshot()
	f.allow(1<<60, charter.NewSecret().Key())
	forgotten, sealed := f.presentGrant()
	rollBack()
	f.allow(2, chosen)
	if f.show(forgotten, sealed); !f.Nodes[1].IsFollower(chosen) {
		t.Error("the forgotten grant took the new one's place")
	}
}

func TestARollbackToBeforeTheFollowersOperatorWasAppointedStopsCertifying(t *testing.T) {
	t.Parallel()
	f, newcomer := newFollowedAt(t, charter.Level3), charter.NewSecret()
	rollBack := f.snapshot()
	f.appoint(newcomer.Key())
	f.allowAs(newcomer, 2, charter.NewSecret().Key())
	follower, sealed := f.presentGrant()
	rollBack()
	if f.show(follower, sealed); !raises(f.Nodes[1], "backup_contradicted") || f.Nodes[1].IsFollower(follower) {
		t.Error("the region must know that it has gone back, and still feed no stranger's follower")
	}
}

func TestASealedGrantShowsARollbackToBeforeTheFirstOrder(t *testing.T) {
	for name, members := range map[string]charter.AccountID{"with no order since": 0, "with another first order": 3} {
		t.Run(name, func(t *testing.T) {
			f := foundUnfollowed(t, charter.Level3)
			nodetest.CatchUp(t, f.Nodes[1])
			rollBack := f.snapshot()
			f.Populate(2, 100)
			f.allow(1, charter.NewSecret().Key())
			follower, sealed := f.presentGrant()
			if rollBack(); members > 0 {
				f.Populate(members, 100)
			}
			forged := bytes.Clone(sealed)
			forged[0] ^= 1
			f.show(follower, forged)
			if f.show(charter.NewSecret().Key(), sealed); raises(f.Nodes[1], "backup_contradicted") {
				t.Fatal("a stranger has stopped the region")
			}
			if f.show(follower, sealed); !raises(f.Nodes[1], "backup_contradicted") {
				t.Error("every order is forgotten, and no alarm says so")
			}
		})
	}
}

func TestOnlyTheFollowerIsGivenASealedGrantAndNoneHoldsAfterTheActivation(t *testing.T) {
	t.Parallel()
	f := newFollowedAt(t, charter.Level3)
	dismissed, sealed := f.presentGrant()
	if given := f.show(charter.NewSecret().Key(), nil); len(given) > 0 {
		t.Errorf("a stranger is given %q", given)
	}
	nodetest.Eventually(t, "the activation", func(ctx context.Context) bool { return f.Nodes[1].Activate(ctx) == nil })
	f.allow(2, charter.Key{})
	f.StopAll()
	f.putBackNotes(nil)
	f.StartAll()
	if kept := f.show(dismissed, sealed); f.Nodes[1].IsFollower(dismissed) || !bytes.Equal(kept, sealed) {
		t.Error("the dismissed follower is back, or has lost what would show a rollback to level 3")
	}
}
