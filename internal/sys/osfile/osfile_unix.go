//go:build unix

package osfile

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// NoFollow is a flag that refuses a symbolic link.
const NoFollow = syscall.O_NOFOLLOW

// OpenFile is os.OpenFile.
func OpenFile(path string, flag int, mode fs.FileMode) (*os.File, error) {
	return os.OpenFile(path, flag, mode)
}

// CreateTemp is os.CreateTemp.
func CreateTemp(dir, prefix string) (*os.File, error) { return os.CreateTemp(dir, prefix) }

// OpenToLock returns a file whose lock is that of a directory, or of a file that is to be replaced. It is good for nothing else.
func OpenToLock(path string, flag int, mode fs.FileMode) (*os.File, error) {
	return os.OpenFile(path, flag, mode)
}

// TryLock locks a file, or fails at once with ErrLocked.
func TryLock(file *os.File, kind LockKind) error {
	how := syscall.LOCK_EX
	if kind == Shared {
		how = syscall.LOCK_SH
	}
	err := syscall.Flock(int(file.Fd()), how|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return ErrLocked
	}
	return err
}

// Owner returns a file's user.
func Owner(file fs.FileInfo) uint32 { return file.Sys().(*syscall.Stat_t).Uid }

// IsLinked reports whether a file has a second name.
func IsLinked(file fs.FileInfo) bool {
	status, known := file.Sys().(*syscall.Stat_t)
	return known && status.Nlink > 1
}

// Device returns the number of the file system that holds a path.
func Device(path string) (uint64, error) {
	file, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	return uint64(file.Sys().(*syscall.Stat_t).Dev), nil
}

// Terminal opens the process's terminal, to read and to write, whatever its standard files are.
func Terminal() (in, out *os.File, err error) { return openBoth("/dev/tty", "/dev/tty") }
