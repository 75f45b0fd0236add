package node_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// A followed region has a follower that the test steps, and stands for the node that it asks.
type followed struct {
	*nodetest.Region
	t          *testing.T
	dir        backup.Dir
	follower   *backup.Follower
	asked      backup.Request
	claimed    uint64 // by the last request
	rolledBack bool
}

func (f *followed) ok(err error) {
	if f.t.Helper(); err != nil {
		f.t.Fatal(err)
	}
}

func newFollowed(t *testing.T) *followed { return newFollowedAt(t, charter.NewestLevel) }

func newFollowedAt(t *testing.T, level charter.Level) *followed {
	f := foundUnfollowed(t, level)
	f.Populate(20, 100)
	f.allow(1, charter.NewSecret().Key())
	return f
}

// foundUnfollowed returns a region that has had no order and no grant yet.
func foundUnfollowed(t *testing.T, level charter.Level) *followed {
	network := nodetest.Network(t, 2)
	network.Charter.Level = level
	return foundFollowed(t, network)
}

func foundFollowed(t *testing.T, network *chartertest.Network) *followed {
	f := &followed{Region: nodetest.Found(t, network, 1), t: t, dir: backup.Dir{FS: vfs.Default, Path: t.TempDir()}}
	f.StopAll()
	for id, config := range f.Configs {
		config.VolumeBytes = 1 << 10
		f.Configs[id] = config
	}
	f.StartAll()
	text, err := backup.NewKey()
	f.ok(err)
	f.dir.Key, err = backup.ParseKey(text)
	f.ok(err)
	return f
}

func (f *followed) allow(number uint64, follower charter.Key) {
	f.allowAs(f.Network.Regions[1].Operator, number, follower)
}

func (f *followed) allowAs(operator *charter.Secret, number uint64, follower charter.Key) {
	grant := client.FollowerGrant{Number: number, Follower: follower, Recipients: f.dir.Key.Recipients().String()}
	f.ok(f.unlessBusy(func(ctx context.Context) error {
		return f.Nodes[1].AllowFollower(ctx, grant.Sign(operator, f.Network.Charter.Network, 1))
	}))
}

func (f *followed) unlessBusy(call func(context.Context) error) (err error) {
	nodetest.Eventually(f.t, "the node answers", func(ctx context.Context) bool {
		err = call(ctx)
		return !errors.Is(err, replica.ErrBusy) && !errors.Is(err, replica.ErrUnknown)
	})
	return err
}

func (f *followed) Log(asked backup.Request) ([]byte, error) {
	var answer bytes.Buffer
	f.asked, f.claimed = asked, asked.Head.Index
	err := f.Nodes[1].FeedLog(nodetest.Patience(f.t), &answer, asked)
	return answer.Bytes(), err
}

func (f *followed) Base(asked backup.Request) (io.ReadCloser, error) {
	var answer bytes.Buffer
	err := f.Nodes[1].FeedBase(nodetest.Patience(f.t), &answer, asked)
	return io.NopCloser(&answer), err
}

func (f *followed) Contradict(entry consensus.Cursor) error {
	if !f.rolledBack {
		f.t.Errorf("the follower says that the region has forgotten entry %d", entry.Index)
	}
	return f.Nodes[1].Contradict(nodetest.Patience(f.t), entry)
}

func (f *followed) open() {
	var err error
	f.follower, err = backup.OpenFollower(f.dir, backup.Limits{})
	f.ok(err)
}

func (f *followed) step() {
	if job := f.follower.DueBase(); job != nil {
		job.Run(f)
		_ = f.follower.FinishBase(job) // It is due again.
	}
	f.claimed = 0
	_, _ = f.follower.Poll(f)
}

// stepUntil takes at least one step.
func (f *followed) stepUntil(what string, holds func() bool) {
	nodetest.Eventually(f.t, what, func(context.Context) bool {
		f.step()
		return holds()
	})
}

func (f *followed) pay() {
	f.Do(1, order.Pay{To: charter.Address{Region: 1, Account: 2}, Amount: 1}, f.Member(1))
}

func (f *followed) catchUp() {
	nodetest.CatchUp(f.t, f.Nodes[1])
	end := f.Nodes[1].Store.Applied().Index
	f.stepUntil("the follower catches up", func() bool { return f.claimed >= end })
}

