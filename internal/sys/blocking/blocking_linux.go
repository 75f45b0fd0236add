//go:build amd64 || arm64

package blocking

import (
	"runtime"
	"syscall"
	"unsafe"
)

// SyncData does what the file's own does.
func SyncData(file File) error {
	defer runtime.KeepAlive(file)
	if errno := call(syscall.SYS_FDATASYNC, file.Fd(), nil, 0); errno != 0 {
		return errno
	}
	return nil
}

// ReadByteAt only brings a byte into the page cache, and reports no fault.
func ReadByteAt(fd uintptr, offset int64) { call(syscall.SYS_PREAD64, fd, new([1]byte), offset) }

//go:nosplit
//go:norace
func call(number, fd uintptr, one *[1]byte, offset int64) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(number, fd, uintptr(unsafe.Pointer(one)), 1, uintptr(offset), 0, 0)
	exitsyscall()
	return errno
}

// The runtime promises to keep these two for such use: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
