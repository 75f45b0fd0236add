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
	"slices"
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

// unpack returns a copy of what an older version wrote, and a node to open it with.
func unpack(t *testing.T, format string) (dir string, config node.Config) {
	t.Helper()
	archive, err := zip.OpenReader("testdata/" + format + ".zip")
	if err != nil {
		t.Fatal(err)
	}
	dir = t.TempDir()
	if err := errors.Join(os.CopyFS(dir, archive), archive.Close()); err != nil {
		t.Fatal(err)
	}
	network := nodetest.Network(t, 1)
	return dir, node.Config{Charter: network.Charter, Region: 1, ID: 1, Keys: network.Regions[1].Nodes[1], HomeDir: t.TempDir(), Small: true}
}

// Each archive holds a backup, and the data of a node that was killed and of one that was stopped.
func TestDataInAnOlderFormatIsRefusedAndLeftUntouched(t *testing.T) {
	for _, format := range []string{"format1", "format2"} {
		t.Run(format, func(t *testing.T) { checkRefusedAndUntouched(t, format) })
	}
}

func checkRefusedAndUntouched(t *testing.T, format string) {
	dir, config := unpack(t, format)
	before := filesIn(t, dir)
	for _, name := range []string{"killed", "stopped"} {
		config.DataDir = filepath.Join(dir, name)
		_, opening := node.Open(config)
		_, salvaging := node.Salvage(config, t.TempDir(), node.WholeLog, io.Discard)
		for _, err := range []error{opening, salvaging} {
			if err == nil || !strings.Contains(err.Error(), "in format") {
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

// A node that was restored and never started has no log to give the format away.
func TestAnOlderStoreWithoutALogIsRefusedAndLeftUntouched(t *testing.T) {
	dir, config := unpack(t, "format2")
	config.DataDir = filepath.Join(dir, "restored")
	before := filesIn(t, config.DataDir)
	for range 2 {
		if _, err := node.Open(config); !errors.Is(err, store.ErrOlderFormat) {
			t.Fatalf("got %v", err)
		}
	}
	if after := filesIn(t, config.DataDir); len(before) == 0 || !maps.Equal(before, after) {
		t.Errorf("the old files were changed, from %v to %v", slices.Sorted(maps.Keys(before)), slices.Sorted(maps.Keys(after)))
	}
}
