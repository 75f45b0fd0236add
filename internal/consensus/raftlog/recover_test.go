package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/lab/disktest"
)

// Each boot meets one failed sync, which may be in the opening itself. Whatever
// the next one finds in the log it may acknowledge, so the disk must hold that.
func TestWhatIsFoundAfterAFailedSyncSurvivesAPowerCut(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		disk := vfs.NewCrashableMem()
		cache := disktest.NewCache(disk)
		var before, after model
		for boot := range 20 {
			cache.FailSync(func(string) bool { return random.IntN(6) == 0 })
			l, err := Open(options(cache, random.Uint64()))
			if err == nil {
				if after.matches(l) {
					before = after
				}
				rebooted, err := Open(options(disk.CrashClone(vfs.CrashCloneCfg{}), 0))
				check(t, err)
				if !before.matches(l) || !before.matches(rebooted) {
					t.Fatalf("seed %d, boot %d: the log is sound in the cache: %t, and on the disk: %t",
						seed, boot, before.matches(l), before.matches(rebooted))
				}
			}
			for err == nil {
				var w *Write
				after, w = before.next(random)
				err = l.Write(w)
				if err == nil {
					before = after
					err = l.Tidy()
				}
			}
			if !errors.Is(err, syscall.EIO) {
				t.Fatalf("seed %d: %v", seed, err)
			}
			if l != nil {
				check(t, l.Close())
			}
		}
	}
}

func TestWhatIsFoundAfterAKillSurvivesAPowerCut(t *testing.T) {
	disk := vfs.NewCrashableMem()
	killed := false
	l, err := Open(options(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if killed && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			return errorfs.ErrInjected
		}
		return nil
	})), 1))
	check(t, err)
	check(t, l.Write(&Write{Entries: []*pb.Entry{entry(1, 1, "synced")}}))
	killed = true
	if l.Write(&Write{Entries: []*pb.Entry{entry(2, 1, "only written")}}) == nil {
		t.Fatal("the process was to die between its write and its sync")
	}
	check(t, l.Close())

	// The next boot finds the entry, and may acknowledge it without another write.
	found, err := Open(options(disk, 2))
	check(t, err)
	kept, err := Open(options(disk.CrashClone(vfs.CrashCloneCfg{}), 3))
	check(t, err)
	for when, l := range map[string]*Log{"kill": found, "power cut": kept} {
		if last, _ := l.LastIndex(); last != 2 {
			t.Errorf("after the %s the log ends at %d", when, last)
		}
	}
}

func TestStartsThatWriteNothingLeaveNoSegmentsBehind(t *testing.T) {
	disk := vfs.NewMem()
	put(t, disk, written(t))
	for boot := range uint64(20) {
		l, err := Open(options(disk, 2+boot))
		check(t, err)
		numbers, err := l.list()
		if last, _ := l.LastIndex(); last != 3 || len(numbers) != 2 {
			t.Fatalf("at start %d the log ends at %d, and its segments are %v", boot, last, numbers)
		}
		check(t, errors.Join(err, l.Close()))
	}
}

// A badSectorFS cannot read one sector of one file.
type badSectorFS struct {
	vfs.FS
	path  string
	start int64
}

func (fs badSectorFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil || path != fs.path {
		return file, err
	}
	return badSectorFile{file, fs.start}, nil
}

type badSectorFile struct {
	vfs.File
	start int64
}

