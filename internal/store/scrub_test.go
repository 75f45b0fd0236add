package store

import (
	"context"
	"errors"
	"io"
	"math"
	"path"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelsound.coop/islandline/internal/ledger"
)

// corruptOldTable flips a bit under a running store, in a table that only old history needs.
func corruptOldTable(t *testing.T, s *Store) {
	for _, table := range slices.Concat(check(s.disk.db.SSTables())...) {
		if table.Smallest.UserKey[0] != historyIndexSpace {
			continue
		}
		path := s.config.FS.PathJoin(s.config.Dir, table.BackingSSTNum.String()+".sst")
		file := check(s.config.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
		var b [1]byte
		check(file.ReadAt(b[:], 10))
		b[0] ^= 1
		check(file.WriteAt(b[:], 10))
		file.Close()
		return
	}
	t.Fatal("no table holds marks")
}

func TestRotInAnIDFileIsFoundAndChangesNoAnswer(t *testing.T) {
	for name, find := range map[string]func(*story, *Store){
		"scrub":   func(_ *story, s *Store) { s.Scrub(t.Context(), math.MaxInt32) },
		"look-up": func(st *story, s *Store) { st.mustPlay(t, s, 600) },
	} {
		t.Run(name, func(t *testing.T) {
			st, disk := newStory(t, 1, 20, 600), vfs.NewMem()
			s := st.told(t, disk, 300)
			pinned := s.books.ids.Pin()
			defer pinned.Release()
			for listed := range pinned.Files {
				file := check(disk.OpenReadWrite(s.idPath(listed.Name), vfs.WriteCategoryUnspecified))
				check(file.WriteAt([]byte("rot"), 10))
				file.Close()
			}
			if find(st, s); len(s.CorruptFiles()) == 0 {
				t.Error("no file is known to be rotten")
			}
			st.mustPlay(t, s, 600)
			st.checkState(t, s)
			view(t, s, func(v *View) { st.checkBooks(t, v) })
		})
	}
}

func TestRotInOldHistoryIsFoundAndLeavesTheStoreRunning(t *testing.T) {
	for name, find := range map[string]func(*Store) error{
		"scrub": func(s *Store) error { return s.Scrub(t.Context(), math.MaxInt32) },
		"snapshot": func(s *Store) error {
			snapshot := check(s.Snapshot())
			defer snapshot.Close()
			_, err := snapshot.WriteTo(io.Discard)
			return err
		},
		"compaction": func(s *Store) error {
			// Two rows make a table that overlaps all the index entries. Deletions of nothing would be dropped by the flush.
			for _, key := range [][]byte{{historyIndexSpace}, {historyIndexSpace, 0xff}} {
				must(s.disk.db.Set(key, key, pebble.NoSync))
			}
			s.AllowCompactions(true)
			// One of Pebble's own may meet the rot first, and is then tried again for as long as this one waits behind it.
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go func() {
				for s.Damage() == nil && ctx.Err() == nil {
					runtime.Gosched()
				}
				cancel()
			}()
			switch err := s.disk.db.Compact(ctx, []byte{historyIndexSpace}, []byte{historyIndexSpace + 1}, false); {
			case errors.Is(err, context.Canceled):
				return s.Damage().Err
			case err != nil:
				return diagnose(err)
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewMem()
			s := newStory(t, 1, 20, 600).told(t, disk, 600)
			s.Close()
			s = open(t, disk) // with nothing cached, and no compaction until it writes
			if err := s.Scrub(t.Context(), math.MaxInt32); err != nil || s.Damage() != nil {
				t.Fatalf("a sound store: %v, %v", err, s.Damage())
			}
			s.Close()
			s = open(t, disk)
			defer s.Close()
			corruptOldTable(t, s)
			if err := find(s); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("got %v", err)
			}
			if err := s.Apply(Position{Index: 601}, func(*ledger.Ledger) {}); err != nil {
				t.Errorf("applying: %v", err)
			}
			if err := s.Close(); err != nil || s.Damage() == nil {
				t.Errorf("closing returned %v, and the damage is %v", err, s.Damage())
			}
		})
	}
}

func TestScrubsThatAreCutShortAfterOneFileStillComeToEveryTable(t *testing.T) {
	var mu sync.Mutex
	var cutShort context.CancelFunc
	firstRead := map[string]bool{}
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if cutShort != nil && op.Kind == errorfs.OpFileReadAt {
			firstRead[path.Base(op.Path)] = true
			cutShort()
			cutShort = nil
		}
		return nil
	}))
	s := newStory(t, 1, 20, 600).told(t, disk, 600)
	must(s.Flush())
	must(s.disk.db.Compact(t.Context(), headKey, []byte{spacesEnd}, false))
	tables := slices.Concat(check(s.disk.db.SSTables())...)
	for start := range uint64(10 * len(tables)) {
		ctx, cancel := context.WithCancel(t.Context())
		mu.Lock()
		cutShort = cancel
		mu.Unlock()
		s.ScrubFrom(ctx, math.MaxInt32, start)
		cancel()
	}
	left := slices.Concat(check(s.disk.db.SSTables())...) // A compaction may have taken some.
	mu.Lock()
	defer mu.Unlock()
	for _, table := range tables {
		isLeft := slices.ContainsFunc(left, func(other pebble.SSTableInfo) bool { return other.BackingSSTNum == table.BackingSSTNum })
		if name := table.BackingSSTNum.String() + ".sst"; isLeft && !firstRead[name] {
			t.Errorf("no scrub came to %s", name)
		}
	}
}
