package store

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelsound.coop/islandline/internal/lab/disktest"
)

// The log is trimmed up to what a restarted store calls durable.
func TestWhatIsDurableAfterAFailedSyncSurvivesAPowerCut(t *testing.T) {
	for _, kind := range []string{"MANIFEST", ".sst", ".open"} {
		st := newStory(t, 1, 20, 120)
		disk := vfs.NewCrashableMem()
		cache := disktest.NewCache(disk)
		s := st.told(t, cache, 50)
		s.Flush()
		cache.FailSync(func(path string) bool { return strings.Contains(path, kind) })
		if err := errors.Join(st.play(t, s, 100), s.Close()); !errors.Is(err, syscall.EIO) {
			t.Fatalf("the sync of a %s failed, and the store said %v", kind, err)
		}
		s = open(t, cache)
		st.checkRecovers(t, disk.CrashClone(vfs.CrashCloneCfg{}), s.Durable())
		s.Close()
	}
}

// The disk refuses one kind of call, from each point of the opening in turn.
func TestOpeningOnADiskThatRefusesSaysSoAndHarmsNothing(t *testing.T) {
	t.Parallel()
	st := newStory(t, 1, 20, 120)
	sound := vfs.NewCrashableMem()
	st.told(t, sound, 100).Close()
	for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSync, errorfs.OpRename} {
		for allowed := int64(0); ; allowed++ {
			disk := sound.CrashClone(vfs.CrashCloneCfg{})
			var calls atomic.Int64
			s, err := Open(configOn(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == kind && calls.Add(1) > allowed {
					return syscall.ENOSPC
				}
				return nil
			}))))
			if err == nil && allowed > 0 {
				s.Close()
				break
			}
			if !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrCorrupt) {
				t.Fatalf("with %d calls of kind %v allowed, opening returned %v", allowed, kind, err)
			}
			st.checkRecovers(t, disk, 100)
		}
	}
}
