package durable

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/sys/osfile"
)

// Local is this machine's files. Tests of this package put a model of a drive over them.
var Local = vfs.Default

// WriteFile makes or replaces a file.
func WriteFile(path string, content []byte, mode fs.FileMode) error {
	return StreamFile(path, mode, whole(content))
}

// CreateFile makes a file, and fails with fs.ErrExist rather than replace one.
func CreateFile(path string, content []byte, mode fs.FileMode) error {
	return StreamNewFile(path, mode, whole(content))
}

func whole(content []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	}
}

// StreamFile is WriteFile for content that write produces as it goes. If write
// fails, the file is left as it was.
func StreamFile(path string, mode fs.FileMode, write func(io.Writer) error) error {
	return stage(path, mode, write, func(partial string) error { return replace(partial, path, mode) })
}

// StreamNewFile is StreamFile for a file that must not exist. It fails with fs.ErrExist if
// one does, before or after write. That one is then durable, for a caller who will use it.
func StreamNewFile(path string, mode fs.FileMode, write func(io.Writer) error) error {
	if Exists(path) {
		return taken(path)
	}
	if left := recoveryPaths(path); slices.ContainsFunc(left, Exists) {
		// A cut could leave the new file empty, and the deleted one would then be read in its place.
		return fmt.Errorf("%s is gone, but its recovery copy %s is not: give that its name, or delete it too", path, left[0])
	}
	return stage(path, mode, write, func(partial string) error {
		claim, err := claimName(path, mode)
		if err != nil {
			return err
		}
		defer claim.Close()
		return Rename(Local, partial, path)
	})
}

// Exists reports whether anything has a name, other than the empty file that a cut may leave.
// One that has a recovery copy does exist.
func Exists(path string) bool {
	found, err := os.Lstat(path)
	return err == nil && (found.Size() > 0 || !found.Mode().IsRegular() || Locate(path) != path)
}

func taken(path string) error {
	if found, err := os.Stat(path); err == nil && found.Mode().IsRegular() {
		if err := Sync(Local, path); err != nil && !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	return &fs.PathError{Op: "create", Path: path, Err: fs.ErrExist}
}

// claimName locks an empty file under a name, so that only one of two writers gets it.
// A hard link would be simpler, but FAT has none.
func claimName(path string, mode fs.FileMode) (io.Closer, error) {
	claim, err := osfile.OpenToLock(path, os.O_RDWR|os.O_CREATE|osfile.NoFollow, mode)
	if err != nil {
		return nil, err
	}
	if isBusy(claim) || Exists(path) {
		claim.Close()
		return nil, taken(path)
	}
	return claim, nil
}

// stage writes and syncs a partial file beside path, and has it named. The partial file is
// locked meanwhile, which tells it from one whose writer has died.
func stage(path string, mode fs.FileMode, write func(io.Writer) error, name func(partial string) error) error {
	RemovePartials(path)
	file, err := osfile.CreateTemp(filepath.Dir(path), partialPrefix(path))
	if failed, ok := errors.AsType[*fs.PathError](err); ok {
		return &fs.PathError{Op: "create", Path: path, Err: failed.Err} // Nobody asked for the partial file's name.
	} else if err != nil {
		return err
	}
	defer file.Close()
	defer os.Remove(file.Name())
	if isBusy(file) {
		return fmt.Errorf("another command is writing %s", path)
	}
	_ = file.Chmod(mode) // FAT has no modes, and refuses to set one.
	if err := write(file); err != nil {
		return err
	}
	if err := SyncFile(Local, file.Name()); err != nil {
		return err
	}
	return name(file.Name())
}

func partialPrefix(path string) string { return "." + filepath.Base(path) + ".partial-" }

// RemovePartials deletes what writers of a file left when they were killed, which may hold
// secrets that the file no longer does. Every write does so first.
func RemovePartials(path string) {
	removeAbandoned(beside(path, partialPrefix(path)))
}

// beside lists the files in path's directory whose names have a prefix.
func beside(path, prefix string) (found []string) {
	dir := filepath.Dir(path)
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if entry.Type().IsRegular() && strings.HasPrefix(entry.Name(), prefix) {
			found = append(found, filepath.Join(dir, entry.Name()))
		}
	}
	return found
}

// removeAbandoned deletes those of some files that no writer has locked.
func removeAbandoned(paths []string) {
	for _, path := range paths {
		file, err := osfile.Open(path)
		if err != nil {
			continue
		}
		if !isBusy(file) {
			_ = Remove(Local, path) // The next write tries again.
		}
		file.Close()
	}
}

// isBusy reports whether another has a file's lock, and otherwise takes it until the file is closed.
func isBusy(file *os.File) bool {
	return errors.Is(osfile.TryLock(file, osfile.Exclusive), osfile.ErrLocked)
}
