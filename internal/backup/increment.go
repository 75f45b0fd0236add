package backup

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/chunked"
	"kestrelsound.coop/islandline/internal/store/volume"
)

var (
	// ErrOtherHistory means that the region's history does not continue that of the newest backup.
	ErrOtherHistory = errors.New("the node that answered has another history than this backup, which is evidence: keep it")
	// errLastCopy keeps a state from being pruned. It holds the volume that was open, which the region has since lost.
	errLastCopy = errors.New("this backup may have all that is left of it: keep it")
)

// An encryption checks an increment, and turns it into encrypted files. It runs wherever the
// increment is in the clear: in the office for a nightly backup, and on a node for a follower.
type encryption struct {
	recipients Recipients
	increment  *counter
	held       store.Held
	// last is the backup that this one must continue, or nil. If follows is set, it has its say first.
	last    *Summary
	follows func(next, last store.SnapshotInfo) error
	// put takes each file under its name in a Dir, and first the state as partialState.
	// It must keep nothing of one whose write fails.
	put func(name string, write func(io.Writer) error) error
}

func (e encryption) run() (next store.SnapshotInfo, err error) {
	var earlier store.Ending
	if e.last != nil {
		earlier = e.last.Ending
	}
	var begins bool
	err = e.encrypt(partialState, func(plain io.Reader) (err error) {
		next, begins, err = store.VerifyRowsAfter(plain, earlier)
		return err
	})
	if err == nil && e.last != nil && e.follows != nil {
		err = e.follows(next, e.last.SnapshotInfo)
	}
	if err == nil && e.last != nil && !mayContinue(next, e.last.SnapshotInfo, begins) {
		err = ErrOtherHistory
	}
	for _, file := range next.IDFiles {
		if err == nil && !e.held[file.Hash] {
			err = e.encrypt(idFileName(file), file.Check)
		}
	}
	for _, label := range next.Volumes {
		if err == nil && !e.held[label.Root] {
			err = e.takeVolume(label, &next)
		}
	}
	return next, err
}

// encrypt makes a file of what check reads of the increment.
func (e encryption) encrypt(name string, check func(io.Reader) error) error {
	return e.put(name, func(file io.Writer) error {
		return e.recipients.Encrypt(file, func(w io.Writer) error { return check(io.TeeReader(e.increment, w)) })
	})
}

func (e encryption) takeVolume(label volume.Label, next *store.SnapshotInfo) error {
	wasOpen := e.last != nil && label.Number == e.last.openVolume()
	switch follows, err := store.VolumeFollows(e.increment.Reader); {
	case err != nil:
		return err
	case !follows && wasOpen:
		return fmt.Errorf("no node in reach has volume %d; if it is in the archive, connect that and try again; if not, %w", label.Number, errLastCopy)
	case !follows:
		goWithout(next, label)
		return nil
	case wasOpen:
		return e.encrypt(volumeName(label), func(file io.Reader) error { return checkBegins(label, e.last.Ending, file) })
	}
	return e.encrypt(volumeName(label), label.File().Check)
}

// checkBegins checks a closed volume, which must begin with all that it held while it was open.
func checkBegins(label volume.Label, ending store.Ending, file io.Reader) error {
	start := ending.Match()
	if err := label.File().Check(io.TeeReader(file, start)); err != nil {
		return err
	}
	if !start.Matched() {
		return ErrOtherHistory
	}
	return nil
}

// mayContinue goes by the rows alone. They cannot tell of a volume that has been closed since the last backup.
func mayContinue(next, last store.SnapshotInfo, openVolumeBegins bool) bool {
	closed := len(last.Volumes)
	if len(next.Volumes) < closed || !slices.Equal(next.Volumes[:closed], last.Volumes) {
		return false
	}
	return len(next.Volumes) > closed || openVolumeBegins
}

func (s *Summary) openVolume() uint64 { return uint64(len(s.Volumes)) + 1 }

func goWithout(info *store.SnapshotInfo, label volume.Label) {
	info.Lacks = append(info.Lacks, label.Number)
	info.Bytes -= label.File().Size
}

func idFileName(file chunked.File) string { return fmt.Sprintf("%s/%x.age", idsDir, file.Hash) }

func volumeName(label volume.Label) string {
	return fmt.Sprintf("%s%x.age", volumePrefix(label.Number), label.Root)
}

func volumePrefix(number uint64) string { return fmt.Sprintf("%s/%08d-", volumesDir, number) }

type counter struct {
	io.Reader
	bytes int64
}

func (c *counter) Read(into []byte) (int, error) {
	n, err := c.Reader.Read(into)
	c.bytes += int64(n)
	return n, err
}
