package pagecache

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Read fills a buffer from the page cache. Any error but ErrUncached says nothing of what is there.
func Read(file vfs.File, into []byte, offset int64) error {
	fd := file.Fd()
	if fd == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	n, err := unix.Preadv2(int(fd), [][]byte{into}, offset, unix.RWF_NOWAIT)
	switch {
	case err == unix.EAGAIN:
		return ErrUncached
	case err == nil && n < len(into):
		return io.ErrUnexpectedEOF
	}
	return err
}
