package audit

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// A bookmark is two files. Neither is synced, since both are checked and can be made again.
//
//	state   bookmarkLabel, the place, what the audit knew there, and the SHA-256 of all that
//	ids     eight bytes of a hash of each order up to there. It is only added to
const (
	// bookmarkLabel must change with the state, or with a rule that old history should be held to.
	bookmarkLabel = "islandline audit bookmark 2\n"
	stateFile     = "state"
	idsFile       = "ids"
)

// A bookmark is where a deep audit that found nothing has got to: the end of a sealed volume.
type bookmark struct {
	dir      string
	founding charter.Hash
	volume   uint64      // zero for the beginning
	label    volume.Hash // which stands for all history up to there
	salt     idSalt
	ids      idCount
	state    []byte

	added  idCount // with those since
	file   *os.File
	buffer *bufio.Writer
	err    error
}

type idCount struct {
	count    uint64
	checksum uint32
}

func (c *idCount) add(hash []byte) {
	c.count++
	c.checksum = crc32.Update(c.checksum, castagnoli, hash)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// newBookmark forgets any that was there, which must not outlive an audit that finds something.
func newBookmark(dir string, founding *charter.Charter) *bookmark {
	_ = os.Remove(filepath.Join(dir, stateFile)) // If it stays, the failure to write the next is reported.
	return &bookmark{dir: dir, founding: founding.Fingerprint(), salt: newIDSalt()}
}

func openBookmark(dir string, founding *charter.Charter, books SealedBooks) (*bookmark, error) {
	raw, err := os.ReadFile(filepath.Join(dir, stateFile))
	if err != nil {
		return nil, err
	}
	content, sum := raw[:max(len(raw)-sha256.Size, 0)], raw[max(len(raw)-sha256.Size, 0):]
	if want := sha256.Sum256(content); !bytes.Equal(sum, want[:]) || !bytes.HasPrefix(content, []byte(bookmarkLabel)) {
		return nil, errMisfit
	}
	b := &bookmark{dir: dir}
	c := decoder(content[len(bookmarkLabel):])
	b.code(c)
	b.added = b.ids
	if c.in.Close() != nil || b.founding != founding.Fingerprint() || b.volume == 0 || b.volume > books.SealedVolumes() {
		return nil, errMisfit
	}
	if books.Volumes()[b.volume-1].Hash() != b.label {
		return nil, errMisfit
	}
	return b, nil
}

func (b *bookmark) code(c *codec) {
	c.fixed(b.founding[:], b.label[:], b.salt[:])
	numbers(c, &b.volume, &b.ids.count)
	numbers(c, &b.ids.checksum)
	c.bytes(&b.state)
}

// eachID visits the hashes of the orders before the bookmark. They are right only if it returns nil.
func (b *bookmark) eachID(visit func(hash uint64)) error {
	if b.ids.count == 0 {
		return nil
	}
	file, err := os.Open(filepath.Join(b.dir, idsFile))
	if err != nil {
		return errMisfit
	}
	defer file.Close()
	var read idCount
	in, hash := bufio.NewReaderSize(file, 1<<20), make([]byte, 8)
	for read.count < b.ids.count {
		if _, err := io.ReadFull(in, hash); err != nil {
			break
		}
		read.add(hash)
		visit(binary.BigEndian.Uint64(hash))
	}
	if read != b.ids {
		return errMisfit
	}
	return nil
}

// addID keeps its error for move, since the audit can go on without a bookmark.
func (b *bookmark) addID(hash uint64) {
	if b.openIDs() == nil {
		raw := binary.BigEndian.AppendUint64(b.buffer.AvailableBuffer(), hash)
		b.added.add(raw)
		_, b.err = b.buffer.Write(raw)
	}
}

// openIDs writes over whatever an audit that did not finish has added.
func (b *bookmark) openIDs() error {
	if b.file != nil || b.err != nil {
		return b.err
	}
	if b.err = os.MkdirAll(b.dir, 0o700); b.err != nil {
		return b.err
	}
	b.file, b.err = os.OpenFile(filepath.Join(b.dir, idsFile), os.O_WRONLY|os.O_CREATE, 0o600)
	b.buffer = bufio.NewWriterSize(io.NewOffsetWriter(b.file, int64(b.ids.count)*8), 1<<20)
	return b.err
}

func (b *bookmark) move(to volume.Label, state []byte) error {
	if err := b.openIDs(); err != nil {
		return err
	}
	if err := b.buffer.Flush(); err != nil {
		return err
	}
	b.volume = to.Number
	b.label = to.Hash()
	b.ids = b.added
	b.state = state
	c := &codec{out: []byte(bookmarkLabel)}
	b.code(c)
	sum := sha256.Sum256(c.out)
	path := filepath.Join(b.dir, stateFile)
	if err := os.WriteFile(path+".new", slices.Concat(c.out, sum[:]), 0o600); err != nil {
		return errors.Join(err, os.Remove(path+".new"))
	}
	return os.Rename(path+".new", path)
}

func (b *bookmark) close() {
	if b.file != nil {
		b.file.Close()
	}
}
