package node_test

import (
	"archive/zip"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/store"
)

// filesIn returns the contents of every file under dir, by path.
func filesIn(t *testing.T, dir string) map[string]string {
	t.Helper()
	files := map[string]string{}
	err := fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(filepath.Join(dir, path))
		files[path] = string(content)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

// The archive holds a backup and two data directories, written before logs and
// stores named their owner.
func TestDataInTheFirstFormatIsRefusedAndLeftUntouched(t *testing.T) {
	archive, err := zip.OpenReader("testdata/format1.zip")
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if err := errors.Join(os.CopyFS(dir, archive), archive.Close()); err != nil {
		t.Fatal(err)
	}
	before := filesIn(t, dir)
	network := nodetest.Network(t, 1)
	config := node.Config{Charter: network.Charter, Region: 1, ID: 1, Keys: network.Regions[1].Nodes[1], HomeDir: t.TempDir(), Small: true}

	for _, name := range []string{"killed", "stopped"} {
		config.DataDir = filepath.Join(dir, name)
		_, opening := node.Open(config)
		_, salvaging := node.Salvage(config, t.TempDir(), true, io.Discard)
		for _, err := range []error{opening, salvaging} {
			if err == nil || !strings.Contains(err.Error(), "format") {
				t.Errorf("the disk of a %s node got %v", name, err)
			}
		}
	}
	config.DataDir = t.TempDir()
	backup := []byte(before["backup"])
	_, verifying := store.VerifySnapshot(bytes.NewReader(backup))
	for _, err := range []error{verifying, node.RestoreNode(config, bytes.NewReader(backup))} {
		if !errors.Is(err, store.ErrOlderFormat) {
			t.Errorf("the backup got %v", err)
		}
	}
	if !maps.Equal(before, filesIn(t, dir)) {
		t.Error("the old files were changed")
	}
}
