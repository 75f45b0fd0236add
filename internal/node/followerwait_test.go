package node_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/lab/knownbug"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/sys/durable"
	"kestrelsound.coop/islandline/order"
)

// newWitnessed returns a region whose follower has a copy, and is away except while the test steps it.
func newWitnessed(t *testing.T) *followed { return newWitnessedAt(t, charter.NewestLevel) }

func newWitnessedAt(t *testing.T, level charter.Level) *followed {
	t.Parallel()
	f := newFollowedAt(t, level)
	f.open()
	t.Cleanup(func() { f.follower.Close() })
	f.whileFollowing(func() {
		nodetest.Eventually(t, "the first copy", func(ctx context.Context) bool {
			answer, _ := f.Nodes[1].AwaitCopied(ctx)
			return answer.Copied
		})
	})
	return f
}

func (f *followed) whileFollowing(do func()) {
	ctx, stop := context.WithCancel(f.t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for ctx.Err() == nil {
			f.step()
		}
	}()
	defer func() { stop(); <-stopped }()
	do()
}

// snapshot copies every node's machine, and any other directories.
func (f *followed) snapshot(dirs ...string) (rollBack func()) {
	for _, config := range f.Configs {
		dirs = append(dirs, config.HomeDir, config.DataDir, config.RunDir)
	}
	f.StopAll()
	putBack := f.copyDirs(dirs...)
	f.StartAll()
	return func() {
		f.StopAll()
		putBack()
		f.rolledBack = true
		f.StartAll()
	}
}

func (f *followed) copyDirs(dirs ...string) (putBack func()) {
	copies := map[string]string{}
	for _, dir := range dirs {
		copies[dir] = f.t.TempDir()
		f.ok(os.CopyFS(copies[dir], os.DirFS(dir)))
	}
	return func() {
		for dir, copied := range copies {
			f.ok(errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(copied))))
		}
	}
}

var exportsAbroad = certificate.Stream{Source: 1, Destination: 2, Kind: certificate.Exports}

func (f *followed) exportAll(payee charter.AccountID) {
	f.Do(1, order.Pay{To: charter.Address{Region: 2, Account: payee}, Amount: 100}, f.Member(1))
}

// signed returns nil once a node has signed, or else why it will not until its follower or its operator acts.
func (f *followed) signed(id charter.NodeID, sign func(context.Context, *node.Node) error) (err error) {
	n := f.Nodes[id]
	nodetest.CatchUp(f.t, n)
	nodetest.Eventually(f.t, "the node signs, or raises an alarm", func(ctx context.Context) bool {
		err = sign(ctx, n)
		return err == nil || raises(n, "follower_awaited") || raises(n, "backup_contradicted")
	})
	return err
}

func signCheckpoint(ctx context.Context, n *node.Node) error {
	_, err := n.Certify(ctx, exportsAbroad)
	return err
}

func (f *followed) certifyWhileFollowing() {
	f.whileFollowing(func() {
		nodetest.CatchUp(f.t, f.Nodes[2])
		nodetest.Eventually(f.t, "a checkpoint", func(ctx context.Context) bool { return signCheckpoint(ctx, f.Nodes[2]) == nil })
	})
}

func TestARollbackThatShowsNoOutageCertifiesNoSecondHistory(t *testing.T) {
	f := newWitnessed(t)
	rollBack := f.snapshot()
	f.exportAll(1)
	f.certifyWhileFollowing()
	rollBack()
	f.exportAll(2)
	if f.signed(2, signCheckpoint) == nil {
		t.Fatal("with the follower away, the same 100 was certified twice")
	}
	f.whileFollowing(func() {
		nodetest.Eventually(t, "the follower copies the second history", func(context.Context) bool { return f.Nodes[2].BackupStatus().Follower.Index > 0 })
		if f.signed(2, signCheckpoint) == nil {
			t.Error("with the follower back, the same 100 was certified twice")
		}
	})
}

func TestARollbackOfTheFollowerTooCertifiesNoSecondHistory(t *testing.T) {
	if knownbug.StillFails(t, "a-rollback-with-no-outage-is-credited-across-a-gap", `the same 100 was certified twice`) {
		return
	}
	f := newWitnessed(t)
	rollBack := f.snapshot(f.dir.Path)
	f.exportAll(1)
	f.certifyWhileFollowing()
	f.ok(f.follower.Close())
	rollBack()
	f.open()
	f.exportAll(2)
	f.certifyWhileFollowing()
	t.Error("the same 100 was certified twice")
}

// A leader that is resumed with its memory keeps its term. The test cannot do that, so it shows the region
// an entry of its own term, whose hash is no longer known, beside the tail of a history that it has forgotten.
func TestARollbackWithinOneTermIsFoundThoughTheLogCannotShowIt(t *testing.T) {
	f := newWitnessed(t)
	requestAfterRestart := func() backup.Request {
		f.catchUp()
		f.ok(f.follower.Close())
		f.open()
		f.stepUntil("the follower claims its copy", func() bool { return f.claimed > 0 })
		return f.asked
	}
	rollBack := f.snapshot(f.dir.Path)
	f.exportAll(1)
	forgotten := requestAfterRestart().Tail
	f.ok(f.follower.Close())
	rollBack()
	f.open()
	f.exportAll(2)
	asked := requestAfterRestart()
	asked.Head.Hash = 0
	for closed := f.Nodes[1].ClosedVolumes(); f.Nodes[1].ClosedVolumes() == closed; {
		f.Submit(pay(f.Region, 2, 3, 1))
	}
	isDenied := func() (denied bool) {
		f.ok(f.unlessBusy(func(context.Context) error {
			answer, err := f.Log(asked)
			denied = bytes.Contains(answer, []byte(`"contradicted"`))
			return err
		}))
		return denied
	}
	if isDenied() {
		t.Error("the region denies its own history")
	}
	if asked.Tail = forgotten; !isDenied() {
		t.Error("the region takes a forgotten history for its own")
	}
}

