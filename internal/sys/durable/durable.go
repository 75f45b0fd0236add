// Package durable writes the files that a command reports as saved. Once a function here
// has returned nil, its work outlasts a power cut or a pulled drive. A cut before that
// leaves a file's old content or its new.
//
// That holds on FAT too, which has no journal, with one difference: a cut may leave a new
// name with no content. So an empty file counts as one that was never written.
//
// If the process is killed inside Rename, and a FAT drive is pulled before
// the kernel has written it out, the name can lead to freed clusters. WriteFile and StreamFile
// then leave the new content in a recovery copy beside it, so read their files with ReadFile.
package durable

import (
	"errors"
	"io/fs"
	"path/filepath"
	"runtime"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Rename gives a synced file its name, in place of any file that has it.
//
// On FAT a file's size and first cluster are in its directory entry, and after a rename
// Linux fills in that entry only when the file itself is synced. Until then it describes
// the file that was replaced, which is therefore held open, so that its clusters are not
// freed. The old name goes first, because two entries must never share clusters: deleting
// either would destroy the other.
func Rename(disk vfs.FS, from, to string) error {
	if found, err := disk.Stat(to); err == nil && found.Mode().IsRegular() && !onWindows {
		if replaced, err := disk.Open(to); err == nil {
			defer replaced.Close()
		}
	}
	if err := disk.Rename(from, to); err != nil {
		return err
	}
	if err := syncDir(disk, filepath.Dir(from)); err != nil {
		return err
	}
	return Sync(disk, to)
}

// Sync makes a file or a directory durable, with every name on the way to it. It is also
// for a file that is found, since a command that was killed may have written it and no more.
func Sync(disk vfs.FS, path string) error {
	found, err := disk.Stat(path)
	if err != nil {
		return err
	}
	if found.IsDir() {
		err = syncDir(disk, path)
	} else {
		err = SyncFile(disk, path)
	}
	for err == nil && filepath.Dir(path) != path {
		path = filepath.Dir(path)
		if above, err := disk.Stat(path); err == nil && above.DeviceID() != found.DeviceID() {
			break
		}
		err = syncDir(disk, path)
		if errors.Is(err, fs.ErrPermission) {
			return nil // Another user made it, and not just now.
		}
	}
	return err
}

// MakeDir makes a directory and its parents, if need be.
func MakeDir(disk vfs.FS, path string, mode fs.FileMode) error {
	if err := disk.MkdirAll(path, mode); err != nil {
		return err
	}
	return Sync(disk, path)
}

// Remove deletes a file, so that no cut brings it back.
func Remove(disk vfs.FS, path string) error {
	if err := disk.Remove(path); err != nil {
		return err
	}
	return syncDir(disk, filepath.Dir(path))
}

// SyncFile is Sync for a file whose name is durable already.
func SyncFile(disk vfs.FS, path string) error {
	file, err := openToSync(disk, path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// onWindows an open file cannot be replaced, and only a file that is open for writing can be synced.
const onWindows = runtime.GOOS == "windows"

func openToSync(disk vfs.FS, path string) (vfs.File, error) {
	if !onWindows {
		return disk.Open(path)
	}
	if _, err := disk.Stat(path); err != nil {
		return nil, err // OpenReadWrite would make it.
	}
	return disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
}

func syncDir(disk vfs.FS, path string) error {
	dir, err := disk.OpenDir(path)
	if err != nil {
		return err
	}
	err = dir.Sync()
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		err = nil // Some file systems have no such thing.
	}
	return errors.Join(err, dir.Close())
}
