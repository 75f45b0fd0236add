package backup

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// A follower's log is segments of runs, each named for the entry before its first. After a restart or
// a failed write the follower begins another, so a torn end is never written over, and segments may overlap.
const (
	logDir      = "log"
	segmentForm = "%020d.log"
)

func (d Dir) segmentPath(after uint64) string { return d.path(logDir, fmt.Sprintf(segmentForm, after)) }

// segments divides them into those that hold nothing after an index, and the rest.
func (d Dir) segments(index uint64) (outdated, needed []uint64, err error) {
	all, err := numbered[uint64](d, segmentForm, logDir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	}
	first := 0
	for first+1 < len(all) && all[first+1] <= index {
		first++
	}
	return all[:first], all[first:], err
}

// runsIn yields the sound runs of a segment, and passes over all else.
func runsIn(segment []byte) iter.Seq[run] {
	return func(yield func(run) bool) {
		for len(segment) > 0 {
			kind, content, sound := parseFrame(segment)
			if !sound {
				segment = segment[1:]
				continue
			}
			segment = segment[frameHeaderBytes+len(content):]
			if found, err := parseRun(content); kind == runFrame && err == nil && !yield(found) {
				return
			}
		}
	}
}

// lastSoundEntry returns the end of the newest sound run, even one beyond a gap, or zero.
func (d Dir) lastSoundEntry() (last consensus.Cursor, err error) {
	_, all, err := d.segments(0)
	for _, after := range slices.Backward(all) {
		segment, err := d.read(d.segmentPath(after))
		if err != nil && !isBadSector(err) {
			return last, err
		}
		for next := range runsIn(segment) {
			last = next.last
		}
		if last.Index > 0 {
			break
		}
	}
	return last, err
}

// A Gap is the loss of entries that a log once had. A torn end, which was never called copied, is none.
type Gap struct {
	Dir string
	// The log is sound as far as entry After, and once reached entry Reached. That is zero if it is not known.
	After, Reached uint64
}

func (g Gap) Error() string {
	if g.Reached == 0 {
		return fmt.Sprintf("the log in %s may be incomplete after entry %d, since the state's summary or the note of the log's end is damaged or missing", g.Dir, g.After)
	}
	return fmt.Sprintf("the log in %s is damaged or incomplete after entry %d, and once reached entry %d", g.Dir, g.After, g.Reached)
}

// walk visits the chain of runs that continues from a cursor, each with its wrapped key and its segment, and returns
// where that ends. Its error is a Gap if the log ever had more, or if its end was noted and the note is gone.
func (d Dir) walk(at consensus.Cursor, endNoted bool, visit func(next run, path string, segment []byte) error) (consensus.Cursor, error) {
	end, endKnown, err := d.readReached() // It is read first, since a running follower writes it last.
	if err != nil {
		return at, err
	}
	_, needed, err := d.segments(at.Index)
	if err != nil {
		return at, err
	}
	reached, needsEnd := end.Index, endNoted
	for _, after := range needed {
		segment, err := d.read(d.segmentPath(after))
		if isBadSector(err) {
			needsEnd = true // What came before the sector still counts.
		} else if err != nil {
			return at, err
		}
		reached = max(reached, after)
		wrappedKeys := map[uint64][]byte{}
		for next := range runsIn(segment) {
			reached = max(reached, next.last.Index)
			if len(next.wrappedKey) > 0 {
				wrappedKeys[next.keyID] = next.wrappedKey
			}
			next.wrappedKey = wrappedKeys[next.keyID]
			if next.wrappedKey == nil || !next.continues(at) {
				continue
			}
			if err := visit(next, d.segmentPath(after), segment); err != nil {
				return at, fmt.Errorf("%s, after entry %d: %w", d.segmentPath(after), at.Index, err)
			}
			at = next.last
		}
	}
	if reached > at.Index {
		return at, Gap{d.path(logDir), at.Index, reached}
	} else if needsEnd && !endKnown {
		return at, Gap{d.path(logDir), at.Index, 0}
	}
	return at, nil
}

// continues is also true of a run that began earlier, since a base may fall anywhere in one.
func (r run) continues(at consensus.Cursor) bool {
	return r.after.Matches(at) || r.after.ClusterID == at.ClusterID && r.after.Index < at.Index && at.Index < r.last.Index
}

// HasLog reports whether the backup is a follower's base, which Replay may take further.
func (b *Backup) HasLog() bool {
	return b.endNoted || b.dir.exists(b.dir.path(logDir)) || b.dir.exists(b.dir.path(reachedName))
}

// Replay decrypts the log that follows the backup, and gives it to apply as the entries of one
// consensus.Excerpt after another. If it returns a Gap, it has given all that comes before that.
func (b *Backup) Replay(apply func(entries []byte) error) error {
	start, err := cursorOf(b.SnapshotInfo)
	if err != nil {
		return err
	}
	var key dataKey
	_, err = b.dir.walk(start, b.endNoted, func(next run, _ string, _ []byte) (err error) {
		if next.keyID != key.id || key.AEAD == nil {
			if key, err = b.dir.Key.unwrap(next.wrappedKey); err != nil {
				return err
			}
		}
		entries, err := key.Open(nil, nil, next.ciphertext, next.bounds())
		if err != nil {
			return errors.New("it has been tampered with")
		}
		return apply(entries)
	})
	return err
}

func cursorOf(state store.SnapshotInfo) (consensus.Cursor, error) {
	place, err := consensus.PlaceOf(state.Position.Consensus)
	return consensus.Cursor{ClusterID: place.ClusterID, Index: place.Index, Term: place.Term}, err
}

// EndOf returns the last entry of a snapshot. Its Hash is not the entry's, and serves only to tell two snapshots apart.
func EndOf(state store.SnapshotInfo) (consensus.Cursor, error) {
	end, err := cursorOf(state)
	end.Hash = uint64(crc32.Checksum(state.Position.Consensus, castagnoli))
	return end, err
}

// End is EndOf, or else the last entry that Replay would give. It returns that with a Gap too.
func (b *Backup) End() (consensus.Cursor, error) {
	start, err := cursorOf(b.SnapshotInfo)
	if err != nil {
		return start, err
	}
	end, err := b.dir.walk(start, b.endNoted, func(run, string, []byte) error { return nil })
	if end == start {
		end, _ = EndOf(b.SnapshotInfo)
	}
	return end, err
}

// pruneLog deletes the segments that neither of the bases needs. What it fails to is left for the next time.
func (d Dir) pruneLog(olderBase uint64) {
	outdated, _, _ := d.segments(olderBase)
	for _, after := range outdated {
		_ = durable.Remove(d.FS, d.segmentPath(after))
	}
}

// A segment is the one that a follower is writing. The zero value is none.
type segment struct {
	file  vfs.File
	keyID uint64 // of its last run
}

// append returns once a run's frame is durable. After an error the segment is closed.
func (s *segment) append(d Dir, next run, frame []byte) (err error) {
	defer func() {
		if err != nil {
			s.close()
		}
	}()
	path, begins := d.segmentPath(next.after.Index), s.file == nil
	if begins {
		file, err := d.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		s.file = file
	}
	if _, err := s.file.Write(frame); err != nil {
		return err
	}
	s.keyID = next.keyID
	if begins {
		return durable.Sync(d.FS, path)
	}
	return s.file.Sync()
}

func (s *segment) close() {
	if s.file != nil {
		s.file.Close() // All that counts has been synced.
	}
	*s = segment{}
}
