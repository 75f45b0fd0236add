package store

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelsound.coop/islandline/internal/store/volume"
)

// live takes a store through all that it does to a disk: commits, flushes,
// compactions, an install and a close. It reports what is durable as it goes.
func (st *story) live(t *testing.T, fs vfs.FS, snapshot []byte, durable *atomic.Uint64) (err error) {
	s, err := Open(configOn(fs))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	for step := 1; int(s.Applied().Index) < len(st.entries) && err == nil; step++ {
		if step == 24 {
			_, err = s.Install(bytes.NewReader(snapshot))
		} else if err = st.play(t, s, int(s.Applied().Index)+10); err == nil && step%2 == 0 {
			err = s.Flush()
		}
		durable.Store(s.Durable())
	}
	return err
}

func storyWithSnapshot(t *testing.T) (*story, []byte) {
	st := newStory(t, 7, 300, 340)
	return st, snapshotOf(st.told(t, vfs.NewMem(), 300))
}

// checkRecovers demands a whole commit no older than durable, and that the
// rest of the story can follow.
func (st *story) checkRecovers(t *testing.T, fs vfs.FS, durable uint64) {
	t.Helper()
	s := open(t, fs)
	defer s.Close()
	if s.Applied().Index < durable {
		t.Fatalf("%d was durable, but it restarted at %d", durable, s.Applied().Index)
	}
	st.checkState(t, s)
	if _, err := VerifySnapshot(bytes.NewReader(snapshotOf(s))); err != nil {
		t.Fatal(err)
	}
	st.mustPlay(t, s, int(s.Applied().Index)+20)
	st.checkState(t, s)
}

// loneLinks keeps a MemFS's Link apart from its CrashClone: together they deadlock.
type loneLinks struct {
	vfs.FS
	cloning *sync.Mutex
}

func (l loneLinks) Link(from, to string) error {
	l.cloning.Lock()
	defer l.cloning.Unlock()
	return l.FS.Link(from, to)
}

func TestPowerCutBeforeAnyWriteLosesNothingDurable(t *testing.T) {
	t.Parallel()
	st, snapshot := storyWithSnapshot(t)
	type crash struct {
		fs      vfs.FS
		durable uint64
	}
	var (
		mu      sync.Mutex
		crashes []crash
		durable atomic.Uint64
	)
	memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	fs := errorfs.Wrap(loneLinks{memory, &mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if mu.Lock(); op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			promised := durable.Load()
			torn := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}
			crashes = append(crashes, crash{memory.CrashClone(torn), promised})
		}
		mu.Unlock()
		return nil
	}))
	if err := st.live(t, fs, snapshot, &durable); err != nil {
		t.Fatal(err)
	}
	t.Logf("%d crashes", len(crashes))
	for _, crash := range crashes {
		st.checkRecovers(t, crash.fs, crash.durable)
	}
	st.checkRecovers(t, memory.CrashClone(vfs.CrashCloneCfg{}), uint64(len(st.entries)))
}

// Each run fails the disk at a later call: once, or from then on, as when full.
func TestFailingDiskGivesNoWrongAnswerAndLosesNothingDurable(t *testing.T) {
	t.Parallel()
	st, snapshot := storyWithSnapshot(t)
	stops := 0
	for failAt := int64(1); ; failAt += 5 {
		var calls atomic.Int64
		var durable atomic.Uint64
		memory := vfs.NewCrashableMem()
		err := st.live(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
			switch call := calls.Add(1); {
			case call == failAt:
				return syscall.EIO
			case call > failAt && failAt%2 == 0 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite:
				return syscall.ENOSPC
			}
			return nil
		})), snapshot, &durable)
		if errors.Is(err, ErrCorrupt) {
			t.Fatalf("call %d failed, and sound files were called corrupt: %v", failAt, err)
		} else if err != nil {
			stops++
		}
		st.checkRecovers(t, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: st.Rand}), durable.Load())
		st.checkRecovers(t, memory.CrashClone(vfs.CrashCloneCfg{}), durable.Load())
		if calls.Load() < failAt {
			break
		}
	}
	if t.Logf("%d runs stopped", stops); stops < 100 {
		t.Errorf("only %d runs met their fault", stops)
	}
}

func TestCompactionThatTheManifestMissedDeletesNothing(t *testing.T) {
	st, memory := newStory(t, 1, 20, 100), vfs.NewMem()
	var full atomic.Bool
	s := st.told(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && strings.Contains(op.Path, "MANIFEST") {
			return syscall.ENOSPC
		}
		return nil
	})), 50)
	s.Flush()
	st.mustPlay(t, s, 100)
	s.Flush()
	full.Store(true)
	s.disk.db.Compact(t.Context(), headKey, []byte{spacesEnd}, false)
	if err := s.Close(); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("Close returned %v", err)
	}
	st.checkRecovers(t, memory, 100)
}

