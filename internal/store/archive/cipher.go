package archive

import (
	"bufio"
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"

	"kestrelsound.coop/islandline/internal/store/chunked"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// A copy is its volume's file in blocks of a page, so that one line is still one read:
//
//	copy = block* checksum
//	block = AES-256-GCM of 4,096 bytes, or of what is left, with its number from 0 as the nonce
//	checksum = SHA-256 of the copy's name and its blocks
//
// The key is the HMAC-SHA-256 of the name, under a secret that is in the region's hot state, and so in every backup.
// The name has the volume's hash, and only bytes that match that are encrypted. So no nonce is ever used for
// other bytes, and every node makes the same file. The checksum lets a drive be checked by one who may not read it.
const (
	plainBytes = volume.PageBytes
	tagBytes   = 16
	blockBytes = plainBytes + tagBytes
)

var errAltered = fmt.Errorf("%w: it has changed, or is another ledger's", chunked.ErrDamaged)

// A volumeCipher is that of one volume's copies.
type volumeCipher struct {
	aead cipher.AEAD
	name string
	size int64 // of the volume's own file
}

func (a *Archive) cipherOf(secret []byte, label volume.Label) volumeCipher {
	name, key := a.nameOf(label), hmac.New(sha256.New, secret)
	key.Write([]byte(name))
	block, _ := aes.NewCipher(key.Sum(nil)) // Neither can fail for such a key.
	aead, _ := cipher.NewGCM(block)
	return volumeCipher{aead, name, label.File().Size}
}

func nonceOf(block int64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 4, 12), uint64(block))
}

func newChecksum(name string) hash.Hash {
	sum := sha256.New()
	sum.Write([]byte(name))
	return sum
}

// An encrypter writes a copy. Its first error stays, and finish returns it.
type encrypter struct {
	volumeCipher
	to     *bufio.Writer
	sum    hash.Hash
	blocks int64
	plain  []byte // of the next block
}

func (c volumeCipher) encrypting(to io.Writer) *encrypter {
	buffered := bufio.NewWriterSize(to, int(min(c.size+blockBytes, chunked.ChunkBytes)))
	return &encrypter{volumeCipher: c, to: buffered, sum: newChecksum(c.name), plain: make([]byte, 0, blockBytes)}
}

func (e *encrypter) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		taken := min(len(data)-written, plainBytes-len(e.plain))
		e.plain, written = append(e.plain, data[written:][:taken]...), written+taken
		if len(e.plain) == plainBytes || e.blocks*plainBytes+int64(len(e.plain)) == e.size {
			block := e.aead.Seal(e.plain[:0], nonceOf(e.blocks), e.plain, nil)
			e.sum.Write(block)
			_, err = e.to.Write(block)
			e.blocks, e.plain = e.blocks+1, e.plain[:0]
		}
	}
	return written, err
}

// finish writes no part of a block that was cut short, as that would use its nonce for other bytes.
func (e *encrypter) finish() error {
	_, _ = e.to.Write(e.sum.Sum(nil))
	return e.to.Flush()
}

// A decrypter reads the volume's own bytes from a copy, and none that it has not authenticated.
type decrypter struct {
	volumeCipher
	from io.ReaderAt
}

func (c volumeCipher) decrypting(from io.ReaderAt) decrypter { return decrypter{c, from} }

func (d decrypter) ReadAt(into []byte, offset int64) (read int, err error) {
	end := min(offset+int64(len(into)), d.size)
	if offset >= end {
		return 0, io.EOF
	}
	first, after := offset/plainBytes, (end+plainBytes-1)/plainBytes
	blocks, err := readSpan(d.from, first*blockBytes, min(after*plainBytes, d.size)+after*tagBytes-first*blockBytes)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return 0, errAltered
	} else if err != nil {
		return 0, err
	}
	for number, skip := first, offset%plainBytes; number < after; number, skip = number+1, 0 {
		block := blocks[(number-first)*blockBytes:]
		block = block[:min(len(block), blockBytes)]
		plain, err := d.aead.Open(block[:0], nonceOf(number), block, nil)
		if err != nil {
			return 0, errAltered
		}
		read += copy(into[read:], plain[skip:])
	}
	if read < len(into) {
		return read, io.EOF
	}
	return read, nil
}

// checkSum reads a whole copy that is to have some name.
func checkSum(name string, from io.ReaderAt, size int64) error {
	if size <= sha256.Size {
		return errAltered
	}
	sum := newChecksum(name)
	blocks := io.NewSectionReader(from, 0, size-sha256.Size)
	if _, err := io.CopyBuffer(sum, blocks, make([]byte, min(size, chunked.ChunkBytes))); err != nil {
		return err
	}
	written, err := readSpan(from, size-sha256.Size, sha256.Size)
	if err == nil && !bytes.Equal(written, sum.Sum(nil)) {
		return errAltered
	}
	return err
}
