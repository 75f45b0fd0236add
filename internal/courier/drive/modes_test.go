//go:build unix

package drive

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"kestrelsound.coop/islandline/charter/chartertest"
)

func TestWhoeverMayWriteToADriveMayWriteBesideItsCargo(t *testing.T) {
	for _, mode := range []fs.FileMode{0o777, 0o775, 0o755, 0o777 | fs.ModeSticky, 0o775 | fs.ModeSetgid} {
		top := t.TempDir()
		check(t, os.Chmod(top, mode))
		drive, err := Open(top, chartertest.New("modes", 2).Charter)
		check(t, err)
		check(t, drive.writeNotices(1, []byte("notices")))
		check(t, filepath.Walk(top, func(path string, info fs.FileInfo, err error) error {
			want := mode
			if err == nil && !info.IsDir() {
				want = mode & 0o666
			}
			if err == nil && info.Mode()&^fs.ModeDir != want {
				t.Errorf("on a drive of mode %v, %s has %v", mode, path, info.Mode())
			}
			return err
		}))
	}
}
