package drive

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/cargo"
)

var volume = flag.String("volume", "", "a mounted `directory` to make the drives in, such as a real FAT32 or exFAT stick")

func driveDir(t *testing.T) string {
	if *volume == "" {
		return t.TempDir()
	}
	dir, err := os.MkdirTemp(*volume, "drive")
	check(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

// throughFAT32 copies a drive into a FAT32 image and out again, which takes
// neither a mount nor root.
func (p *port) throughFAT32(drive *Drive) *Drive {
	image, out := filepath.Join(p.t.TempDir(), "image"), p.newDrive()
	top := func(d *Drive) string { return filepath.Dir(d.root) }
	for _, command := range [][]string{
		{"mformat", "-i", image, "-C", "-F", "-T", "70000", "::"},
		{"mcopy", "-i", image, "-s", top(drive), "::"},
		{"mcopy", "-i", image, "-s", "::islandline", top(out)},
	} {
		if output, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			p.t.Fatalf("%s (make test installs it): %v\n%s", strings.Join(command, " "), err, output)
		}
	}
	return out
}

func TestCargoIsFoundAgainAfterATripThroughFAT32(t *testing.T) {
	home, away, drive := voyage(t)
	home.export(away.ID, 10)
	home.load(drive, cargo.Wanted{})
	drive = home.throughFAT32(drive)
	if again := home.load(drive, cargo.Wanted{}); len(again.Written) > 0 {
		t.Errorf("loading again: %+v", again)
	}
	if delivery := away.unload(drive); delivery.Credited != 10 || delivery.Notices == 0 || delivery.Skipped() > 0 {
		t.Errorf("unloading: %+v", delivery)
	}
}
