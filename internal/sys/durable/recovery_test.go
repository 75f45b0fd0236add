package durable_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/lab/disktest"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

var longAgo = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)

// oldDraft returns the path of a file that holds "old".
func oldDraft(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "draft")
	writeAt(t, path, "old", longAgo)
	return path
}

func writeAt(t *testing.T, path, content string, at time.Time) {
	t.Helper()
	check(t, os.WriteFile(path, []byte(content), 0o600))
	check(t, os.Chtimes(path, at, at))
}

// elsewhere lays out an image as a machine in another time zone finds it, and returns the draft's
// path there. A ruined file has the time of the old one, whose directory entry it is.
func elsewhere(t *testing.T, image disktest.Image, draft, ruin string) string {
	root := t.TempDir()
	for path, content := range image {
		at := longAgo
		if found, err := os.Stat(path); err == nil && content != "old" && content != disktest.Ruined {
			at = found.ModTime()
		}
		if content == disktest.Ruined {
			content = ruin
		}
		writeAt(t, filepath.Join(root, filepath.Base(path)), content, at.Add(13*time.Hour))
	}
	return filepath.Join(root, filepath.Base(draft))
}

func wantRead(t *testing.T, when, path string, contents ...string) {
	t.Helper()
	if got, err := durable.ReadFile(path); err != nil || !slices.Contains(contents, string(got)) {
		t.Errorf("%s, it reads as %q (%v), and not as one of %q", when, got, err, contents)
	}
}

func TestAReplacedFileIsOldOrNewAfterAKillAndThenAPull(t *testing.T) {
	for step := 1; ; step++ {
		path := oldDraft(t)
		stick := plugIn(t, filepath.Dir(path))
		if !killedAt(t, stick, step, path) {
			return
		}
		for i, image := range stick.Pull() {
			// Freed clusters hold anything, and a repair cuts the file short.
			for _, ruin := range []string{"???", "o", ""} {
				when := fmt.Sprintf("after a kill before step %d, and cut %d", step, i)
				wantRead(t, when, elsewhere(t, image, path, ruin), "old", "new")
			}
		}
	}
}

// ruinedDraft returns the path of a file whose change to "new" was killed, and the stick then pulled.
func ruinedDraft(t *testing.T, ruin string) string {
	for step := 1; ; step++ {
		path := oldDraft(t)
		stick := plugIn(t, filepath.Dir(path))
		if !killedAt(t, stick, step, path) {
			t.Fatal("no kill ruins the file")
		}
		durable.Local = vfs.Default
		if image := stick.Pull()[0]; image[path] == disktest.Ruined {
			return elsewhere(t, image, path, ruin)
		}
	}
}

func TestARecoveryCopyNeverStandsInForAFileThatWasPutThereSince(t *testing.T) {
	path := ruinedDraft(t, "???")
	wantRead(t, "at first", path, "new")
	for _, at := range []time.Time{time.Now(), longAgo.Add(-time.Hour)} {
		writeAt(t, path, "own", at)
		wantRead(t, "after a change by hand", path, "own")
	}
	check(t, os.Remove(path))
	if _, err := durable.ReadFile(path); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a deleted file is read with %v", err)
	}
	if err := durable.CreateFile(path, []byte("other"), 0o600); err == nil || !strings.Contains(err.Error(), "recovery copy") {
		t.Errorf("making it afresh returned %v", err)
	}
}

func TestAFileThatARepairEmptiedIsNotMadeAfresh(t *testing.T) {
	path := ruinedDraft(t, "")
	if err := durable.CreateFile(path, []byte("other"), 0o600); !errors.Is(err, fs.ErrExist) {
		t.Errorf("making it afresh returned %v", err)
	}
	wantRead(t, "afterwards", path, "new")
}

func TestAnOlderRecoveryCopyNeverStandsInForALaterWrite(t *testing.T) {
	path := ruinedDraft(t, "")
	stick := plugIn(t, filepath.Dir(path))
	allowed := []string{"new", "newer"}
	stick.Step = func() {
		image := stick.Pull()[0]
		if image[path] == "newer" {
			allowed = []string{"newer"}
		}
		if len(image) > 1 {
			image[path] = ""
			wantRead(t, "emptied during the next write", elsewhere(t, image, path, ""), allowed...)
		}
	}
	check(t, durable.WriteFile(path, []byte("newer"), 0o600))
	if durable.HasRecoveryCopy(path) {
		t.Error("a recovery copy is left")
	}
}

// In a directory like /tmp, others can put a file beside one that they cannot change.
func TestAnotherUsersRecoveryCopyNeverStandsInForAFile(t *testing.T) {
	path := oldDraft(t)
	planted := path + ".recovery-copy-1-999-0-0-1"
	writeAt(t, planted, "forged", longAgo)
	wantRead(t, "with a copy of its owner's", path, "forged")
	if err := os.Chown(planted, os.Getuid()+1, -1); err != nil {
		t.Skip("only root can give a file away:", err)
	}
	wantRead(t, "with a stranger's copy", path, "old")
}
