package idindex

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// readWithoutWaiting reports whether the page cache could fill the whole buffer.
func readWithoutWaiting(file vfs.File, into []byte, offset int64) bool {
	fd := file.Fd()
	if fd == vfs.InvalidFd {
		return false
	}
	n, err := unix.Preadv2(int(fd), [][]byte{into}, offset, unix.RWF_NOWAIT)
	return err == nil && n == len(into)
}
