package osfile

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/windows"
)

// NoFollow is not needed, since OpenToLock never opens the path itself.
const NoFollow = 0

const shareAll = windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE | windows.FILE_SHARE_DELETE

// IsLinked cannot tell here, so it takes every file for one with a second name.
func IsLinked(fs.FileInfo) bool { return true }

// OpenFile is os.OpenFile, for the flags O_RDONLY, O_RDWR, O_CREATE and O_EXCL. Rights come from the directory.
func OpenFile(path string, flag int, _ fs.FileMode) (*os.File, error) {
	access, disposition := uint32(windows.GENERIC_READ), uint32(windows.OPEN_EXISTING)
	if flag&os.O_RDWR != 0 {
		access |= windows.GENERIC_WRITE
	}
	if flag&os.O_EXCL != 0 {
		disposition = windows.CREATE_NEW
	} else if flag&os.O_CREATE != 0 {
		disposition = windows.OPEN_ALWAYS
	}
	return open(path, access, disposition, windows.FILE_ATTRIBUTE_NORMAL)
}

func open(path string, access, disposition, attributes uint32) (*os.File, error) {
	name, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	handle, err := windows.CreateFile(name, access, shareAll, nil, disposition, attributes, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(handle), path), nil
}

// CreateTemp is os.CreateTemp.
func CreateTemp(dir, prefix string) (*os.File, error) {
	return OpenFile(filepath.Join(dir, prefix+rand.Text()[:12]), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0)
}

// OpenToLock returns a file whose lock is that of a directory, or of a file that is to be replaced. It is good for nothing else.
// Windows can neither lock the one nor replace the other while it is open. So this is an empty stand-in, which all of a user's processes share.
func OpenToLock(path string, _ int, _ fs.FileMode) (*os.File, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	cache, err := os.UserCacheDir()
	if err != nil {
		return nil, err
	}
	dir := filepath.Join(cache, "islandline", "locks")
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	name := fmt.Sprintf("%.16x", sha256.Sum256([]byte(strings.ToLower(path))))
	return OpenFile(filepath.Join(dir, name), os.O_RDWR|os.O_CREATE, 0)
}

// TryLock locks a file, or fails at once with ErrLocked. Windows keeps readers from what is locked, so it takes a byte far past the end.
func TryLock(file *os.File, kind LockKind) error {
	flags := uint32(windows.LOCKFILE_FAIL_IMMEDIATELY)
	if kind == Exclusive {
		flags |= windows.LOCKFILE_EXCLUSIVE_LOCK
	}
	err := windows.LockFileEx(windows.Handle(file.Fd()), flags, 0, 1, 0, &windows.Overlapped{OffsetHigh: 1 << 30})
	if errors.Is(err, windows.ERROR_LOCK_VIOLATION) {
		return ErrLocked
	}
	return err
}

// Owner is the same for every file.
func Owner(fs.FileInfo) uint32 { return 0 }

// Device returns the number of the file system that holds a path.
func Device(path string) (uint64, error) {
	file, err := open(path, 0, windows.OPEN_EXISTING, windows.FILE_FLAG_BACKUP_SEMANTICS)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	var found windows.ByHandleFileInformation
	err = windows.GetFileInformationByHandle(windows.Handle(file.Fd()), &found)
	return uint64(found.VolumeSerialNumber), err
}

// Terminal opens the process's terminal, to read and to write, whatever its standard files are.
func Terminal() (in, out *os.File, err error) { return openBoth("CONIN$", "CONOUT$") }
