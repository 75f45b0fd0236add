package backup

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/lab/knownbug"
)

func TestAFollowerClaimsNothingOnceAVolumeHasRotted(t *testing.T) {
	if knownbug.StillFails(t, "rot-is-called-copied-until-it-is-read", `it would still say copied`) {
		return
	}
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	c := &copying{History: History{Dir: Dir{FS: vfs.Default, Path: t.TempDir()}, Base: new(Summary)}, asOf: readingInterval}
	defer c.close()
	path, content := c.path("volume"), make([]byte, 4*readPerPoll)
	check(os.WriteFile(path, content, 0o600))
	sum, err := c.checksum(path)
	check(err)
	kept, err := c.keep(path, sum)
	check(err)
	c.volumes.files = []*keptFile{&kept}

	before, err := os.Stat(path)
	check(err)
	content[len(content)-1] ^= 1
	check(os.WriteFile(path, content, 0o600))
	check(os.Chtimes(path, before.ModTime(), before.ModTime()))
	if c.check() == nil {
		t.Error("a volume has rotted, and it would still say copied")
	}
}
