package durable

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// A recovery copy holds all of a file's new content, named like "draft.recovery-copy-123".
// On FAT there is one while the file is replaced, because a kill inside Rename and then a
// pulled drive can leave the file's own name leading to freed clusters. It is in plain
// sight, for a person to copy, and goes only once some write of the file has succeeded.

func recoveryPrefix(path string) string { return filepath.Base(path) + ".recovery-copy-" }

func recoveryCopies(path string) []string { return beside(path, recoveryPrefix(path)) }

// HasRecoveryCopy reports whether a write of a file left its recovery copy, which may hold secrets that
// the file no longer does. Writing the file again removes it.
func HasRecoveryCopy(path string) bool { return len(recoveryCopies(path)) > 0 }

// replace gives a synced partial file its name.
func replace(partial, path string, mode fs.FileMode) error {
	stale := recoveryCopies(path)
	var err error
	if Exists(path) && !canLink(partial) {
		err = renameWithRecoveryCopy(partial, path, mode)
	} else {
		err = Rename(Local, partial, path)
	}
	if err == nil {
		removeAbandoned(stale)
	}
	return err
}

// canLink tells other file systems from FAT, which has no hard links.
func canLink(partial string) bool {
	link := partial + "-link"
	defer os.Remove(link)
	return Local.Link(partial, link) == nil
}

func renameWithRecoveryCopy(partial, path string, mode fs.FileMode) error {
	return stage(path, mode, copyOf(partial), func(copied string) error {
		unique := strings.TrimPrefix(filepath.Base(copied), partialPrefix(path))
		recovery := filepath.Join(filepath.Dir(path), recoveryPrefix(path)+unique)
		if err := Rename(Local, copied, recovery); err != nil {
			return err
		}
		if err := Rename(Local, partial, path); err != nil {
			return err
		}
		_ = Remove(Local, recovery) // The file is saved, and the next write tries again.
		return nil
	})
}

func copyOf(path string) func(io.Writer) error {
	return func(w io.Writer) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		_, err = io.Copy(w, file)
		return err
	}
}
