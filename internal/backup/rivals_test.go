package backup

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/consensus"
)

func TestAHistoryKnowsWhichOthersHoldMore(t *testing.T) {
	type end struct {
		lineage      consensus.ClusterID
		index        uint64
		contradicted bool
	}
	for name, test := range map[string]struct {
		ends        []end
		named, best int
		rivals      []int
	}{
		"new keys":                       {[]end{{1, 10, false}, {1, 20, false}}, 1, 2, []int{2}},
		"the last is shorter":            {[]end{{1, 20, false}, {1, 10, false}}, 2, 1, []int{1}},
		"a restore":                      {[]end{{1, 20, false}, {2, 10, false}}, 1, 2, []int{2}},
		"the newest after a restore":     {[]end{{1, 20, false}, {2, 10, false}}, 2, 0, nil},
		"the forgotten side":             {[]end{{1, 20, true}, {1, 30, false}}, 1, 0, []int{2}},
		"the side that went on":          {[]end{{1, 20, true}, {1, 15, false}}, 2, 0, []int{1}},
		"new keys, and then a rollback":  {[]end{{1, 10, true}, {1, 20, true}, {1, 30, false}}, 1, 2, []int{2, 3}},
		"the later of two forgotten":     {[]end{{1, 20, true}, {1, 15, true}}, 2, 0, []int{1}},
		"a restore, and then a rollback": {[]end{{1, 20, false}, {2, 30, true}}, 1, 2, []int{2}},
	} {
		root := Dir{FS: vfs.NewMem(), Path: "/copy"}
		var all []History
		for i, end := range test.ends {
			h := root.history(i + 1)
			if h.Reached = (consensus.Cursor{ClusterID: end.lineage, Index: end.index}); end.contradicted {
				h.Contradicted = &h.Reached
			}
			if err := h.FS.MkdirAll(h.Path, 0o700); err != nil {
				t.Fatal(err)
			}
			if err := h.putNote(stateName(1), "a state"); err != nil {
				t.Fatal(err)
			}
			all = append(all, h)
		}
		rivals, best := all[test.named-1].Rivals(all)
		var numbers []int
		for _, rival := range rivals {
			numbers = append(numbers, rival.number)
		}
		if best == nil {
			best = new(History)
		}
		if !slices.Equal(numbers, test.rivals) || best.number != test.best {
			t.Errorf("%s: the rivals are %v and the best %d, and not %v and %d", name, numbers, best.number, test.rivals, test.best)
		}
	}
}
