package durable_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/lab/disktest"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func plugIn(t *testing.T, root string) *disktest.Stick {
	stick := disktest.NewStick(vfs.Default, root)
	durable.Local = stick
	t.Cleanup(func() { durable.Local = vfs.Default })
	return stick
}

// expect fails unless each image that a cut may leave has one of the contents under a path.
func expect(t *testing.T, stick *disktest.Stick, when, path string, contents ...string) {
	t.Helper()
	for i, image := range stick.Pull() {
		if !slices.Contains(contents, image[path]) {
			t.Errorf("%s, cut %d leaves %q and not one of %q", when, i, image[path], contents)
		}
	}
}

func cutAtEveryStep(t *testing.T, stick *disktest.Stick, path string, contents ...string) {
	var steps int
	stick.Step = func() {
		steps++
		expect(t, stick, fmt.Sprint("before step ", steps), path, contents...)
	}
}

func TestAReplacedFileIsOldOrNewAtEveryStepAndThenNew(t *testing.T) {
	root := t.TempDir()
	path := filepath.Join(root, "draft")
	check(t, os.WriteFile(path, []byte("old"), 0o600))
	stick := plugIn(t, root)
	cutAtEveryStep(t, stick, path, "old", "new")
	check(t, durable.WriteFile(path, []byte("new"), 0o600))
	expect(t, stick, "afterwards", path, "new")
}

func TestANewFileIsEmptyOrWholeAtEveryStepAndThenWhole(t *testing.T) {
	root := t.TempDir()
	path := filepath.Join(root, "islandline", "keys", "me.key")
	stick := plugIn(t, root)
	cutAtEveryStep(t, stick, path, "", "secret")
	check(t, os.MkdirAll(filepath.Dir(path), 0o700)) // As by hand, and so never synced.
	check(t, durable.CreateFile(path, []byte("secret"), 0o600))
	expect(t, stick, "afterwards", path, "secret")
}

func TestAFileThatIsFoundIsKeptAndMadeDurable(t *testing.T) {
	root := t.TempDir()
	path := filepath.Join(root, "keys.json")
	stick := plugIn(t, root)
	check(t, os.WriteFile(path, []byte("first"), 0o600))
	if err := durable.CreateFile(path, []byte("second"), 0o600); !errors.Is(err, fs.ErrExist) {
		t.Fatal(err)
	}
	expect(t, stick, "afterwards", path, "first")
}

func TestARemovedFileDoesNotComeBack(t *testing.T) {
	root := t.TempDir()
	path := filepath.Join(root, "order")
	check(t, os.WriteFile(path, []byte("pay"), 0o600))
	stick := plugIn(t, root)
	check(t, durable.Remove(stick, path))
	expect(t, stick, "afterwards", path, "")
}

func TestWhatACutLeftGivesWayToTheNextWrite(t *testing.T) {
	root := t.TempDir()
	path := filepath.Join(root, "me.key")
	stick := plugIn(t, root)
	var wrecks []disktest.Image
	stick.Step = func() { wrecks = append(wrecks, stick.Pull()...) }
	check(t, durable.CreateFile(path, []byte("first"), 0o600))
	durable.Local = vfs.Default
	for _, wreck := range wrecks {
		if wreck[path] != "" {
			continue
		}
		check(t, os.Remove(path))
		for left, content := range wreck {
			check(t, os.WriteFile(left, []byte(content), 0o600))
		}
		check(t, durable.CreateFile(path, []byte("second"), 0o600))
		if entries, _ := os.ReadDir(root); len(entries) != 1 {
			t.Fatalf("after %q, the directory holds %v", wreck, entries)
		}
	}
}

func TestAWriteLeavesAnotherThatIsUnderWayAlone(t *testing.T) {
	path := filepath.Join(t.TempDir(), "charter")
	check(t, durable.StreamFile(path, 0o600, func(w io.Writer) error {
		_, err := io.WriteString(w, "slow")
		return errors.Join(err, durable.WriteFile(path, []byte("quick"), 0o600))
	}))
	if content, _ := os.ReadFile(path); string(content) != "slow" {
		t.Errorf("it holds %q", content)
	}
}

func TestOfManyWhoCreateAFileAtMostOneSucceeds(t *testing.T) {
	path := filepath.Join(t.TempDir(), "me.key")
	var writers, ready sync.WaitGroup
	results := make([]error, 8)
	ready.Add(len(results))
	for i := range results {
		writers.Go(func() {
			arrive := sync.OnceFunc(ready.Done)
			defer arrive()
			results[i] = durable.StreamNewFile(path, 0o600, func(w io.Writer) error {
				arrive()
				ready.Wait()
				_, err := fmt.Fprint(w, i)
				return err
			})
		})
	}
	writers.Wait()
	content, err := os.ReadFile(path)
	check(t, err)
	for i, err := range results {
		if kept := string(content) == fmt.Sprint(i); kept != (err == nil) {
			t.Errorf("the file is writer %s's, and writer %d was told %v", content, i, err)
		}
	}
}

// killedAt replaces a file, and dies before one step. As in a kill, its files are closed.
func killedAt(t *testing.T, stick *disktest.Stick, step int, path string) (killed bool) {
	stick.Step = func() {
		step--
		if step == 0 {
			killed = true
			runtime.Goexit()
		}
	}
	var writer sync.WaitGroup
	writer.Go(func() {
		if err := durable.WriteFile(path, []byte("new"), 0o600); err != nil {
			t.Error(err)
		}
	})
	writer.Wait()
	return killed
}

// expectAVersion fails unless each image has a whole version of a file, under its name or
// in a recovery copy, and no recovery copy that could mislead.
func expectAVersion(t *testing.T, stick *disktest.Stick, when, path string) {
	t.Helper()
	for i, image := range stick.Pull() {
		kept := image[path] == "old" || image[path] == "new"
		for name, content := range image {
			if !strings.HasPrefix(name, path+".recovery-copy-") || content == "" {
				continue
			}
			kept = true
			if content != "new" {
				t.Errorf("%s, cut %d leaves a recovery copy that holds %q", when, i, content)
			}
		}
		if !kept {
			t.Errorf("%s, cut %d leaves neither version: %q", when, i, image)
		}
	}
}

func TestAKillAndThenAPullNeverLoseBothVersions(t *testing.T) {
	for step := 1; ; step++ {
		root := t.TempDir()
		path := filepath.Join(root, "draft")
		check(t, os.WriteFile(path, []byte("old"), 0o600))
		stick := plugIn(t, root)
		if !killedAt(t, stick, step, path) {
			return
		}
		when := fmt.Sprint("after a kill before step ", step)
		expectAVersion(t, stick, when, path)

		stick.Step = func() { expectAVersion(t, stick, "in the next write "+when, path) }
		check(t, durable.WriteFile(path, []byte("new"), 0o600))
		for i, image := range stick.Pull() {
			if len(image) != 1 || image[path] != "new" {
				t.Errorf("%s and another write, cut %d leaves %q", when, i, image)
			}
		}
	}
}
