package drive

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/internal/lab/disktest"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

func (d *Drive) mountPoint() string { return filepath.Dir(filepath.Dir(d.root)) }

// pulled returns a drive that holds what a cut has left of another.
func (p *port) pulled(from *Drive, image disktest.Image) *Drive {
	drive := p.newDrive()
	for path, content := range image {
		path = filepath.Join(drive.root, strings.TrimPrefix(path, from.root))
		check(p.t, os.MkdirAll(filepath.Dir(path), 0o755))
		check(p.t, os.WriteFile(path, []byte(content), 0o644))
	}
	return drive
}

// A watched file shows its syncs to a stick.
type watched struct {
	writableFile
	stick *disktest.Stick
	path  string
}

func (f watched) Sync() error { return durable.SyncFile(f.stick, f.path) }

func TestAStickThatIsPulledDuringALoadKeepsItsNotices(t *testing.T) {
	home, away, drive := voyage(t)
	home.load(drive, cargo.Wanted{})
	home.export(away.ID, 10)
	stick := disktest.NewStick(vfs.Default, drive.mountPoint())
	drive.disk = stick
	drive.create = func(path string) (writableFile, error) {
		file, err := drive.createFile(path)
		return watched{file, stick, path}, err
	}
	pull := func() {
		for _, image := range stick.Pull() {
			if notices, skipped := home.pulled(drive, image).Notices(); len(notices) == 0 || skipped.Damaged > 0 {
				t.Fatalf("a cut leaves %d notices, and %d pieces of damage", len(notices), skipped.Damaged)
			}
		}
	}
	stick.Step = pull
	home.load(drive, cargo.Wanted{})
	pull()
}

func TestCargoThatALoadFindsIsOnTheDriveWhenItIsCalledIntact(t *testing.T) {
	home, away, drive := voyage(t)
	home.export(away.ID, 10)
	stick := disktest.NewStick(vfs.Default, drive.mountPoint())
	home.load(drive, cargo.Wanted{}) // The stick sees none of its syncs, as if it had been killed before them.
	drive.disk = stick
	if again := home.load(drive, cargo.Wanted{}); cargo.Records(again.Found) != 10 {
		t.Fatalf("loading again: %+v", again)
	}
	if delivery := away.unload(home.pulled(drive, stick.Pull()[0])); delivery.Credited != 10 {
		t.Errorf("the boat brought %d of 10", delivery.Credited)
	}
}

// An unsynced file never reaches the drive. As on Linux, it reads back whole from
// the page cache until the drive is ejected, and no later sync writes it.
type unsynced struct{ writableFile }

func (unsynced) Sync() error { return syscall.EIO }

func TestALoadAfterAFailedSyncPutsTheCargoOnTheDrive(t *testing.T) {
	home, away, drive := voyage(t)
	home.export(away.ID, 10)
	var cachedOnly string
	drive.create = func(path string) (writableFile, error) {
		file, err := drive.createFile(path)
		if err != nil || cachedOnly != "" || !strings.Contains(filepath.Base(path), "exports") {
			return file, err
		}
		cachedOnly = path
		return unsynced{file}, nil
	}
	if _, err := drive.Load(nodetest.Patience(t), home.ID, home, cargo.Wanted{}, nil); !errors.Is(err, ErrUnwritable) {
		t.Fatalf("the first load: %v", err)
	}
	home.load(drive, cargo.Wanted{})
	if found, err := os.Stat(cachedOnly); err == nil { // The drive is ejected, and the cache goes.
		check(t, os.WriteFile(cachedOnly, make([]byte, found.Size()), 0o644))
	}
	if delivery := away.unload(drive); delivery.Credited != 10 {
		t.Errorf("the boat brought %d of 10", delivery.Credited)
	}
}
