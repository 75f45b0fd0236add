package node_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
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

func TestAFollowerBringsBackItsGrantAndNoOlderOne(t *testing.T) {
	f, successor := newFollowed(t), charter.NewSecret().Key()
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

func TestADismissalOutlastsItsOperatorAndOneNodesNotes(t *testing.T) {
	t.Parallel()
	f, leaver := newFollowed(t), charter.NewSecret()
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

func TestADismissalThatTheBackupHoldsOutlastsARestoreOntoOlderHomes(t *testing.T) {
	for _, homes := range []string{"with its grant", "with no grant"} {
		t.Run(homes, func(t *testing.T) {
			t.Parallel()
			f := newFollowed(t)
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
	f, chosen := newFollowed(t), charter.NewSecret().Key()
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
	f, newcomer := newFollowed(t), charter.NewSecret()
	rollBack := f.snapshot()
	f.appoint(newcomer.Key())
	f.allowAs(newcomer, 2, charter.NewSecret().Key())
	follower, sealed := f.presentGrant()
	rollBack()
	if f.show(follower, sealed); !raises(f.Nodes[1], "backup_contradicted") || f.Nodes[1].IsFollower(follower) {
		t.Error("the region must know that it has gone back, and still feed no stranger's follower")
	}
}

func TestARollbackToBeforeTheFirstOrderRaisesAnAlarm(t *testing.T) {
	for name, members := range map[string]charter.AccountID{"with no order since": 0, "with another first order": 3} {
		t.Run(name, func(t *testing.T) {
			f := foundUnfollowed(t, charter.NewestLevel)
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
