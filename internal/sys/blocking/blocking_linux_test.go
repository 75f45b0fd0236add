package blocking

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestASyncFailsAsTheFilesOwnDoes(t *testing.T) {
	for path, want := range map[string]error{filepath.Join(t.TempDir(), "log"): nil, "/dev/null": syscall.EINVAL} {
		file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		if got := SyncData(file); !errors.Is(got, want) || !errors.Is(file.SyncData(), want) {
			t.Errorf("%s: %v", path, got)
		}
		file.Close()
	}
}
