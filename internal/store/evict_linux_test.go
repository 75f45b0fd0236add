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
	path, contents := filepath.Join(t.TempDir(), "volume"), make([]byte, 2*folioBytes)
	must(os.WriteFile(path, contents, 0o600))
	file := check(vfs.Default.Open(path))
	defer file.Close()
	must(file.Sync())
	must(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	if blocksRead(func() { check(file.ReadAt(contents, 0)) }) == 0 {
		t.Skip("the temporary directory is on no device whose reads are counted")
	}
	for _, piece := range []int{len(contents), 32 << 10, 1 << 10} {
		must(os.WriteFile(path, contents, 0o600)) // One long write is cached in the largest folios.
		must(file.Sync())
		scrubbed := newPacedFile(t.Context(), file, rate.NewLimiter(math.MaxInt32, scrubBurstBytes))
		read := blocksRead(func() {
			for at := 0; at < len(contents); at += piece {
				check(scrubbed.ReadAt(contents[:piece], int64(at)))
			}
		})
		if read == 0 {
			t.Errorf("in pieces of %d bytes it read only the page cache", piece)
		}
	}
}
