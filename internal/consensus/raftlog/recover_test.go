package raftlog

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/disktest"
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
