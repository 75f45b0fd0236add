package backup_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/backup"
)

func TestAnOfficeWithNoKeyMakesBackupsThatEachRecipientOpens(t *testing.T) {
	r, first := newRegion(t), newDir(vfs.NewMem())
	second := newDir(first.FS)
	office := backup.Dir{FS: first.FS, Path: first.Path, Recipients: append(first.Key.Recipients(), second.Key.Recipients()...)}
	for range 3 {
		must(office.Add(r.passDays(1).pay(5, 1).source, always))
	}
	for _, holder := range []backup.Dir{first, second} {
		if !bytes.Equal(must(restore(holder)), r.whole()) {
			t.Error("a recipient restores something else")
		}
	}
	if _, err := restore(office); !errors.Is(err, backup.ErrOtherKey) {
		t.Errorf("the office reading its own backup got %v", err)
	}

	const summary = "/nightly/summary-00000003.json"
	write(office.FS, summary, strings.Replace(contents(office.FS, summary)[summary], `"Index":`, `"Index":1`, 1))
	if _, err := office.Add(r.source, always); !errors.Is(err, backup.ErrNeedsKey) {
		t.Errorf("with its summary damaged, adding gave %v", err)
	}
	office.Key = second.Key
	must(office.Add(r.source, always))
}

func TestALongFileIsKeptInPiecesAndPrunedWhole(t *testing.T) {
	r, d := newRegion(t), newDir(vfs.NewMem())
	d.PieceBytes = 1000
	for range 4 {
		must(d.Add(r.passDays(1).source, always))
	}
	if !bytes.Equal(must(restore(d)), r.whole()) {
		t.Error("the pieces restore something else")
	}
	files := contents(d.FS, d.Path)
	for path, content := range files {
		if first, _, later := strings.Cut(path, ".age."); len(content) > 1000 || later && files[first+".age"] == "" {
			t.Errorf("%s, of %d bytes, is too long or left over", path, len(content))
		}
	}
	must(0, d.FS.Remove("/nightly/state-00000004.age.2"))
	if _, err := restore(d); err == nil {
		t.Error("a missing piece went unnoticed")
	}
}

func TestEveryFlippedBitOfANoteIsFound(t *testing.T) {
	r, d := newRegion(t), newDir(vfs.NewMem())
	for range 2 {
		must(d.Add(r.passDays(1).source, always))
	}
	for _, path := range []string{"/nightly/key-id.json", "/nightly/summary-00000001.json", "/nightly/summary-00000002.json"} {
		sound := contents(d.FS, path)[path]
		for bit := range 8 * len(sound) {
			damaged := []byte(sound)
			damaged[bit/8] ^= 1 << (bit % 8)
			if write(d.FS, path, string(damaged)); d.CheckNotes() == nil {
				t.Fatalf("%s passes as %s", path, damaged)
			}
		}
		write(d.FS, path, sound)
		must(0, d.CheckNotes())
		must(0, d.FS.Remove(path))
		must(0, d.CheckNotes())
	}
}
