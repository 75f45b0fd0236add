package store

import (
	"errors"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sys/pagecache"
)

// A coldDisk has no page in memory, whatever the temporary directory lies on.
type coldDisk struct{ vfs.FS }

type coldFile struct{ vfs.File }

var _ pagecache.Simulated = coldFile{}

func (coldFile) IsCold(int64) bool { return true }

func (d coldDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return coldFile{file}, nil
}

func TestAViewWaitsAsideForColdHistory(t *testing.T) {
	st, config := newStory(t, 1, 20, 600), configOn(coldDisk{vfs.Default})
	config.Dir = t.TempDir()
	s := check(Open(config))
	defer s.Close()
	st.mustPlay(t, s, 600)
	must(s.Flush())
	asked := 0
	err := s.View(func(v *View) error {
		v.WaitBy(func(func()) error { asked++; return errors.New("no turn") })
		for account := range charter.AccountID(st.accounts) {
			v.After(account, 0, math.MaxInt)
		}
		return nil
	})
	if asked != 1 || !errors.Is(err, ErrAbandoned) || s.Err() != nil || s.Damage() != nil {
		t.Fatalf("after %d refused waits the view says %v, and the store %v and %v", asked, err, s.Err(), s.Damage())
	}
	view(t, s, func(v *View) {
		v.WaitBy(func(wait func()) error { wait(); return nil })
		st.checkBooks(t, v)
	})
}
