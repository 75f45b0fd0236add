package backup

import (
	"cmp"
	"errors"
	"hash/crc32"
	"io/fs"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/store/volume"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// copying is how far a follower has got with one history. It watches every file that a restore to its head would read.
type copying struct {
	History
	head     consensus.Cursor
	asOf     charter.Time
	segment  segment
	logBytes int64 // since the newest base
	// stateBytes is the length of that base's rows.
	stateBytes int64
	// trimmed counts the answers in a row from nodes whose logs do not reach back to the head.
	trimmed int
	// refilled means that the region now has a volume that the base lacks.
	refilled bool
	// renews means that one more base is due, since one of the two was damaged or is an earlier release's.
	renews bool

	// damage is why a restore would fail or fall short. Only a new base ends it, and that must bring the rotten files again.
	damage error
	rotten []volume.Hash

	// Years of volumes have a watch of their own, so that they do not hold up the reading of the rest.
	recent, volumes watch
	reachedFile     keptFile
	keptSegments    []*keptSegment
}

type keptSegment struct {
	keptFile
	last uint64 // the index of its last entry
}

// awaitsBase lets every node have its turn first, since one that was lately repaired has a shorter log than the others.
func (c *copying) awaitsBase() bool { return !c.isSound() || c.trimmed >= charter.RegionSize }

func (c *copying) isSound() bool { return c.Base != nil && c.damage == nil }

func (c *copying) close() {
	c.segment.close()
	c.recent.clear()
	c.volumes.clear()
}

// check comes before each claim. After an error, the copy must be resumed afresh.
func (c *copying) check() error {
	if !c.isSound() {
		return nil
	}
	return cmp.Or(c.recent.checkStamps(c.Dir), c.volumes.checkStamps(c.Dir), c.recent.readOn(c.Dir, c.asOf), c.volumes.readOn(c.Dir, c.asOf))
}

func (c *copying) append(next run, limits Limits) error {
	if next.after != c.head || len(next.wrappedKey) == 0 && next.keyID != c.segment.keyID {
		return errBadFrame
	}
	if err := c.recent.checkStamps(c.Dir); err != nil { // The write would hide a change to the open segment.
		return err
	}
	kept := &keptSegment{keptFile: keptFile{path: c.segmentPath(next.after.Index)}}
	begins := c.segment.file == nil
	if !begins {
		kept = c.keptSegments[len(c.keptSegments)-1]
	}
	frame := closeFrame(runFrame, append(openFrame(0), next.encode()...))
	sum := crc32.Update(kept.sum, castagnoli, frame)
	err := c.segment.append(c.Dir, next, frame)
	kept.stamp, _ = c.stampOf(kept.path) // If that fails, so does the next check.
	if errors.Is(err, fs.ErrNotExist) {
		return fileFault{kept.path, err}
	} else if err != nil {
		return err
	}
	kept.sum, kept.bytes, kept.last = sum, kept.bytes+int64(len(frame)), next.last.Index
	if begins {
		c.watchSegment(kept)
	}
	if kept.bytes >= limits.SegmentBytes {
		c.segment.close()
	}
	c.logBytes += int64(len(next.ciphertext))
	return c.reach(next.last)
}

func (c *copying) watchSegment(kept *keptSegment) {
	c.keptSegments, c.recent.files = append(c.keptSegments, kept), append(c.recent.files, &kept.keptFile)
}

// reach moves the head to an entry that is durable.
func (c *copying) reach(head consensus.Cursor) (err error) {
	if c.reachedFile, err = c.writeReached(reachedNote{head, c.tail, c.proof}); err != nil {
		return fileFault{c.path(reachedName), err}
	}
	c.head = head
	return nil
}

// resume finds the head and any damage, by reading what a restore would. The suspect is a file that failed its last check.
func (c *copying) resume(suspect string) error {
	if err := c.makeDirs(logDir, volumesDir, idsDir); err != nil {
		return err
	}
	if c.Base != nil {
		c.asOf, c.renews = c.Base.Time, c.Base.Checksum == nil
		if err := c.resumeLog(); err != nil {
			return err
		}
	} else if c.Reached.Index > 0 {
		c.damage = ErrEmpty
	}
	if c.damage == nil {
		if err := cmp.Or(c.reach(c.head), durable.Sync(c.FS, c.path(reachedName))); err != nil {
			return err
		}
	} else if c.Reached.Index > c.head.Index {
		c.head = c.Reached // The new base must pass through it, or the region has gone back.
	}
	if c.Base != nil {
		c.watchBase(volumeBytesAtResume, suspect)
	}
	return nil
}

func (c *copying) resumeLog() error {
	_, needed, err := c.segments(c.Base.Cursor.Index)
	for _, after := range needed {
		err = errors.Join(err, durable.Sync(c.FS, c.segmentPath(after))) // A run that was killed may not have.
	}
	if err != nil {
		return err
	}
	kept := new(keptSegment)
	c.head, err = c.walk(c.Base.Cursor, c.Base.Checksum != nil, func(next run, path string, segment []byte) (err error) {
		if path != kept.path {
			kept = new(keptSegment)
			kept.keptFile, err = c.keep(path, crc32.Checksum(segment, castagnoli))
			c.watchSegment(kept)
		}
		kept.last, c.logBytes = next.last.Index, c.logBytes+int64(len(next.ciphertext))
		return err
	})
	if _, damaged := errors.AsType[Gap](err); damaged {
		c.damage = err
		return nil
	}
	return err
}

// volumeBytesAtResume bounds the volumes that are read before following goes on, to a few seconds of a slow drive.
const volumeBytesAtResume = 256 << 20

// watchBase begins to watch the base's files. Unless volumeBytes is zero, it first reads
// the state, the id files, so much of the newest volumes, and the suspect.
func (c *copying) watchBase(volumeBytes int64, suspect string) {
	sums, err := c.readChecksums()
	if err != nil {
		c.damage = err
		return
	}
	add := func(w *watch, name string, hash volume.Hash, read bool) (bytes int64) {
		sum, known := sums.Files[name]
		file, err := c.keep(c.path(name), sum)
		if err == nil && !known {
			err = errors.New("its checksum is lost")
		} else if err == nil && (read || file.path == suspect) {
			if found, unread := c.checksum(file.path); unread != nil || found != sum {
				c.rotten, err = append(c.rotten, hash), cmp.Or(unread, errChanged)
			}
		}
		if err != nil && c.damage == nil {
			c.damage = fileFault{file.path, err}
		}
		w.files = append(w.files, &file)
		return file.bytes
	}
	state := stateName(c.baseNumber)
	sums.Files[state] = sums.Files[partialState] // An earlier release kept it only there.
	if c.Base.Checksum != nil {
		sums.Files[state] = *c.Base.Checksum
	}
	c.stateBytes = add(&c.recent, state, volume.Hash{}, volumeBytes > 0)
	for _, file := range c.Base.IDFiles {
		add(&c.recent, idFileName(file), file.Hash, volumeBytes > 0)
	}
	for _, label := range slices.Backward(c.Base.Volumes) {
		if !slices.Contains(c.Base.Lacks, label.Number) {
			volumeBytes -= add(&c.volumes, volumeName(label), label.Root, volumeBytes > 0)
		}
	}
	c.recent.files = append(c.recent.files, &c.reachedFile)
}

// rebase takes up a base that has just come, and lets go of the files that only the last one needed.
func (c *copying) rebase(number int, base *Summary) error {
	c.renews, c.damage, c.rotten = c.damage != nil, nil, nil
	c.Base, c.baseNumber, c.logBytes, c.trimmed, c.refilled = base, number, 0, 0, false
	segments, head := c.keptSegments, c.head
	c.keptSegments = nil
	c.recent.clear()
	c.volumes.clear()
	if base.Cursor.Index >= head.Index {
		c.segment.close()
		head, c.asOf = base.Cursor, base.Time
	}
	for _, kept := range segments {
		if kept.last > base.Cursor.Index {
			c.watchSegment(kept)
		}
	}
	c.watchBase(0, "")
	return c.reach(head)
}
