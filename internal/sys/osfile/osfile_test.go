package osfile_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"kestrelsound.coop/islandline/internal/sys/osfile"
)

func opened(file *os.File, err error) func(*testing.T) *os.File {
	return func(t *testing.T) *os.File {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { file.Close() })
		return file
	}
}

func TestALockKeepsOutLockersAndNotReaders(t *testing.T) {
	holder := opened(osfile.CreateTemp(t.TempDir(), "order-"))(t)
	if _, err := holder.WriteString("pay"); errors.Join(err, osfile.TryLock(holder, osfile.Exclusive)) != nil {
		t.Fatal("a new file could not be written and locked")
	}
	other := opened(osfile.Open(holder.Name()))(t)
	if err := osfile.TryLock(other, osfile.Shared); !errors.Is(err, osfile.ErrLocked) {
		t.Errorf("a second lock: %v", err)
	}
	if text, err := io.ReadAll(other); string(text) != "pay" {
		t.Errorf("read %q: %v", text, err)
	}
	holder.Close()
	if err := osfile.TryLock(other, osfile.Exclusive); err != nil {
		t.Errorf("once its holder has gone: %v", err)
	}
}

func TestAnOpenFileCanReplaceALockedOneAndBeRemoved(t *testing.T) {
	dir := t.TempDir()
	draft := filepath.Join(dir, "draft")
	if err := os.WriteFile(draft, []byte("old"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{dir, draft} {
		first, second := opened(osfile.OpenToLock(path, os.O_RDONLY, 0))(t), opened(osfile.OpenToLock(path, os.O_RDONLY, 0))(t)
		if a, b := osfile.TryLock(first, osfile.Exclusive), osfile.TryLock(second, osfile.Exclusive); a != nil || !errors.Is(b, osfile.ErrLocked) {
			t.Errorf("two locks on %s: %v, and %v", path, a, b)
		}
	}
	partial := opened(osfile.CreateTemp(dir, "partial-"))(t)
	if err := errors.Join(os.Rename(partial.Name(), draft), os.Remove(draft)); err != nil {
		t.Error(err)
	}
}
