package archive_test

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/store"
)

// A confirmation goes back to the same few pages for each outcome, and peers have five seconds to sign it.
func TestAViewThatGoesBackAndForthFetchesEachArchivedPageOnce(t *testing.T) {
	n := newNode(t)
	n.tend()
	n.expectThreeCopies()
	var fetches atomic.Int64
	n.inject(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen {
			fetches.Add(1)
		}
		return nil
	})
	fetchesFor := func(passes int) int64 {
		must(0, n.books.View(func(view *store.View) error {
			for range passes {
				if lines := view.After(charter.Treasury, 0, 100); len(lines) != 4 || lines[3].Balance != 4 {
					t.Errorf("the history is %+v", lines)
				}
			}
			return nil
		}))
		return fetches.Swap(0)
	}
	if once, often := fetchesFor(1), fetchesFor(20); once == 0 || often != once {
		t.Errorf("one pass took %d fetches, and twenty took %d", once, often)
	}
}
