package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/store/chunked"
	"kestrelsound.coop/islandline/internal/store/volume"
	"kestrelsound.coop/islandline/internal/wire"
)

// A snapshot is snapshotLabel and then frames, of which the last is empty, and then
// each id file that the rows name, in that order. Last comes a Y and the file of each closed
// volume, or an N for one that the store lacks. A frame is:
//
//	length     4 bytes, big-endian
//	checksum   4 bytes: CRC-32C of this frame's rows and all before them
//	rows       each a key and a value, each behind its length as a varint
//
// Keys ascend, so the head comes first. Its digest checks the other rows again,
// against what they were when the sender wrote them.
const (
	snapshotLabel = "islandline snapshot\n"
	frameHeader   = 8
	frameBytes    = 256 << 10
	maxFrameBytes = 64 << 20

	volumeFollows = 'Y'
	volumeLacking = 'N'
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Snapshot is the store at one commit, ready to be kept as a backup.
// It must be closed.
type Snapshot struct{ books *frozenBooks }

// Snapshot costs nothing until it is written, and never holds up Apply.
func (s *Store) Snapshot() (*Snapshot, error) {
	books, err := s.freeze(nil)
	if err != nil {
		return nil, err
	}
	return &Snapshot{books}, nil
}

// Applied returns the position of the snapshot's commit.
func (s *Snapshot) Applied() Position { return s.books.head.position }

// Close lets go of the files that the snapshot reads. Call it once.
func (s *Snapshot) Close() error {
	s.books.close()
	return nil
}

// WriteTo writes the snapshot. It gives up if the store stops meanwhile.
func (s *Snapshot) WriteTo(w io.Writer) (int64, error) { return s.WriteWithout(w, nil) }

// WriteWithout is WriteTo, as if the store lacked the volumes that are held elsewhere.
func (s *Snapshot) WriteWithout(w io.Writer, volumes Held) (int64, error) {
	frames := newFrameWriter(w)
	err := s.books.guard(func() error {
		if err := s.writeHotState(frames, nil); err != nil {
			return err
		}
		for _, label := range s.books.labels {
			if err := errors.Join(frames.err, s.books.store.Err()); err != nil {
				return err
			}
			if volumes[label.Root] {
				frames.write([]byte{volumeLacking})
			} else {
				s.writeVolume(label, frames)
			}
		}
		return frames.err
	})
	return frames.written, err
}

// writeHotState writes the rows, and the id files that are not held.
func (s *Snapshot) writeHotState(frames *frameWriter, held Held) error {
	frames.write([]byte(snapshotLabel))
	for key, value := range s.books.hotRows(headKey, []byte{spacesEnd}) {
		frames.frame = wire.AppendBytes(wire.AppendBytes(frames.frame, key), value)
		if len(frames.frame) < frameBytes {
			continue
		}
		if err := errors.Join(frames.send(), s.books.store.Err()); err != nil {
			return err
		}
	}
	if len(frames.frame) > frameHeader {
		frames.send()
	}
	frames.send()
	for file, bytes := range s.books.ids.Files {
		if err := errors.Join(frames.err, s.books.store.Err()); err != nil {
			return err
		}
		if !held[file.Hash] {
			must(file.Check(io.TeeReader(io.NewSectionReader(bytes, 0, file.Size), frames)))
		}
	}
	return frames.err
}

func (s *Snapshot) writeVolume(label volume.Label, to *frameWriter) {
	shelf := s.books.store.disk.shelf
	file, err := shelf.Open(label)
	if errors.Is(err, volume.ErrOutOfReach) && shelf.Archive.InReach(label) {
		to.write([]byte{volumeFollows})
		must(label.File().Copy(to, shelf.FromArchive(label)))
		return
	}
	if errors.Is(err, volume.ErrOutOfReach) {
		to.write([]byte{volumeLacking})
		return
	}
	must(err)
	defer file.Close()
	to.write([]byte{volumeFollows})
	must(label.File().Check(io.TeeReader(file, to)))
}

type frameWriter struct {
	to       io.Writer
	frame    []byte
	checksum uint32
	written  int64
	err      error
}

func newFrameWriter(to io.Writer) *frameWriter {
	return &frameWriter{to: to, frame: make([]byte, frameHeader)}
}

func (f *frameWriter) send() error {
	f.checksum = crc32.Update(f.checksum, castagnoli, f.frame[frameHeader:])
	binary.BigEndian.PutUint32(f.frame, uint32(len(f.frame)-frameHeader))
	binary.BigEndian.PutUint32(f.frame[4:], f.checksum)
	f.write(f.frame)
	f.frame = f.frame[:frameHeader]
	return f.err
}

// Write keeps its error for later, so that it is not taken for the disk's.
func (f *frameWriter) Write(data []byte) (int, error) {
	f.write(data)
	return len(data), nil
}

func (f *frameWriter) write(data []byte) {
	if f.err == nil {
		var n int
		n, f.err = f.to.Write(data)
		f.written += int64(n)
	}
}

// SnapshotInfo describes a sound snapshot.
type SnapshotInfo struct {
	Network  charter.NetworkID
	Region   charter.RegionID
	Position Position
	Digest   Digest
	Bytes    int64
	// IDFiles and Volumes are those that its rows name.
	IDFiles []chunked.File
	Volumes []volume.Label
	// Lacks has the numbers of the closed volumes that it does not hold.
	Lacks []uint64
	// Ending is given only by VerifyRows.
	Ending Ending
	// Level is the one that its region had activated.
	Level charter.Level `json:"-"`
}

// VerifySnapshot reads a snapshot to its last frame and checks every byte.
func VerifySnapshot(from io.Reader) (SnapshotInfo, error) {
	r := snapshotReader{from: from}
	if err := r.each(func(_, _ []byte) error { return nil }); err != nil {
		return SnapshotInfo{}, err
	}
	if err := r.eachFile(chunked.File.Check); err != nil {
		return SnapshotInfo{}, err
	}
	if err := r.eachVolume(chunked.File.Check); err != nil {
		return SnapshotInfo{}, err
	}
	return r.info(), nil
}

func (r *snapshotReader) info() SnapshotInfo {
	return SnapshotInfo{
		Network: r.head.network, Region: r.head.region, Level: r.head.level, Position: r.head.position, Digest: r.head.digest(),
		Bytes: r.read, IDFiles: r.files, Volumes: r.labels, Lacks: r.lacks,
	}
}

type snapshotReader struct {
	from     io.Reader
	read     int64
	frame    []byte
	checksum uint32

	head    head // known from the first row on
	lastKey []byte
	rows    Digest
	files   []chunked.File // those that the rows so far name
	labels  []volume.Label
	lacks   []uint64
}

// each visits the rows. They are sound only if it returns nil.
func (r *snapshotReader) each(visit func(key, value []byte) error) error {
	if err := r.fill(len(snapshotLabel)); err != nil {
		return err
	}
	if string(r.frame) != snapshotLabel {
		return fmt.Errorf("%w: it does not begin as a snapshot does", ErrBadSnapshot)
	}
	for {
		if err := r.nextFrame(); err != nil {
			return err
		}
		if len(r.frame) == 0 {
			break
		}
		for rows := wire.NewReader(r.frame); rows.Len() > 0; {
			key, value := rows.Bytes(maxFrameBytes), rows.Bytes(maxFrameBytes)
			if err := r.check(key, value); err != nil {
				return err
			}
			if err := visit(key, value); err != nil {
				return err
			}
		}
	}
	if r.lastKey == nil || r.rows != r.head.rows {
		return fmt.Errorf("%w: its rows do not add up to its digest", ErrBadSnapshot)
	}
	return nil
}

// eachFile follows each. It has take read every file, and check it.
func (r *snapshotReader) eachFile(take func(chunked.File, io.Reader) error) error {
	for _, file := range r.files {
		if err := r.nextFile(file, take); err != nil {
			return err
		}
	}
	return nil
}

// eachVolume follows eachFile, and does the same for the closed volumes that are there.
func (r *snapshotReader) eachVolume(take func(chunked.File, io.Reader) error) error {
	for _, label := range r.labels {
		err := r.fill(1)
		switch {
		case err != nil:
		case r.frame[0] == volumeFollows:
			err = r.nextFile(label.File(), take)
		case r.frame[0] == volumeLacking:
			r.lacks = append(r.lacks, label.Number)
		default:
			err = fmt.Errorf("%w: volume %d is out of place", ErrBadSnapshot, label.Number)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *snapshotReader) nextFile(file chunked.File, take func(chunked.File, io.Reader) error) error {
	err := take(file, io.LimitReader(r.from, file.Size))
	if errors.Is(err, chunked.ErrDamaged) {
		return fmt.Errorf("%w: %v", ErrBadSnapshot, err)
	}
	r.read += file.Size
	return err
}

func (r *snapshotReader) check(key, value []byte) (err error) {
	first := r.lastKey == nil
	if len(value) == 0 || bytes.Compare(key, r.lastKey) <= 0 || key[0] >= spacesEnd || first != bytes.Equal(key, headKey) {
		return fmt.Errorf("%w: a row before byte %d is out of place", ErrBadSnapshot, r.read)
	}
	r.lastKey = append(r.lastKey[:0], key...)
	r.rows += digestOf(key, value)
	named, err := idFilesNamedBy(key, value)
	if err != nil {
		return fmt.Errorf("%w: %v", ErrBadSnapshot, err)
	}
	r.files = append(r.files, named...)
	if key[0] == labelSpace {
		if r.labels, err = volume.AppendLabel(r.labels, value); err != nil {
			return fmt.Errorf("%w: %v", ErrBadSnapshot, err)
		}
	}
	if first {
		if r.head, err = parseHead(slices.Clone(value)); errors.Is(err, ErrCorrupt) {
			return fmt.Errorf("%w: its head is malformed", ErrBadSnapshot)
		}
	}
	return err
}

func (r *snapshotReader) nextFrame() error {
	if err := r.fill(frameHeader); err != nil {
		return err
	}
	length, checksum := binary.BigEndian.Uint32(r.frame), binary.BigEndian.Uint32(r.frame[4:])
	if length > maxFrameBytes {
		return fmt.Errorf("%w: the frame at byte %d is too long", ErrBadSnapshot, r.read)
	}
	if err := r.fill(int(length)); err != nil {
		return err
	}
	if r.checksum = crc32.Update(r.checksum, castagnoli, r.frame); r.checksum != checksum {
		return fmt.Errorf("%w: the frame before byte %d fails its checksum", ErrBadSnapshot, r.read)
	}
	return nil
}

func (r *snapshotReader) fill(length int) error {
	r.frame = slices.Grow(r.frame[:0], length)[:length]
	n, err := io.ReadFull(r.from, r.frame)
	if r.read += int64(n); err != nil {
		return fmt.Errorf("%w: it ends at byte %d: %w", ErrBadSnapshot, r.read, err)
	}
	return nil
}
