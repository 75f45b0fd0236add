package backup_test

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/store"
)

// without returns the source of a region that has lost a volume.
func (r *region) without(number int) backup.Source {
	return func(held store.Held) (io.ReadCloser, error) {
		snapshot := must(r.Snapshot())
		defer snapshot.Close()
		var stream bytes.Buffer
		err := snapshot.WriteIncrement(&stream, held, store.Held{r.Volumes()[number-1].Root: true})
		return io.NopCloser(&stream), err
	}
}

// wantToLack holds what a backup says of itself against what a restore would find.
func wantToLack(t *testing.T, d backup.Dir, volumes ...uint64) {
	t.Helper()
	said := must(d.Newest())
	found := must(store.VerifySnapshot(bytes.NewReader(must(restore(d)))))
	if !slices.Equal(said.Lacks, volumes) || !slices.Equal(found.Lacks, volumes) || said.Bytes != found.Bytes {
		t.Errorf("it says that it lacks %v, in %d bytes. It lacks %v, in %d, and should lack %v", said.Lacks, said.Bytes, found.Lacks, found.Bytes, volumes)
	}
}

func TestABackupSaysWhichVolumeItLacksUntilALaterOneBringsIt(t *testing.T) {
	r, d := newRegion(t).passDays(3), newDir(vfs.NewMem())
	for range 3 {
		if added := must(d.Add(r.passDays(1).without(2), always)); !slices.Equal(added.Lacks, []uint64{2}) {
			t.Errorf("as it was made, it lacked %v", added.Lacks)
		}
		wantToLack(t, d, 2)
	}
	must(d.Add(r.source, always))
	wantToLack(t, d)
	must(d.Add(r.without(2), always))
	if !bytes.Equal(must(restore(d)), r.whole()) {
		t.Error("it no longer holds a volume that the region lost later")
	}
	for path := range contents(d.FS, "/nightly/volumes") {
		if strings.Contains(path, "00000002-") {
			must(0, d.FS.Remove(path))
		}
	}
	if _, err := restore(d); err == nil {
		t.Error("a volume that it held is gone, and that is not taken for damage")
	}
}

func TestABackupWithAllThatIsLeftOfAVolumeIsNotAddedTo(t *testing.T) {
	r, d := newRegion(t).passDays(2), newDir(vfs.NewMem())
	must(d.Add(r.source, always))
	before := contents(d.FS, "/nightly/volumes")
	yesterday := r.whole()
	if _, err := d.Add(r.passDays(1).without(3), always); err == nil || !strings.Contains(err.Error(), "all that is left") {
		t.Errorf("adding to it gave %v", err)
	}
	if !bytes.Equal(must(restore(d)), yesterday) || !maps.Equal(contents(d.FS, "/nightly/volumes"), before) {
		t.Error("it has changed")
	}
}

// The drive fails at each step in turn, and the power just after, of a backup that lacks a volume and of the next, which brings it.
func TestABackupThatLacksAVolumeMayBeInterruptedAtAnyStep(t *testing.T) {
	r, start := newRegion(t).passDays(2), vfs.NewCrashableMem()
	d := newDir(start)
	for _, source := range []backup.Source{r.without(1), r.source} {
		for step, reached := 0, true; reached; step++ {
			drive, steps := start.CrashClone(vfs.CrashCloneCfg{}), 0
			failing := errorfs.Wrap(drive, errorfs.InjectorFunc(func(errorfs.Op) error {
				if steps++; steps > step {
					return errorfs.ErrInjected
				}
				return nil
			}))
			_, failure := on(failing, d).Add(source, always)
			reached = steps > step
			wreck := on(drive.CrashClone(vfs.CrashCloneCfg{}), d)
			if newest, err := wreck.Newest(); err == nil {
				wantToLack(t, wreck, newest.Lacks...)
			} else if failure == nil {
				t.Fatalf("step %d: a backup that was said to be made did not outlast the power: %v", step, err)
			}
		}
		must(d.Add(source, always))
	}
}

func TestADirectoryThatWasCopiedWithoutItsEmptyFoldersIsAddedTo(t *testing.T) {
	r, d := newRegion(t), newDir(vfs.NewMem())
	must(0, r.Apply(store.Position{Index: 1}, func(l *ledger.Ledger) { l.AddEntropy(ledgertest.Entropy(1)) }))
	must(d.Add(r.source, always))
	must(0, errors.Join(d.FS.Remove("/nightly/volumes"), d.FS.Remove("/nightly/ids")))
	if _, err := d.Add(r.source, always); err != nil || !bytes.Equal(must(restore(d)), r.whole()) {
		t.Errorf("the next backup gave %v", err)
	}
}
