package store

import (
	"errors"
	"io/fs"
	"math"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sys/pagecache"
)

// chill has the page cache forget a store's files, and reports whether a read could tell.
func chill(s *Store) (cold bool) {
	must(s.Flush())
	must(filepath.WalkDir(s.config.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return nil // A compaction may have deleted it.
		}
		file, err := vfs.Default.Open(path)
		if err != nil {
			return nil
		}
		defer file.Close()
		forget := func() { Evict(file, 0, math.MaxInt32) }
		forget()
		if filepath.Ext(path) == ".vol" {
			must(pagecache.Aside(func(wait func()) error { cold = true; wait(); return nil }).Fetch(file, 0))
			forget()
		}
		return nil
	}))
	return cold
}

func TestAViewWaitsAsideForColdHistory(t *testing.T) {
	st, config := newStory(t, 1, 20, 600), configOn(vfs.Default)
	config.Dir = t.TempDir()
	s := check(Open(config))
	defer s.Close()
	st.mustPlay(t, s, 600)
	if !chill(s) {
		t.Skip("the temporary directory cannot say what is in memory")
	}
	asked := 0
	err := s.View(func(v *View) error {
		v.WaitBy(func(func()) error { asked++; return errors.New("no turn") })
		for account := range charter.AccountID(st.accounts) {
			v.After(account, 0, math.MaxInt)
		}
		return nil
	})
	if asked == 0 {
		t.Skip("the disk was quicker than the question")
	}
	if asked != 1 || !errors.Is(err, ErrAbandoned) || s.Err() != nil || s.Damage() != nil {
		t.Fatalf("after %d refused waits the view says %v, and the store %v and %v", asked, err, s.Err(), s.Damage())
	}
	chill(s)
	view(t, s, func(v *View) {
		v.WaitBy(func(wait func()) error { wait(); return nil })
		st.checkBooks(t, v)
	})
}
