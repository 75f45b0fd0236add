package leantls

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
)

// The types of record.
const (
	changeCipherSpecRecord = 20
	alertRecord            = 21
	handshakeRecord        = 22
	dataRecord             = 23
)

const (
	headerBytes = 5
	maxContent  = 1 << 14
	closeNotify = 0
)

// A buffer has room for the longest record.
type buffer [headerBytes + maxContent + 256]byte

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// A Conn allows one Read and one Write at a time. Like Chromium, it closes with no alert.
type Conn struct {
	net.Conn
	// Protocol is the one that the server chose, if it chose any.
	Protocol string

	in, out direction
	// buffer is held only during a Read, or while one of these lies in it: what has been
	// decrypted and not yet read, and the records after that.
	buffer       *buffer
	content, raw []byte
}

func (c *Conn) Write(p []byte) (n int, err error) {
	buffer := buffers.Get().(*buffer)
	defer buffers.Put(buffer)
	for content := range slices.Chunk(p, maxContent) {
		if _, err := c.Conn.Write(c.out.seal(buffer[:0], dataRecord, content)); err != nil {
			return n, err
		}
		n += len(content)
	}
	return n, nil
}

func (c *Conn) Read(p []byte) (int, error) {
	for len(c.content) == 0 {
		kind, content, err := c.readRecord()
		if err != nil {
			return 0, err
		}
		if kind == dataRecord { // Or else it is a ticket.
			c.content = content
		}
	}
	n := copy(p, c.content)
	c.content = c.content[n:]
	if len(c.content) == 0 && len(c.raw) == 0 {
		c.dropBuffer()
	}
	return n, nil
}

// readRecord returns content that is good until the next call. An alert is an error.
func (c *Conn) readRecord() (kind byte, content []byte, err error) {
	if err := c.fill(headerBytes); err != nil {
		return 0, nil, err
	}
	length := headerBytes + int(binary.BigEndian.Uint16(c.raw[3:]))
	if err := c.fill(length); err != nil {
		return 0, nil, err
	}
	record := c.raw[:length]
	c.raw = c.raw[length:]
	kind, content, err = c.in.open(record)
	switch {
	case err != nil || kind != alertRecord:
		return kind, content, err
	case len(content) != 2:
		return 0, nil, errors.New("a malformed TLS alert")
	case content[1] == closeNotify:
		return 0, nil, io.EOF
	}
	return 0, nil, tls.AlertError(content[1])
}

// fill reads until raw has so many bytes.
func (c *Conn) fill(length int) error {
	if len(c.raw) >= length {
		return nil
	}
	if length > len(buffer{}) {
		return errors.New("a TLS record is too long")
	}
	if c.buffer == nil {
		c.buffer = buffers.Get().(*buffer)
	}
	held := copy(c.buffer[:], c.raw)
	more, err := io.ReadAtLeast(c.Conn, c.buffer[held:], length-held)
	c.raw = c.buffer[:held+more]
	if len(c.raw) == 0 {
		c.dropBuffer()
	}
	if err == io.EOF && held > 0 {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (c *Conn) dropBuffer() {
	if c.buffer != nil {
		buffers.Put(c.buffer)
	}
	c.buffer = nil
	c.content = nil
	c.raw = nil
}

// A direction protects the records that go one way. Until it has keys they are in the clear.
type direction struct {
	aead     cipher.AEAD
	iv       []byte
	sequence uint64
	nonce    [12]byte
}

func (d *direction) setKeys(traffic []byte) {
	block := must(aes.NewCipher(expand(traffic, "key", nil, 16)))
	*d = direction{aead: must(cipher.NewGCM(block)), iv: expand(traffic, "iv", nil, len(d.nonce))}
}

func (d *direction) nextNonce() []byte {
	clear(d.nonce[:])
	binary.BigEndian.PutUint64(d.nonce[4:], d.sequence)
	subtle.XORBytes(d.nonce[:], d.nonce[:], d.iv)
	d.sequence++
	return d.nonce[:]
}

// seal appends a record to b.
func (d *direction) seal(b []byte, kind byte, content []byte) []byte {
	length := len(content) + 1 + d.aead.Overhead()
	b = append(b, dataRecord, 3, 3, byte(length>>8), byte(length))
	b = slices.Grow(b, length)
	header := b[len(b)-headerBytes:]
	inner := append(b[len(b):], content...)
	inner = append(inner, kind)
	d.aead.Seal(inner[:0], d.nextNonce(), inner, header)
	return b[:len(b)+length]
}

// open decrypts a record in place.
func (d *direction) open(record []byte) (kind byte, content []byte, err error) {
	header := record[:headerBytes]
	body := record[headerBytes:]
	if d.aead == nil || header[0] == changeCipherSpecRecord {
		return header[0], body, nil
	}
	inner, err := d.aead.Open(body[:0], d.nextNonce(), body, header)
	inner = bytes.TrimRight(inner, "\x00")
	if err != nil || len(inner) == 0 {
		return 0, nil, errors.New("a TLS record is damaged")
	}
	return inner[len(inner)-1], inner[:len(inner)-1], nil
}
