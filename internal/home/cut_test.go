package home_test

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/lab/disktest"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// cutAtEveryStep does some work on a stick, and then again on all that a cut or a kill could have
// left of it. Whenever the work ends well, every file must be on the stick, and nothing else.
func cutAtEveryStep(t *testing.T, files int, work func(dir string) error) {
	defer func() { durable.Local = vfs.Default }()
	var wrecks []disktest.Image
	var first string
	try := func(left disktest.Image) {
		root := t.TempDir()
		stick := disktest.NewStick(vfs.Default, root)
		durable.Local = stick
		for path, content := range left { // None of it is synced, as after a kill.
			path = filepath.Join(root, strings.TrimPrefix(path, first))
			if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600)); err != nil {
				t.Fatal(err)
			}
		}
		if left == nil {
			first = root
			stick.Step = func() { wrecks = append(wrecks, stick.Pull()...) }
		}
		err := work(filepath.Join(root, "new", "home"))
		if errors.Is(err, fs.ErrExist) && written(left) == files {
			return // It had finished.
		} else if err != nil {
			t.Fatalf("after a cut that left %d files: %v", written(left), err)
		}
		if kept := stick.Pull()[0]; written(kept) != files || len(kept) != files {
			t.Fatalf("after a cut that left %d files, the stick has %d whole of %d, and should have %d", written(left), written(kept), len(kept), files)
		}
	}
	try(nil)
	for i, wreck := range wrecks {
		if !slices.ContainsFunc(wrecks[:i], func(tried disktest.Image) bool { return maps.Equal(tried, wreck) }) {
			try(wreck)
		}
	}
}

func written(image disktest.Image) (files int) {
	for path, content := range image {
		if content != "" && content != disktest.Ruined && !strings.HasPrefix(filepath.Base(path), ".") {
			files++
		}
	}
	return files
}

func TestTheMakingOfAKeyMayBeCutAtAnyStep(t *testing.T) {
	cutAtEveryStep(t, 2, func(dir string) error {
		path := filepath.Join(dir, "me.key")
		if err := (home.KeyFile{Secret: charter.NewSecret()}).Create(path); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		key, err := home.ReadKeyFile(path)
		if err != nil {
			return err
		}
		public, err := home.ReadPublicKey(home.PublicKeyFile(path))
		if err == nil && public != key.Secret.Key() {
			t.Error("the public half is another key's")
		}
		return err
	})
}

func TestTheMakingOfAHomeMayBeCutAtAnyStep(t *testing.T) {
	cutAtEveryStep(t, 4, func(dir string) error {
		_, err := home.Create(dir, home.Config{Region: "skerry", Node: 1})
		return err
	})
}

func TestTheMakingOfAnAuthorityMayBeCutAtAnyStep(t *testing.T) {
	cutAtEveryStep(t, 2, func(dir string) error {
		_, err := home.CreateAuthority(home.Safe{Dir: dir}, "Kestrel Sound", "kestrel.internal")
		return err
	})
}

func TestAKilledRotationLeavesNoCopyOfARetiredSecret(t *testing.T) {
	h, err := home.Create(t.TempDir(), home.Config{Region: "skerry", Node: 1})
	if err != nil {
		t.Fatal(err)
	}
	retired, _ := json.Marshal(h.Keys.Checkpoint[0])
	stick := disktest.NewStick(vfs.Default, h.Dir)
	durable.Local = stick
	defer func() { durable.Local = vfs.Default }()
	left := disktest.Image{}
	stick.Step = func() {
		for path, content := range stick.Pull()[0] {
			if strings.HasPrefix(filepath.Base(path), ".keys.json") {
				left[path] = content
			}
		}
	}
	if err := h.Rotate(false); err != nil || len(left) == 0 {
		t.Fatalf("a kill could have left %d partial files: %v", len(left), err)
	}
	stick.Step = nil
	for path, content := range left {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	named := charter.Node{ID: 1, CheckpointKey: h.Keys.Checkpoint[0].Key()}
	if err := h.DeleteRetiredSecrets(&charter.Charter{Regions: []charter.Region{{Name: "skerry", Nodes: []charter.Node{named}}}}); err != nil {
		t.Fatal(err)
	}
	for path, content := range disktest.NewStick(vfs.Default, h.Dir).Pull()[0] {
		if strings.Contains(content, string(retired)) {
			t.Errorf("%s still holds it", path)
		}
	}
}

func TestARecoveryCopyOfTheKeysFileGoesWhenTheKeysAreNextEdited(t *testing.T) {
	h, err := home.Create(t.TempDir(), home.Config{Region: "skerry", Node: 1})
	if err != nil {
		t.Fatal(err)
	}
	recovery := filepath.Join(h.Dir, "keys.json.recovery-copy-1")
	if err := os.WriteFile(recovery, []byte("a retired secret"), 0o600); err != nil {
		t.Fatal(err)
	}
	named := charter.Node{ID: 1, CheckpointKey: h.Keys.Checkpoint[0].Key()}
	if err := h.DeleteRetiredSecrets(&charter.Charter{Regions: []charter.Region{{Name: "skerry", Nodes: []charter.Node{named}}}}); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(recovery); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the recovery copy is still there: %v", err)
	}
}

// It gets as far as making an empty log, and then cannot write its pin.
func TestAFoundingThatWasCutShortCanBeRepeated(t *testing.T) {
	defer func() { durable.Local = vfs.Default }()
	f := newFounding(t)
	obstacle := filepath.Join(f.home.Dir, "lineage.new", "obstacle")
	if err := errors.Join(f.home.Join(f.papers(), f.certificate), os.MkdirAll(obstacle, 0o700)); err != nil {
		t.Fatal(err)
	}
	stick := disktest.NewStick(vfs.Default, f.home.Dir)
	durable.Local = stick
	stick.Step = func() {
		if _, err := os.Lstat(filepath.Join(f.home.Dir, "founded")); err == nil {
			t.Fatal("a kill now would leave a founder with no log")
		}
	}
	if err := f.home.Found(); err == nil {
		t.Fatal("it was not cut short")
	}
	stick.Step = nil
	if err := errors.Join(os.RemoveAll(filepath.Dir(obstacle)), f.home.Found()); err != nil {
		t.Errorf("founding again: %v", err)
	}
}