func (f badSectorFile) ReadAt(into []byte, offset int64) (int, error) {
	if offset < f.start+sectorBytes && offset+int64(len(into)) > f.start {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(into, offset)
}

func TestOnlyABadSectorThatMayHoldTheNewestWriteKeepsALogShut(t *testing.T) {
	const active, spare = "/log/0000000002.log", "/log/0000000003.log"
	for _, test := range []struct {
		path   string
		sector int64
		opens  bool
	}{
		{active, 0, false},
		{active, 1, false},
		{active, 2, false},
		{active, 3, true},
		{spare, 0, true},
		{spare, 1, true},
		{spare, 3, true},
	} {
		fs := vfs.NewMem()
		l, err := Open(options(fs, 1))
		check(t, err)
		// The first write fills the first segment, and the last lies in three sectors of the second.
		for i, size := range []int{3000, 10, 9000} {
			check(t, l.Write(&Write{Entries: []*pb.Entry{entry(uint64(i+1), 1, strings.Repeat("x", size))}}))
			check(t, l.Tidy())
		}
		check(t, l.Close())
		_, err = fs.Stat(test.path)
		check(t, err)

		l, err = Open(options(badSectorFS{fs, test.path, test.sector * sectorBytes}, 2))
		if test.opens && err != nil || !test.opens && !errors.Is(err, syscall.EIO) {
			t.Fatalf("%+v: opening it returned %v", test, err)
		}
		if !test.opens {
			l, err = Open(options(fs, 3))
			check(t, err)
		}
		if last, _ := l.LastIndex(); last != 3 || l.Damaged() {
			t.Errorf("%+v: it ends at entry %d (damaged: %v)", test, last, l.Damaged())
		}
	}
}

func TestALogOfAnOlderFormatIsRefusedAndLeftAsItIs(t *testing.T) {
	const path = "/log/0000000001.log"
	fs := vfs.NewMem()
	check(t, MakeDir(fs, "/log"))
	header := binary.BigEndian.AppendUint64(append([]byte(magic), version-1), 1)
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = file.Write(binary.BigEndian.AppendUint32(header, checksum(header)))
	check(t, errors.Join(err, file.Close()))

	_, peeking := Peek(fs, "/log")
	_, opening := Open(options(fs, 1))
	for _, err := range []error{peeking, opening} {
		if err == nil || !strings.Contains(err.Error(), fmt.Sprint("is in format ", version-1)) {
			t.Errorf("the error is %v", err)
		}
	}
	names, err := fs.List("/log")
	check(t, err)
	if slices.Sort(names); !slices.Equal(names, []string{"0000000001.log", "lock"}) {
		t.Errorf("it left %v", names)
	}
}

// inThreeSegments returns a disk with a log of entries 1 to 40, and the name of its second segment.
func inThreeSegments(t *testing.T) (vfs.FS, string) {
	fs := vfs.NewMem()
	l, err := Open(options(fs, 1))
	check(t, err)
	for i := range uint64(40) {
		check(t, l.Write(&Write{Entries: []*pb.Entry{entry(i+1, 1, strings.Repeat("x", 700))}}))
		check(t, l.Tidy())
	}
	if l.active().number < 3 {
		t.Fatalf("the log ends in segment %d", l.active().number)
	}
	check(t, l.Close())
	return fs, l.path(2)
}

func withFailingReads(fs vfs.FS, fails func(path string) bool) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && fails(op.Path) {
			return syscall.EIO
		}
		return nil
	}))
}

func wantAllForty(t *testing.T, fs vfs.FS) {
	t.Helper()
	l, err := Open(options(fs, 9))
	check(t, err)
	if entries, err := l.Entries(1, 41, math.MaxUint64); len(entries) != 40 {
		t.Errorf("it has %d entries from the first on: %v", len(entries), err)
	}
	check(t, l.Close())
}

func TestAFewFailedReadsLeaveNoGap(t *testing.T) {
	fs, older := inThreeSegments(t)
	reads := 0
	wantAllForty(t, withFailingReads(fs, func(path string) bool {
		if path == older {
			reads++
		}
		return path == older && reads <= 4
	}))
}

func TestALogIsLeftAsItIsIfReadsComeBackWhileItIsOpened(t *testing.T) {
	fs, older := inThreeSegments(t)
	passed := false
	_, err := Open(options(withFailingReads(fs, func(path string) bool {
		passed = passed || path > older
		return !passed
	}), 2))
	if !errors.Is(err, syscall.EIO) {
		t.Fatalf("opening it returned %v", err)
	}
	wantAllForty(t, fs)
}
