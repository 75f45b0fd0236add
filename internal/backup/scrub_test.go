package backup

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/store/volume"
)

func TestAFollowerAsksAgainForARottenVolumeWithinOneRoundOfScrubs(t *testing.T) {
	d := Dir{FS: vfs.NewMem(), Path: "/copy"}
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	sound, rotten := volume.Label{Number: 1, Root: volume.Hash{3}}, volume.Label{Number: 2, Root: volume.Hash{4}}
	check(d.makeDirs(volumesDir, idsDir))
	check(d.put(d.volumePath(sound), note("one")))
	check(d.put(d.volumePath(rotten), note("two")))
	sums, err := d.readChecksums()
	check(err)
	for _, label := range []volume.Label{sound, rotten} {
		sums.Files[volumeName(label)], err = d.checksum(d.volumePath(label))
		check(err)
	}
	check(d.put(d.volumePath(rotten), note("tw0")))

	asked := 0
	for range scrubTurns {
		held, err := d.held(nil)
		check(err)
		check(sums.scrub(d, held))
		if !held[sound.Root] {
			t.Error("it asks for a sound volume")
		}
		if !held[rotten.Root] {
			asked++
		}
	}
	if asked != 1 {
		t.Errorf("it asked for the rotten volume %d times", asked)
	}
}
