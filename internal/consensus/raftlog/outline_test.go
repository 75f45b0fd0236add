package raftlog

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

func outlining(fs vfs.FS, nonce, applied uint64) Options {
	o := options(fs, nonce)
	o.KeepBytes, o.Outlines, o.Applied = 160<<10, true, applied
	return o
}

func TestALogOpensTheSameFromItsOutlinesAfterAnyPowerCut(t *testing.T) {
	used := 0
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		disk := vfs.NewCrashableMem()
		var m model
		for range 10 {
			twin, err := Open(options(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random}), 0))
			check(t, err)
			l, err := Open(outlining(disk, random.Uint64(), m.durable))
			check(t, err)
			same := l.stamps == twin.stamps && l.index.base == twin.index.base && slices.Equal(l.index.places, twin.index.places) &&
				slices.EqualFunc(l.segments, twin.segments, func(a, b *segment) bool { return a.end == b.end && a.highest == b.highest })
			if !same || !m.matches(l) {
				t.Fatalf("seed %d: the log is not as reading all of it shows", seed)
			}
			if slices.ContainsFunc(l.segments, func(s *segment) bool { return s.outlined }) {
				used++
			}
			for range random.IntN(40) {
				var w *Write
				m, w = m.next(random)
				check(t, errors.Join(l.Write(w), l.Tidy()))
			}
			check(t, l.Close())
			disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 90, RNG: random})
		}
	}
	if used == 0 {
		t.Error("no outline was used")
	}
}

// withOutlines returns a disk that has had 400 entries, of which it keeps some 160.
func withOutlines(t *testing.T) *vfs.MemFS {
	disk := vfs.NewMem()
	l, err := Open(outlining(disk, 1, 0))
	check(t, err)
	for i := uint64(1); i <= 400; i++ {
		w := Write{State: State{Term: 1, Commit: i}, Entries: []*pb.Entry{entry(i, 1, strings.Repeat("x", 1000))}, Durable: i, Wanted: i}
		check(t, errors.Join(l.Write(&w), l.Tidy()))
	}
	check(t, l.Close())
	return disk
}

func TestAStartReadsNoAppliedSegmentButTheFirstAndLast(t *testing.T) {
	disk := withOutlines(t)
	read := map[string]bool{}
	l, err := Open(outlining(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpStat && strings.HasSuffix(op.Path, ".log") {
			read[op.Path] = true
		}
		return nil
	})), 2, 400))
	check(t, err)
	names, err := disk.List("/log")
	check(t, err)
	if len(read) > 3 || len(l.segments) < 10 || len(names) > 2*len(l.segments)+2 {
		t.Errorf("it read %v, among %v", read, names)
	}
}

func TestASegmentIsOutlinedWithoutBeingReadBack(t *testing.T) {
	disk, reads := vfs.NewMem(), 0
	l, err := Open(outlining(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			reads++
		}
		return nil
	})), 1, 0))
	check(t, err)
	defer l.Close()
	reads = 0
	for i := uint64(1); i <= 100; i++ {
		check(t, errors.Join(l.Write(&Write{Entries: []*pb.Entry{entry(i, 1, strings.Repeat("x", 1000))}}), l.Tidy()))
	}
	if _, err := disk.Stat(l.outlinePath(l.segments[1].number)); err != nil || reads > 0 {
		t.Errorf("after %d reads: %v", reads, err)
	}
}

func TestRotUnderAnOutlineIsNotReturnedAndIsFoundAtTheNextStart(t *testing.T) {
	disk := withOutlines(t)
	l, err := Open(outlining(disk, 2, 400))
	check(t, err)
	corrupted := l.index.place(350)
	file, err := disk.OpenReadWrite(l.path(corrupted.segment), vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = file.WriteAt([]byte("rot"), int64(corrupted.offset))
	check(t, errors.Join(err, file.Close()))
	if _, err := l.Entries(340, 360, math.MaxUint64); err == nil {
		t.Error("the entry was returned")
	}
	check(t, l.Close())

	l, err = Open(outlining(disk, 3, 400))
	check(t, err)
	first, _ := l.FirstIndex()
	if _, err := l.Entries(first, 401, math.MaxUint64); first <= 350 || err != nil {
		t.Errorf("the log begins at %d: %v", first, err)
	}
}
