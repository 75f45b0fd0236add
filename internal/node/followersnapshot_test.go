package node_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// linkTree does what "cp -al" does.
func linkTree(from, to string) error {
	return filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		linked := filepath.Join(to, strings.TrimPrefix(path, from))
		if entry.IsDir() {
			return os.MkdirAll(linked, 0o700)
		}
		return os.Link(path, linked)
	})
}

func TestASnapshotOfHardLinksStaysWholeAsTheFollowerGoesOn(t *testing.T) {
	t.Parallel()
	f := newFollowed(t)
	f.open()
	f.catchUp()
	f.pay()
	f.catchUp()
	snapshot := *f
	snapshot.dir.Path = t.TempDir()
	f.ok(linkTree(f.dir.Path, snapshot.dir.Path))
	for range 2 { // The second start's entries are in a segment that the snapshot lacks.
		f.pay()
		f.catchUp()
		f.ok(f.follower.Close())
		if end, err := snapshot.restorable(); err != nil || end < snapshot.claimed {
			t.Errorf("the snapshot ends at entry %d of %d: %v", end, snapshot.claimed, err)
		}
		f.open()
	}
	f.ok(f.follower.Close())
}
