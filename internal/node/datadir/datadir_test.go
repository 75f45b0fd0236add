package datadir_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/consensus/raftlog"
	"kestrelsound.coop/islandline/internal/node/datadir"
)

func TestAnEmptyLogOfThePinnedLineageIsNoMigratedLedger(t *testing.T) {
	const owner, pinned, other = "skerry/5", 7, 8
	for _, c := range []struct {
		name              string
		clusterID, commit uint64
		migrated          bool
	}{
		{"empty, under the old pin", pinned, 0, false},
		{"empty, with no lineage", 0, 0, false},
		{"empty, of another lineage", other, 0, true},
		{"in use", pinned, 9, true},
		{"in use, of another lineage", other, 9, true},
	} {
		d := datadir.Dir{Path: "/data", FS: vfs.NewMem()}
		log, err := raftlog.Open(raftlog.Options{FS: d.FS, Dir: d.Log(), Nonce: 1})
		if err != nil {
			t.Fatal(err)
		}
		write := raftlog.Write{State: raftlog.State{Term: 1, Commit: c.commit, Owner: owner, ClusterID: c.clusterID}}
		if c.commit > 0 {
			write.Reset = &raftlog.Point{Index: c.commit, Term: 1}
		}
		if err := errors.Join(log.Write(&write), log.Close()); err != nil {
			t.Fatal(err)
		}
		if got := d.HoldsLogOf(owner, pinned); got != c.migrated {
			t.Errorf("a log that is %s counts as migrated: %v", c.name, got)
		}
	}
}