// uncompacted returns the configuration of a disk that is overdue for compaction.
func uncompacted(t *testing.T, memory Memory) Config {
	config, options := configOn(vfs.NewMem()), memory.options()
	config.Memory, config.Log = memory, slog.New(slog.DiscardHandler)
	options.FS, options.DisableAutomaticCompactions = config.FS, true
	db, err := pebble.Open(config.Dir, options)
	for i := 0; i < 30 && err == nil; i++ {
		err = errors.Join(db.Set(headKey, nil, pebble.NoSync), db.Flush())
	}
	if err != nil || db.Close() != nil {
		t.Fatal("preparing the disk:", err)
	}
	return config
}

// Without the cure it is the compaction that fails this test, by a panic.
func TestAnOpeningThatFailsLeavesNoCompactionRunning(t *testing.T) {
	for _, memory := range []Memory{Tiny, Small} {
		config := uncompacted(t, memory)
		sound := config.FS
		config.FS = errorfs.Wrap(sound, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if strings.HasSuffix(op.Path, ".dbtmp") { // It is the last file that an opening writes.
				return syscall.ENOSPC
			}
			return nil
		}))
		for range 10 {
			if _, err := openDisk(config); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("opening returned %v", err)
			}
		}
		config.FS = sound
		d, err := openDisk(config)
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(d.db.Set(headKey, nil, pebble.NoSync), d.db.Flush()); err != nil {
			t.Fatal(err)
		}
		for d.db.Metrics().Compact.Count == 0 { // They must begin again after a flush.
			runtime.Gosched()
		}
		if err := d.close(); err != nil {
			t.Error(err)
		}
	}
}

func TestDamagedFileIsCalledCorruptOrChangesNoAnswer(t *testing.T) {
	t.Parallel()
	st, sound := newStory(t, 8, 300, 600), vfs.NewCrashableMem()
	st.told(t, sound, 600).Close()
	noticed := 0
	var names []string
	for _, dir := range []string{"", idsDir + "/", volumesDir + "/"} {
		for _, name := range check(sound.List("data/store/" + dir)) {
			if name != idsDir && name != volumesDir {
				names = append(names, dir+name)
			}
		}
	}
	for _, name := range names {
		for trial := range 12 {
			fs := sound.CrashClone(vfs.CrashCloneCfg{})
			damage(fs, "data/store/"+name, trial, st.Rand)
			s, err := Open(configOn(fs))
			if err == nil {
				err = st.readAndFinish(t, s, strings.HasPrefix(name, "MANIFEST"))
				s.Close()
			}
			removedVolume := trial == 0 && strings.HasSuffix(name, ".vol")
			if errors.Is(err, ErrCorrupt) || removedVolume && errors.Is(err, volume.ErrOutOfReach) {
				noticed++
			} else if err != nil {
				t.Errorf("%s, trial %d: %v", name, trial, err)
			}
		}
	}
	if noticed < 50 {
		t.Errorf("damage was noticed only %d times", noticed)
	}
}

// readAndFinish reads every row. A manifest cut short is an old disk, which
// only the other nodes can tell.
func (st *story) readAndFinish(t *testing.T, s *Store, mayBeOld bool) error {
	if !mayBeOld && int(s.Applied().Index) != len(st.entries) {
		t.Fatalf("the store opened at index %d", s.Applied().Index)
	}
	if err := st.play(t, s, len(st.entries)); err != nil {
		return err
	}
	return s.View(func(v *View) error { st.checkBooks(t, v); return nil })
}

// damage removes a file, cuts it short, or flips one of its bits.
func damage(fs vfs.FS, path string, trial int, random *rand.Rand) {
	file, err := fs.Open(path)
	if err != nil {
		return // It was never synced.
	}
	content := check(io.ReadAll(file))
	file.Close()
	switch fs.Remove(path); {
	case trial == 0 || len(content) == 0:
		return
	case trial < 3:
		content = content[:random.IntN(len(content))]
	default:
		content[random.IntN(len(content))] ^= 1 << random.IntN(8)
	}
	file = check(fs.Create(path, vfs.WriteCategoryUnspecified))
	check(file.Write(content))
	file.Close()
}

// A node that needs a snapshot has mostly applied nothing since it started.
func TestInstallReturnsIfTheDiskFillsUnderAFreshlyOpenedStore(t *testing.T) {
	snapshot := snapshotOf(newStory(t, 1, 20, 100).told(t, vfs.NewMem(), 100))
	var full atomic.Bool
	s := check(Open(configOn(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite && isTable(op.Path) && !strings.Contains(op.Path, incomingDir) {
			return syscall.ENOSPC
		}
		return nil
	})))))
	full.Store(true)
	ended := make(chan error)
	go func() {
		_, err := s.Install(bytes.NewReader(snapshot))
		s.Close()
		ended <- err
	}()
	select {
	case err := <-ended:
		if !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("Install returned %v", err)
		}
	case <-time.After(time.Minute):
		t.Fatal("Install or Close hangs")
	}
}

func TestAStoreThatNeedsAnUnreadableSectorToOpenIsCorrupt(t *testing.T) {
	disk := vfs.NewMem()
	newStory(t, 1, 20, 100).told(t, disk, 100).Close()
	_, err := Open(configOn(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && isTable(op.Path) {
			return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))))
	if !errors.Is(err, ErrCorrupt) {
		t.Errorf("opening it returned %v", err)
	}
}