// restorable reads all of the newest history, and returns its last entry.
func (f *followed) restorable() (uint64, error) {
	histories, err := f.dir.Histories()
	if err != nil || len(histories) == 0 {
		return 0, errors.Join(err, backup.ErrEmpty)
	}
	newest, err := histories[len(histories)-1].Newest()
	if err != nil {
		return 0, err
	}
	whole := newest.Whole()
	defer whole.Close()
	if _, err := store.VerifySnapshot(whole); err != nil || !newest.HasLog() {
		return newest.Position.Index, err
	}
	end, _ := newest.End()
	return end.Index, newest.Replay(func([]byte) error { return nil })
}

func rewrite(change func([]byte) []byte) func(path string) error {
	return func(path string) error {
		before, err := os.Stat(path)
		if err != nil {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return errors.Join(os.WriteFile(path, change(content), 0o600), os.Chtimes(path, before.ModTime(), before.ModTime()))
	}
}

// swapWithNeighbour exchanges a file with the next in its folder, which is of its own kind if there are several.
func swapWithNeighbour(path string) error {
	files, _ := filepath.Glob(filepath.Join(filepath.Dir(path), "*.*"))
	other := files[(slices.Index(files, path)+1)%len(files)]
	if other == path {
		return errors.New("the file has no neighbour")
	}
	return errors.Join(os.Rename(path, path+"~"), os.Rename(other, path), os.Rename(path+"~", other))
}

var harms = map[string]func(path string) error{
	"rot":    rewrite(func(content []byte) []byte { content[len(content)-20] ^= 16; return content }),
	"cut":    rewrite(func(content []byte) []byte { return content[:20] }),
	"empty":  rewrite(func([]byte) []byte { return nil }),
	"delete": os.RemoveAll,
	"swap":   swapWithNeighbour,
}

func TestAFollowerClaimsOnlyWhatItsFilesWouldRestore(t *testing.T) {
	sound := newFollowed(t)
	nodetest.Eventually(t, "two volumes are closed", func(context.Context) bool {
		sound.Submit(pay(sound.Region, 3, 4, 1))
		return sound.Nodes[1].ClosedVolumes() > 1
	})
	for range 2 { // Each start begins a segment.
		sound.open()
		sound.catchUp()
		sound.pay()
		sound.catchUp()
		sound.ok(sound.follower.Close())
	}
	targets := map[string]struct {
		pattern string
		last    bool
		// unsummed has checksums.json lost too.
		unsummed bool
	}{
		"state": {pattern: "*/state-*"}, "volume": {pattern: "*/volumes/*"}, "first segment": {pattern: "*/log/*"}, "last segment": {pattern: "*/log/*", last: true},
		"summary": {pattern: "*/summary-*"}, "key id": {pattern: "*/key-id.json"}, "checksums": {pattern: "*/checksums.json"},
		"note of the end": {pattern: "*/reached.json"}, "log/": {pattern: "*/log"}, "history/": {pattern: "history-*"},
		"volumes/": {pattern: "*/volumes"}, "ids/": {pattern: "*/ids"}, "volume with no checksum": {pattern: "*/volumes/*", unsummed: true},
	}
	for name, target := range targets {
		for how, harm := range harms {
			if how != "delete" && name[len(name)-1] == '/' {
				continue
			}
			for _, while := range []string{"stopped", "running"} {
				t.Run(how+" "+name+" while "+while, func(t *testing.T) {
					t.Parallel()
					f := *sound
					f.t, f.dir.Path = t, t.TempDir()
					f.ok(os.CopyFS(f.dir.Path, os.DirFS(sound.dir.Path)))
					f.open() // It reads nothing until its first step.
					defer f.follower.Close()
					if while == "running" {
						f.catchUp()
					}
					paths, _ := filepath.Glob(filepath.Join(f.dir.Path, target.pattern))
					if len(paths) == 0 {
						t.Fatal("the copy has no such file")
					} else if target.last {
						paths = paths[len(paths)-1:]
					}
					f.ok(harm(paths[0]))
					if target.unsummed {
						f.ok(os.Remove(filepath.Join(f.dir.Path, "history-0001", "checksums.json")))
					}
					if end, err := f.restorable(); err == nil && end < f.claimed {
						t.Fatalf("entry %d was claimed, and a restore ends at %d with no error", f.claimed, end)
					}
					f.stepUntil("the copy is whole again", func() bool {
						end, err := f.restorable()
						whole := err == nil && end >= f.claimed
						if f.claimed > 0 && !whole && (how != "rot" && how != "swap" || while != "running") { // Those may change no size or date.
							t.Fatalf("it claims entry %d, and a restore ends at %d: %v", f.claimed, end, err)
						}
						return f.claimed > 0 && whole
					})
				})
			}
		}
	}
}

func TestADamagedCopyIsAnAlarmAndNothingIsCopiedUntilItIsMended(t *testing.T) {
	f := newFollowed(t)
	f.open()
	defer f.follower.Close()
	f.catchUp()
	f.ok(os.Remove(filepath.Join(f.dir.Path, "history-0001", "state-00000001.age")))
	n := f.Nodes[2]
	nodetest.Eventually(t, "another node hears of the damage", func(context.Context) bool {
		_, _ = f.follower.Poll(f)
		return warns(n, "follower_copy_damaged", "") && n.BackupStatus().Follower.Index == 0
	})
	f.stepUntil("the alarm ends", func() bool { return !warns(n, "follower_copy_damaged", "") && n.BackupStatus().Follower.Index > 0 })
}

func TestAFollowerGoesOnThoughTheEmptyFolderOfItsLogIsLost(t *testing.T) {
	t.Parallel()
	f := newFollowed(t)
	f.open()
	defer f.follower.Close()
	f.stepUntil("it knows which history to copy", func() bool { path, _ := f.follower.Head(); return path != "" })
	nodetest.Eventually(t, "the first base", func(context.Context) bool {
		job := f.follower.DueBase()
		job.Run(f)
		return f.follower.FinishBase(job) == nil
	})
	f.ok(os.Remove(filepath.Join(f.dir.Path, "history-0001", "log")))
	f.pay()
	f.catchUp()
}

// lose deletes what some patterns match in the first history.
func (f *followed) lose(patterns ...string) {
	for _, pattern := range patterns {
		paths, _ := filepath.Glob(filepath.Join(f.dir.Path, "history-0001", pattern))
		if len(paths) == 0 {
			f.t.Fatalf("the copy has no %s", pattern)
		}
		for _, path := range paths {
			f.ok(os.RemoveAll(path))
		}
	}
}

func TestAFollowerBeginsAgainIfItsStateAndItsKeyIDAreLost(t *testing.T) {
	t.Parallel()
	f := newFollowed(t)
	nodetest.Eventually(t, "a volume is closed", func(context.Context) bool {
		f.Submit(pay(f.Region, 3, 4, 1))
		return f.Nodes[1].ClosedVolumes() > 0
	})
	f.open()
	f.catchUp()
	f.ok(f.follower.Close())
	f.lose("state-*", "key-id.json")
	key := f.dir.Key
	f.dir.Key = backup.Key{} // A real follower has none.
	f.open()
	f.dir.Key = key
	defer f.follower.Close()
	f.catchUp()
	if end, err := f.restorable(); err != nil || end < f.claimed {
		t.Errorf("it claims entry %d, and a restore ends at %d: %v", f.claimed, end, err)
	}
}

func TestAFollowersCopyWithNoSummaryDoesNotPassAsWhole(t *testing.T) {
	t.Parallel()
	sound := newFollowed(t)
	sound.open()
	sound.catchUp()
	sound.pay()
	sound.catchUp()
	sound.ok(sound.follower.Close())
	for _, lost := range [][]string{{"log"}, {"log/*"}, {"log", "checksums.json"}, {"log", "../follower.lock"}} {
		f := *sound
		f.dir.Path = t.TempDir()
		f.ok(os.CopyFS(f.dir.Path, os.DirFS(sound.dir.Path)))
		f.lose(append(lost, "summary-*", "reached.json")...)
		if end, err := f.restorable(); !errors.As(err, new(backup.Gap)) {
			t.Errorf("without %s, a restore ends at entry %d of %d, and says: %v", lost, end, f.claimed, err)
		}
	}
}

func TestAFollowersBareStateDoesNotPassAsANightlyBackup(t *testing.T) {
	f := newFollowed(t)
	f.open()
	f.catchUp()
	f.pay()
	f.catchUp()
	f.ok(f.follower.Close())
	f.lose("log", "summary-*", "reached.json", "checksums.json", "../follower.lock")
	if end, err := f.restorable(); err == nil {
		t.Errorf("a copy that ends at entry %d of %d passes as whole", end, f.claimed)
	}
}
