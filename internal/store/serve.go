package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"kestrelsound.coop/islandline/internal/store/chunked"
	"kestrelsound.coop/islandline/internal/store/idindex"
	"kestrelsound.coop/islandline/internal/store/volume"
	"kestrelsound.coop/islandline/internal/wire"
)

// A store that is far behind copies a peer's, one request at a time. The first byte says which:
//
//	offer   →  bytes head
//	rows    head:32 from to held:32  →  (key value)* next length:4 same:1
//	piece   file number  →  the piece, or nothing if the donor has no sound copy of it
//	sound   from to  →  index all:1 (key value)*, from its present rows, for a patch
//
// An offer freezes the donor's rows for that peer, and later requests name them by the SHA-256
// of their head. A part is the rows from one key on, as many as fit and none at or after "to".
// If the part's SHA-256 is "held", the donor only says so. "Next" is where the following part
// begins, or empty if the range has no more.
const (
	askOffer = iota + 1
	askRows
	askPiece
	askSound
)

type hash = [sha256.Size]byte

// ErrTransferEnded means that the donor no longer holds the snapshot that is being copied.
var ErrTransferEnded = errors.New("that snapshot is no longer on offer")

// A Pace is told how many bytes have been read. It may wait, or give up with an error.
type Pace func(bytes int) error

// paceBytes are read between two calls of a Pace: a millisecond or two of a slow disk.
const paceBytes = 128 << 10

// ServeTransfer appends the answer to a request from a peer that is copying this store. It never holds up Apply.
func (s *Store) ServeTransfer(to []byte, peer uint64, request []byte, pace Pace) ([]byte, error) {
	r := wire.NewReader(request)
	switch kind := r.Byte(); kind {
	case askOffer:
		return s.offer(to, peer)
	case askRows:
		asked := readRowsRequest(r)
		if err := r.Close(); err != nil {
			return nil, err
		}
		return s.transfers.of(peer).serveRows(to, asked, pace)
	case askPiece:
		asked := readPieceRequest(r)
		if err := r.Close(); err != nil {
			return nil, err
		}
		return s.servePiece(to, s.transfers.of(peer), asked, pace)
	case askSound:
		asked := readSoundRequest(r)
		if err := r.Close(); err != nil {
			return nil, err
		}
		return s.serveSoundRows(to, asked, pace)
	default:
		return nil, fmt.Errorf("%w: no request is of kind %d", wire.ErrMalformed, kind)
	}
}

func (s *Store) offer(to []byte, peer uint64) ([]byte, error) {
	books, err := s.freeze(nil)
	if err != nil {
		return nil, err
	}
	head := books.head.append(nil)
	s.transfers.replace(peer, &transfer{name: sha256.Sum256(head), books: books}).end()
	if s.Err() != nil {
		s.transfers.endAll() // Close may have done so already, and be waiting for this one.
	}
	return append(binary.AppendUvarint(to, s.HotBytes()), head...), nil
}

// HotBytes is about how large the hot state is, or 0 once the store has stopped.
func (s *Store) HotBytes() uint64 {
	f, err := s.freeze(nil)
	if err != nil {
		return 0
	}
	defer f.close()
	bytes := uint64(s.disk.db.Metrics().Total().TablesSize)
	bytes += (f.head.history.number - volume.Last(f.labels).End) * pageBytes
	for file := range f.ids.Files {
		bytes += uint64(file.Size)
	}
	return bytes
}

type rowsRequest struct {
	snapshot hash
	from, to []byte
	held     hash
}

func (q rowsRequest) encode() []byte {
	request := append([]byte{askRows}, q.snapshot[:]...)
	request = wire.AppendBytes(wire.AppendBytes(request, q.from), q.to)
	return append(request, q.held[:]...)
}

func readRowsRequest(r *wire.Reader) (q rowsRequest) {
	r.Fill(q.snapshot[:])
	q.from = r.Bytes(r.Len())
	q.to = r.Bytes(r.Len())
	r.Fill(q.held[:])
	if len(q.from) == 0 || bytes.Compare(q.from, q.to) >= 0 {
		r.Fail("an empty range of keys")
	}
	return q
}

