package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"strings"

	"kestrelsound.coop/islandline/internal/store/chunked"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// An increment is a snapshot for a reader who has some of its files already: the same
// rows, and then each of the other id files and closed volumes, with nothing between them
// but the sign that says whether a volume follows.

// Held are the hashes of the files that the reader of an increment has.
type Held map[volume.Hash]bool

// WriteIncrement says that it lacks the lost volumes, and any that the store does.
// It gives up if the store stops meanwhile.
func (s *Snapshot) WriteIncrement(w io.Writer, held, lost Held) error {
	frames := newFrameWriter(w)
	return s.books.guard(func() error {
		if err := s.writeHotState(frames, held); err != nil {
			return err
		}
		for _, label := range s.books.labels {
			if err := errors.Join(frames.err, s.books.store.Err()); err != nil {
				return err
			}
			switch {
			case held[label.Root]:
			case lost[label.Root]:
				frames.write([]byte{volumeLacking})
			default:
				s.writeVolume(label, frames)
			}
		}
		return frames.err
	})
}

// VolumeFollows reads what an increment has before each closed volume, or in its place.
func VolumeFollows(from io.Reader) (bool, error) {
	var sign [1]byte
	if _, err := io.ReadFull(from, sign[:]); err != nil {
		return false, fmt.Errorf("%w: it ends before a volume: %w", ErrBadSnapshot, err)
	}
	if sign[0] != volumeFollows && sign[0] != volumeLacking {
		return false, fmt.Errorf("%w: a volume is out of place, as when the node runs an older program", ErrBadSnapshot)
	}
	return sign[0] == volumeFollows, nil
}

// VerifyRows reads and checks the rows of a snapshot or an increment, and not a byte more.
// The Bytes that it reports are those of the whole snapshot, with all of its files.
func VerifyRows(from io.Reader) (SnapshotInfo, error) {
	info, _, err := VerifyRowsAfter(from, Ending{})
	return info, err
}

// VerifyRowsAfter is VerifyRows, and also reports whether the open volume begins with an earlier ending.
func VerifyRowsAfter(from io.Reader, earlier Ending) (info SnapshotInfo, begins bool, err error) {
	r := snapshotReader{from: from}
	whole := hashAll()
	start := hashUpTo(earlier.Bytes)
	err = r.each(func(key, value []byte) error {
		if key[0] == pageSpace {
			whole.add(value)
			start.add(value)
		}
		return nil
	})
	if err != nil {
		return SnapshotInfo{}, false, err
	}
	whole.add(r.head.history.open)
	start.add(r.head.history.open)
	info = r.info()
	info.Ending = whole.ending()
	for _, file := range info.IDFiles {
		info.Bytes += file.Size
	}
	for _, label := range info.Volumes {
		info.Bytes += 1 + label.File().Size
	}
	return info, start.ending() == earlier, nil
}

// Assemble returns the snapshot that is made of some rows, which VerifyRows has described,
// and their files. It leaves out each volume for which volumeOf returns nil.
func Assemble(info SnapshotInfo, rows io.Reader, idFileOf func(chunked.File) io.Reader, volumeOf func(volume.Label) io.Reader) io.Reader {
	parts := []io.Reader{rows}
	for _, file := range info.IDFiles {
		parts = append(parts, idFileOf(file))
	}
	for _, label := range info.Volumes {
		if file := volumeOf(label); file != nil {
			parts = append(parts, strings.NewReader(string(volumeFollows)), file)
		} else {
			parts = append(parts, strings.NewReader(string(volumeLacking)))
		}
	}
	return io.MultiReader(parts...)
}

// EachVolume has take read the file of each closed volume that a snapshot holds. It must check what it uses.
func EachVolume(snapshot io.Reader, take func(number uint64, file io.Reader) error) error {
	r := snapshotReader{from: snapshot}
	if err := r.each(func(_, _ []byte) error { return nil }); err != nil {
		return err
	}
	if err := r.eachFile(chunked.File.Check); err != nil {
		return err
	}
	var held uint64
	return r.eachVolume(func(_ chunked.File, file io.Reader) error {
		held++
		return take(held+uint64(len(r.lacks)), file)
	})
}

// ReceiveVolume is AddVolume for a file that has yet to be read.
func (s *Store) ReceiveVolume(number uint64, from io.Reader) error {
	fs, path := s.config.FS, s.path(incomingDir, rand.Text()) // Open removes whatever a crash leaves.
	defer fs.Remove(path)
	err := s.withVolume(number, func(label volume.Label) error {
		if err := fs.MkdirAll(s.path(incomingDir), 0o700); err != nil {
			return err
		}
		return receiveFile(fs, path, label.File(), from)
	})
	if err != nil {
		return err
	}
	return s.AddVolume(number, path)
}
