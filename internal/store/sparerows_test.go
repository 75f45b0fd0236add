package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestViewsShareACursorOnlyUntilTheRowsChange(t *testing.T) {
	st := newStory(t, 2, 5, 200)
	s := st.told(t, vfs.NewMem(), 100)
	// look demands rows as of an index, both before and after something happens, and returns them.
	look := func(index uint64, meanwhile func()) (rows *frozenRows) {
		t.Helper()
		must(s.ViewAccount(1, func(v *View) error {
			rows = v.books.frozen
			before := check(parseHead(rows.get(headKey, nil))).position.Index
			meanwhile()
			if after := check(parseHead(rows.get(headKey, nil))).position.Index; before != index || after != index {
				t.Errorf("a view at %d had the rows of %d, and then of %d", index, before, after)
			}
			return nil
		}))
		return rows
	}
	nothing := func() {}
	if first := look(100, nothing); look(100, nothing) != first {
		t.Error("the second view made a cursor of its own")
	}
	st.mustPlay(t, s, 110)
	look(110, func() { st.mustPlay(t, s, 120) })
	look(120, nothing)
	check(s.Install(bytes.NewReader(snapshotOf(st.told(t, vfs.NewMem(), 200)))))
	look(200, nothing)
	if err := s.Close(); err != nil {
		t.Errorf("with a spare cursor, closing gave %v", err)
	}
}
