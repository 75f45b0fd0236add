package store

import (
	"math"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

// blocksRead returns how much this thread has had the devices read, while it did something.
func blocksRead(do func()) int64 {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	must(unix.Getrusage(unix.RUSAGE_THREAD, &before))
	do()
	must(unix.Getrusage(unix.RUSAGE_THREAD, &after))
	return after.Inblock - before.Inblock
}

func TestAScrubReadsTheDeviceThoughTheFileIsCached(t *testing.T) {
	path, contents := filepath.Join(t.TempDir(), "volume"), make([]byte, 1<<20)
	must(os.WriteFile(path, contents, 0o600))
	file := check(vfs.Default.Open(path))
	defer file.Close()
	must(file.Sync())
	must(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	if blocksRead(func() { check(file.ReadAt(contents, 0)) }) == 0 {
		t.Skip("the temporary directory is on no device whose reads are counted")
	}
	scrubbed := pacedFile{file, t.Context(), rate.NewLimiter(math.MaxInt32, scrubBurstBytes)}
	if blocksRead(func() { check(scrubbed.ReadAt(contents, 0)) }) == 0 {
		t.Error("it read only the page cache")
	}
}
