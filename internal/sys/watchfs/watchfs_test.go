package watchfs

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Error(err)
	}
}

// prepare makes a file as the log does: under one name, to be written under another.
func prepare(t *testing.T, fs *FS, path string) vfs.File {
	file, err := fs.OpenReadWrite(path+".new", vfs.WriteCategoryUnspecified)
	check(t, errors.Join(err, fs.Rename(path+".new", path)))
	_, err = file.WriteAt([]byte("record"), 0)
	check(t, err)
	return file
}

func TestNothingIsWrittenOnceAFileIsLost(t *testing.T) {
	for name, lose := range map[string]func(path string) error{
		"deleted":   os.Remove,
		"cut short": func(path string) error { return os.Truncate(path, 0) },
		"directory replaced by a copy": func(path string) error {
			dir := filepath.Dir(path)
			return errors.Join(os.Rename(dir, dir+".old"), os.CopyFS(dir, os.DirFS(dir+".old")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs := New()
			path := filepath.Join(t.TempDir(), "1.log")
			file := prepare(t, fs, path)
			defer file.Close()
			check(t, lose(path))
			_, writing := file.WriteAt([]byte("next"), 6)
			_, creating := fs.Create(path+"2", vfs.WriteCategoryUnspecified)
			for _, err := range []error{writing, creating, fs.Remove(path), fs.Check()} {
				if !errors.Is(err, syscall.ESTALE) {
					t.Errorf("got %v", err)
				}
			}
		})
	}
}

func TestItsOwnChangesAreNeverTakenForLosses(t *testing.T) {
	fs := New()
	dir := t.TempDir()
	done := make(chan struct{})
	var checker sync.WaitGroup
	checker.Go(func() {
		for fs.Check() == nil {
			select {
			case <-done:
				return
			default:
			}
		}
	})
	incoming := filepath.Join(dir, "incoming")
	for range 300 {
		check(t, fs.MkdirAll(incoming, 0o700))
		check(t, prepare(t, fs, filepath.Join(incoming, "table")).Close())
		check(t, fs.Link(filepath.Join(incoming, "table"), filepath.Join(dir, "table")))
		check(t, fs.RemoveAll(incoming))
		check(t, fs.Remove(filepath.Join(dir, "table")))
	}
	close(done)
	checker.Wait()
	check(t, fs.Check())
}
