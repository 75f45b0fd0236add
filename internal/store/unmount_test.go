package store

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelsound.coop/islandline/internal/sys/watchfs"
)

// An unmounted disk makes every name lead nowhere, and its files are sound. Each case
// takes it away in the last instant before one kind of call, when any check has passed.
func TestADiskThatIsUnmountedIsCalledLostAndNeverCorrupt(t *testing.T) {
	st := newStory(t, 1, 20, 100)
	for name, kind := range map[string]errorfs.OpKind{
		"measuring it":    errorfs.OpGetDiskUsage,
		"opening a table": errorfs.OpOpen,
		"making a table":  errorfs.OpCreate,
	} {
		t.Run(name, func(t *testing.T) {
			mount := filepath.Join(t.TempDir(), "mount")
			unmount := sync.OnceValue(func() error { return os.Rename(mount, mount+".gone") })
			var armed atomic.Bool
			watched := watchfs.New()
			watched.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if armed.Load() && op.Kind == kind {
					return unmount()
				}
				return nil
			}))
			config := configOn(watched)
			config.Dir = filepath.Join(mount, "store")
			s := check(Open(config))
			defer s.Close()
			st.mustPlay(t, s, 50)
			if err := s.Flush(); err != nil {
				t.Fatal(err)
			}
			st.mustPlay(t, s, 100)

			armed.Store(true)
			err := s.Flush()
			if err == nil {
				err = errors.Join(s.disk.db.Compact(t.Context(), headKey, []byte{spacesEnd}, false), s.Err())
			}
			if err == nil || errors.Is(err, ErrCorrupt) || s.Damage() != nil {
				t.Fatalf("got %v, and the damage %v", err, s.Damage())
			}
			if said := err.Error(); !strings.Contains(said, mount) || !strings.Contains(said, "while the node ran") {
				t.Errorf("it said: %s", said)
			}
		})
	}
}

func TestADiskThatCannotBeMeasuredIsNamed(t *testing.T) {
	config := configOn(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpGetDiskUsage {
			return syscall.EIO
		}
		return nil
	})))
	if _, err := Open(config); err == nil || !strings.Contains(err.Error(), "measuring the disk of "+config.Dir) {
		t.Errorf("got %v", err)
	}
}
