package store

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// evict asks the page cache to forget the pages that hold a stretch of a file. A sound copy
// there would hide rot on the device until the next power cut, when every node finds its own.
func evict(file vfs.File, offset int64, length int) {
	if file.Fd() == vfs.InvalidFd {
		return
	}
	page := int64(os.Getpagesize())
	from := offset / page * page
	to := (offset + int64(length) + page - 1) / page * page
	_ = unix.Fadvise(int(file.Fd()), from, to-from, unix.FADV_DONTNEED) // It is only advice.
}
