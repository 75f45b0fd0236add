package backup

import (
	"bytes"
	"errors"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/sys/durable"
	"kestrelsound.coop/islandline/internal/sys/osfile"
)

// A log that has lost its end looks just like one that was torn by a power cut. So a follower notes each head apart
// from the log, after the log is synced and before any node is told. What is missing up to there is damage.
const (
	reachedName = "reached.json"
	// reachedBytes is one sector, which is written over in place.
	reachedBytes = 512
)

type reachedNote struct {
	consensus.Cursor
	Tail  store.Tail `json:"tail,omitzero"`
	Proof Proof      `json:"proof,omitzero"`
}

// readReached returns zeros, and false, if there is no sound note.
func (d Dir) readReached() (reached reachedNote, found bool, err error) {
	if err = d.readNote(reachedName, &reached); errors.Is(err, errBadNote) {
		err = d.readNote(reachedName, &reached) // A running follower may have been writing it.
	}
	if isAbsentOrBad(err) {
		return reachedNote{}, false, nil
	}
	return reached, err == nil, err
}

func (d Dir) writeReached(reached reachedNote) (kept keptFile, err error) {
	var text bytes.Buffer
	if err := note(reached)(&text); err != nil {
		return kept, err
	}
	text.Write(bytes.Repeat([]byte{' '}, reachedBytes-text.Len()))
	path := d.path(reachedName)
	found, err := d.FS.Stat(path)
	// A snapshot that was made of hard links shares the file, and must keep the end that it had.
	isNew := err != nil || found.Size() != reachedBytes || osfile.IsLinked(found)
	var file vfs.File
	if isNew {
		file, err = d.FS.Create(d.path(partialNote), vfs.WriteCategoryUnspecified)
	} else {
		file, err = d.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return kept, err
	}
	sum := crc32.Checksum(text.Bytes(), castagnoli)
	_, err = file.WriteAt(text.Bytes(), 0)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil && isNew {
		err = durable.Rename(d.FS, d.path(partialNote), path)
	}
	if err != nil {
		return kept, err
	}
	return d.keep(path, sum)
}