func (l *transfer) serveRows(to []byte, asked rowsRequest, pace Pace) (reply []byte, err error) {
	if l == nil || l.name != asked.snapshot {
		return nil, ErrTransferEnded
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.books == nil {
		return nil, ErrTransferEnded
	}
	var next []byte
	err = l.books.guard(func() (err error) {
		reply, next, err = l.books.appendPart(to, asked, pace)
		return err
	})
	if err != nil {
		return nil, err
	}
	same := asked.held != hash{} && sha256.Sum256(reply[len(to):]) == asked.held
	if same {
		reply = reply[:len(to)]
	}
	return partEnd{same, next}.append(reply), nil
}

// A partEnd follows a part's rows, and so is read from the back.
type partEnd struct {
	same bool
	next []byte
}

func (e partEnd) append(to []byte) []byte {
	return wire.AppendBool(binary.BigEndian.AppendUint32(append(to, e.next...), uint32(len(e.next))), e.same)
}

func splitPart(reply []byte) (rows []byte, end partEnd, ok bool) {
	const fixedBytes = 5
	if len(reply) < fixedBytes {
		return nil, end, false
	}
	rest, fixed := reply[:len(reply)-fixedBytes], reply[len(reply)-fixedBytes:]
	split := len(rest) - int(binary.BigEndian.Uint32(fixed))
	if split < 0 {
		return nil, end, false
	}
	return rest[:split], partEnd{fixed[4] != 0, rest[split:]}, true
}

// appendPart stops at the end of a space of keys, since a part is to become one of Pebble's tables.
func (f *frozenBooks) appendPart(to []byte, asked rowsRequest, pace Pace) (rows, next []byte, err error) {
	limit := len(to) + f.store.config.Memory.sizes().part
	paced := len(to)
	var end byte
	for key, value := range f.hotRows(asked.from, asked.to) {
		if end == 0 {
			end = spaceEnd(key)
		}
		if len(to) >= limit || key[0] >= end {
			return to, bytes.Clone(key), nil
		}
		to = wire.AppendBytes(wire.AppendBytes(to, key), value)
		if len(to)-paced >= paceBytes {
			if err := pace(len(to) - paced); err != nil {
				return nil, nil, err
			}
			paced = len(to)
		}
	}
	return to, nil, nil
}

type pieceRequest struct {
	file  chunked.File
	piece int
}

func (q pieceRequest) encode() []byte {
	return binary.AppendUvarint(q.file.Append([]byte{askPiece}), uint64(q.piece))
}

func readPieceRequest(r *wire.Reader) pieceRequest {
	file, piece := chunked.ReadFile(r), r.Uvarint()
	if piece >= uint64(file.Pieces()) {
		r.Fail("%s has no piece %d", file.Name, piece)
	}
	return pieceRequest{file, int(piece)}
}

// servePiece checks what it reads, so the donor learns of its own corruption, and passes none on.
func (s *Store) servePiece(to []byte, l *transfer, asked pieceRequest, pace Pace) ([]byte, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.users.Done()
	reply := to
	err := s.withFile(l, asked.file, func(from io.ReaderAt) (err error) {
		reply, err = asked.file.AppendPiece(to, from, asked.piece)
		return err
	})
	switch {
	case errors.Is(err, chunked.ErrDamaged):
		s.disk.noteDamage(diagnose(err))
	case errors.Is(err, volume.ErrOutOfReach):
		label, _ := s.volumeOf(asked.file)
		piece, _ := asked.file.Fetch(s.disk.shelf.FromArchive(label), asked.piece) // An empty reply says that it is not here.
		reply = append(to, piece...)
	case err != nil:
		return nil, err
	}
	return reply, pace(len(reply) - len(to))
}

// withFile calls read if the store has a file. An id file that a merge has replaced may still
// be part of the peer's transfer.
func (s *Store) withFile(l *transfer, file chunked.File, read func(io.ReaderAt) error) error {
	if label, isVolume := s.volumeOf(file); isVolume {
		held, err := s.disk.shelf.Open(label)
		if err != nil {
			return err
		}
		defer held.Close()
		return read(held)
	}
	current, err := s.pinIDs()
	if err != nil {
		return err
	}
	defer current.Release()
	if held := fileIn(current, file); held != nil {
		return read(held)
	}
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.books != nil {
		if held := fileIn(l.books.ids, file); held != nil {
			return read(held)
		}
	}
	return nil
}

func fileIn(version *idindex.Version, wanted chunked.File) io.ReaderAt {
	for file, held := range version.Files {
		if file == wanted {
			return held
		}
	}
	return nil
}
