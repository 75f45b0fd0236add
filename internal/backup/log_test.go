package backup

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestPruningKeepsEverySegmentThatTheOlderBaseNeeds(t *testing.T) {
	for base, want := range map[uint64][]uint64{5: {10, 20, 30}, 19: {10, 20, 30}, 20: {20, 30}, 29: {20, 30}, 99: {30}} {
		d := Dir{FS: vfs.NewMem(), Path: "copy"}
		if err := d.FS.MkdirAll(d.path(logDir), 0o700); err != nil {
			t.Fatal(err)
		}
		for _, after := range []uint64{10, 20, 30} {
			file, err := d.FS.Create(d.segmentPath(after), vfs.WriteCategoryUnspecified)
			if err != nil {
				t.Fatal(err)
			}
			file.Close()
		}
		d.pruneLog(base)
		if left, err := numbered[uint64](d, segmentForm, logDir); err != nil || !slices.Equal(left, want) {
			t.Errorf("for a base at %d it keeps %v, want %v (%v)", base, left, want, err)
		}
	}
}
