package node

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/bundled"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
)

// A FollowedLog gives the entries that a follower copied after a base, as backup.Backup's Replay does.
type FollowedLog func(apply func(entries []byte) error) error

// ReplayOnto applies the log to the books of its base, just as the region's nodes did.
func (log FollowedLog) ReplayOnto(books *store.Store) error {
	if log == nil {
		return nil
	}
	local, err := replica.New(books, 0, nil)
	if err != nil {
		return err
	}
	applier, err := consensus.NewApplier(local)
	if err != nil {
		return err
	}
	return log(applier.ApplyExcerpt)
}

// replayLifted is ReplayOnto for a base that may be below the floor, though its region no longer is. It returns the books as lift does.
func (log FollowedLog) replayLifted(books *store.Store) (_ *store.Store, err error) {
	if log != nil && belowFloor(books) {
		books, err = lift(books, func(l bundled.Lift) error { return l.Replay(log) })
		if err != nil || belowFloor(books) {
			return books, err
		}
	}
	return books, log.ReplayOnto(books)
}

// Replayed returns the backup that a base and its log add up to. It keeps them in an empty scratch directory until that is closed.
func (log FollowedLog) Replayed(founding *charter.Charter, region charter.RegionID, base io.Reader, scratch string) (io.ReadCloser, error) {
	books, err := store.Open(store.Config{FS: vfs.Default, Dir: scratch, Charter: founding, Region: region})
	if err != nil {
		return nil, err
	}
	if _, err = books.Install(base); err == nil {
		books, err = log.replayLifted(books)
	}
	if err != nil {
		return nil, errors.Join(err, books.Close())
	}
	return backup.Piped(func(w io.Writer) error { return errors.Join(WriteBackup(books, w), books.Close()) }), nil
}