func TestNothingIsSignedForOtherRegionsUntilTheFollowerHasItOrIsGivenUp(t *testing.T) {
	f := newWitnessed(t)
	f.exportAll(1)
	notes := map[string]func(context.Context, *node.Node) error{
		"checkpoint": signCheckpoint,
		"statement":  func(ctx context.Context, n *node.Node) error { _, err := n.Statement(ctx); return err },
	}
	f.StopAll()
	f.putBackNotes(nil) // The ledger alone must say that there is a follower.
	f.StartAll()
	for name, sign := range notes {
		if f.signed(2, sign) == nil {
			t.Errorf("a %s was signed beyond the follower's copy", name)
		}
	}
	f.allow(2, charter.Key{})
	for name, sign := range notes {
		if err := f.signed(2, sign); err != nil {
			t.Errorf("with no follower, a %s: %v", name, err)
		}
	}
}

func TestThreeNodesHeedAFollowerThatHasWhatOneOfThemHasForgotten(t *testing.T) {
	f := newWitnessed(t)
	f.Stop(2)
	f.Stop(3)
	f.Stop(1)
	putBack := f.copyDirs(f.Configs[1].HomeDir, f.Configs[1].DataDir, f.Configs[1].RunDir)
	f.Start(1)
	f.pay()
	f.catchUp()
	f.StopAll()
	f.ok(f.follower.Close())

	putBack()
	f.open()
	f.Start(1)
	f.step()
	f.Start(2)
	f.Start(3)
	nodetest.Eventually(t, "node 1 says why three are not enough", func(context.Context) bool {
		status := f.Nodes[1].Consensus()
		if status.Ready {
			t.Fatal("three nodes go on without the acknowledged payment")
		}
		return strings.Contains(status.Waiting, "backup follower")
	})
	shown := filepath.Join(f.Configs[1].HomeDir, "followers-entry.json")
	if !durable.Exists(shown) {
		t.Error("the follower's entry would not outlast a restart")
	}
	f.StartAll()
	wantBalance(t, f.Nodes[1], 2, 101)
	nodetest.Eventually(t, "node 1 finds the follower's entry in the log", func(context.Context) bool { return !durable.Exists(shown) })
	if raises(f.Nodes[1], "backup_contradicted") {
		t.Error("nothing was lost, and an alarm says otherwise")
	}

	forged := f.asked.Proof
	forged.Term++
	if feed := backup.NewFeed(f.dir.Key.Recipients(), f.Nodes[2].Store); feed.IsGenuine(forged) || !feed.IsGenuine(f.asked.Proof) {
		t.Error("a node cannot tell a true proof from a forged one")
	}
}

func TestAnExcuseThatLosesAPaymentRaisesAnAlarmThoughTheFollowerHasDied(t *testing.T) {
	f := newWitnessed(t)
	living := []charter.NodeID{1, 2, 3, 4}
	var dirs []string
	for _, id := range living {
		nodetest.Eventually(t, "it to know its follower", func(context.Context) bool { return f.Nodes[id].BackupStatus().Follower != nil })
		dirs = append(dirs, f.Configs[id].HomeDir, f.Configs[id].DataDir, f.Configs[id].RunDir)
	}
	f.StopAll()
	putBack := f.copyDirs(dirs...)
	f.StartAll()
	f.pay()
	f.catchUp()
	f.StopAll()
	f.ok(f.follower.Close())

	putBack()
	f.open()
	f.Start(1)
	f.step() // The follower gives its word, and is never heard again.
	for _, id := range living[1:] {
		_ = f.Start(id).FeedLog(t.Context(), io.Discard, f.asked) // With no leader it is busy, but heeds the proof.
	}
	for _, id := range living {
		nodetest.Eventually(t, "it to ask for an excuse", func(context.Context) bool { return f.Nodes[id].Consensus().CanExcuse == 5 })
	}
	for _, id := range living {
		nodetest.Eventually(t, "it to take the excuse", func(context.Context) bool { return f.Nodes[id].Excuse(5) == nil || f.Nodes[id].Leader() != 0 })
	}
	n := f.Nodes[1]
	nodetest.CatchUp(t, n)
	wantBalance(t, n, 2, 100)
	f.exportAll(1)
	if f.signed(1, signCheckpoint) == nil {
		t.Error("the second history was certified")
	}
	nodetest.Eventually(t, "an alarm says that a payment is lost", func(context.Context) bool { return raises(n, "backup_contradicted") })

	f.ok(n.AcceptContradiction(nodetest.Patience(t)))
	f.rolledBack = true
	f.certifyWhileFollowing() // Its own report is of the same loss, and needs no second acceptance.
}
