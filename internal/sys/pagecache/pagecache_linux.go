//go:build amd64 || arm64

package pagecache

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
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

// await reads one byte, and first hands its place in Go's scheduler to another thread. Go does that by
// itself only when its monitor sees the same call twice, up to 10 ms apart, so a run of
// short reads would idle one of a node's two cores.
func await(fd uintptr, offset int64) {
	var one [1]byte
	preadBlocking(fd, &one, offset)
}

//go:nosplit
//go:norace
func preadBlocking(fd uintptr, into *[1]byte, offset int64) {
	entersyscallblock()
	syscall.RawSyscall6(unix.SYS_PREAD64, fd, uintptr(unsafe.Pointer(into)), 1, uintptr(offset), 0, 0)
	exitsyscall()
}

// The runtime promises to keep these two for such use: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
