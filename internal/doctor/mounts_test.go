package doctor

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestADataDiskThatIsNotMountedIsFound(t *testing.T) {
	top, _ := filepath.EvalSymlinks(t.TempDir())
	point, table := filepath.Join(top, "big disk"), filepath.Join(top, "fstab")
	os.Mkdir(point, 0o700)
	os.Symlink(point, filepath.Join(top, "link"))
	os.WriteFile(table, []byte("# "+top+"\nUUID=1 / ext4\nUUID=2 "+strings.ReplaceAll(point, " ", `\040`)+"/ ext4 nofail\n"), 0o600)
	for dir, disk := range map[string]string{point: point, point + "/data": point, top + "/link/data": point, "/mnt/islandline-data/ledger": "/mnt/islandline-data"} {
		if unmounted(dir, mountPoints(table), []string{"/", top}) == nil {
			t.Errorf("%s passes without its disk", dir)
		}
		if err := unmounted(dir, mountPoints(table), []string{"/", disk}); err != nil {
			t.Errorf("with its disk: %v", err)
		}
	}
}

func TestNothingIsSaidToBeWellOfADiskThatIsNotThere(t *testing.T) {
	link := filepath.Join(t.TempDir(), "data")
	os.Symlink(link+"-elsewhere", link)
	if found := Disk(Storage{Dir: link, FreeBytes: 1e12, Encrypted: true}); len(found) != 1 || found[0].Verdict != Fault {
		t.Errorf("%+v", found)
	}
}
