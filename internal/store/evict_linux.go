package store

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Evict asks the page cache to forget the folios that hold a stretch of a file. A sound copy
// there would hide corruption on the device until the next power cut, when every node finds its own.
func Evict(file vfs.File, offset int64, length int) {
	if file.Fd() == vfs.InvalidFd {
		return
	}
	from := offset / folioBytes * folioBytes
	to := (offset + int64(length) + folioBytes - 1) / folioBytes * folioBytes
	_ = unix.Fadvise(int(file.Fd()), from, to-from, unix.FADV_DONTNEED) // It is only advice.
}
