package store

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// storeOfManyFlushes returns the disk of a closed store, whose manifest has a record for each few entries.
func (st *story) storeOfManyFlushes(t *testing.T) (fs *vfs.MemFS, manifestPath string, manifest []byte) {
	fs = vfs.NewCrashableMem()
	s := open(t, fs)
	s.AllowCompactions(false) // So each earlier state still has its tables.
	for part := 1; part <= 4; part++ {
		st.mustPlay(t, s, len(st.entries)*part/4)
		check(0, s.Flush())
	}
	check(0, s.Close())
	manifestPath = check(pebble.Peek("data/store", fs)).ManifestFilename
	return fs, manifestPath, check(io.ReadAll(check(fs.Open(manifestPath))))
}

func TestAManifestThatIsDamagedBeforeItsEndIsRefusedAndNothingIsDeleted(t *testing.T) {
	t.Parallel()
	sound, path, manifest := newStory(t, 8, 30, 600).storeOfManyFlushes(t)
	files := func(fs vfs.FS) []string {
		return slices.Sorted(slices.Values(slices.Concat(check(fs.List("data/store")), check(fs.List("data/store/"+volumesDir)))))
	}
	for start := 0; ; {
		length, _ := readChunk(manifest[start:])
		if length == 0 {
			t.Fatalf("Pebble's own chunk at byte %d does not pass", start)
		} else if start+length == len(manifest) {
			break
		}
		for _, at := range []int{0, 4, 5, 6, 8, length - 1} {
			fs, rotten := sound.CrashClone(vfs.CrashCloneCfg{}), slices.Clone(manifest)
			rotten[start+at] ^= 1
			writeFile(fs, path, rotten)
			before := files(fs)
			if _, err := Open(configOn(fs)); !errors.Is(err, ErrCorrupt) || !slices.Equal(files(fs), before) {
				t.Fatalf("with a bad bit in byte %d, a start left %v of %v (%v)", start+at, files(fs), before, err)
			}
		}
		start += length
	}
}

// Nothing tells a manifest that has lost its end from one that a crash has torn.
func TestVolumesOutlastAManifestThatIsCutShortThoughNoPeerHasThem(t *testing.T) {
	t.Parallel()
	st := newStory(t, 8, 30, 600)
	sound, path, manifest := st.storeOfManyFlushes(t)
	whole, bare := st.told(t, vfs.NewMem(), len(st.entries)), st.told(t, vfs.NewMem(), len(st.entries))
	for _, label := range bare.Volumes() {
		check(0, bare.DropVolume(label.Number))
	}
	takenBack := 0
	for length := len(manifest) - 1; length > 0; length -= len(manifest) / 12 {
		fs := sound.CrashClone(vfs.CrashCloneCfg{})
		writeFile(fs, path, manifest[:length])
		s, err := Open(configOn(fs))
		if errors.Is(err, ErrCorrupt) {
			continue
		}
		if len(check(s, err).Volumes()) < len(whole.Volumes()) {
			takenBack++
		}
		check(0, copyAll(s, friendsOf(bare)))
		for _, label := range check(s.MissingVolumes()) {
			if err := finish(s.FetchVolume(label.Number, friendsOf(), nil)); err != nil {
				t.Fatalf("with %d bytes of the manifest, volume %d is lost: %v", length, label.Number, err)
			}
		}
		for _, label := range whole.Volumes() {
			if !bytes.Equal(volumeBytes(s, label.Number), volumeBytes(whole, label.Number)) {
				t.Errorf("volume %d differs", label.Number)
			}
			if _, err := fs.Stat(s.path(orphansDir, label.File().Name)); err == nil {
				t.Errorf("volume %d is back on the shelf, and still has an orphan", label.Number)
			}
		}
		check(0, s.Close())
	}
	if takenBack == 0 {
		t.Error("no cut took the store back to an earlier volume")
	}
}
