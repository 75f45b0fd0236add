package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store/chunked"
)

func TestAMergedIDFileStaysUntilNoRestartNeedsItAndThenGoes(t *testing.T) {
	st, fs := newStory(t, 1, 20, 600), vfs.NewCrashableMem()
	s := open(t, fs)
	for index := 10; index < 600; index += 10 {
		st.mustPlay(t, s, index)
		if index%100 == 0 {
			s.Flush()
		}
		check(0, chunked.SyncDir(fs, s.path(idsDir))) // A removal may reach the disk at any time.
		durable := s.Durable()
		st.checkRecovers(t, fs.CrashClone(vfs.CrashCloneCfg{}), durable)
	}
	st.mustPlay(t, s, 600)
	s.Apply(Position{Index: 601}, func(*ledger.Ledger) {})
	s.Flush()
	s.Apply(Position{Index: 602}, func(*ledger.Ledger) {})
	pinned := check(s.pinIDs())
	defer pinned.Release()
	needed := 1 // for the merge that is under way
	for range pinned.Files {
		needed++
	}
	if names := check(fs.List(s.path(idsDir))); len(names) != needed {
		t.Errorf("%d files are needed, and there are %q", needed, names)
	}
}

func TestASimulatedStoreLeavesNoMergeRunning(t *testing.T) {
	st := newStory(t, 1, 20, 200)
	config := configOn(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && isMerge(op.Path) {
			time.Sleep(20 * time.Millisecond)
		}
		return nil
	})))
	config.AwaitMerge = true
	s := check(Open(config))
	defer s.Close()
	check(s.Install(bytes.NewReader(snapshotOf(st.told(t, vfs.NewMem(), 100)))))
	for index := 110; index <= 200; index += 10 {
		select {
		case <-s.books.ids.Due():
		default:
			t.Fatalf("at entry %d a merge is under way", s.Applied().Index)
		}
		st.mustPlay(t, s, index)
	}
}
