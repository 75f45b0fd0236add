//go:build amd64 || arm64

package pagecache

import (
	"golang.org/x/sys/unix"

	"kestrelsound.coop/islandline/internal/sys/blocking"
)

func readWithoutWaiting(fd uintptr, into []byte, offset int64) (int, error) {
	return unix.Preadv2(int(fd), [][]byte{into}, offset, unix.RWF_NOWAIT)
}

// isCold is false on a file system that cannot tell.
func isCold(fd uintptr, offset int64) bool {
	var one [1]byte
	_, err := readWithoutWaiting(fd, one[:], offset)
	return err == unix.EAGAIN
}

func await(fd uintptr, offset int64) { blocking.ReadByteAt(fd, offset) }
