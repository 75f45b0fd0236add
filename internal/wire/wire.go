// Package wire reads and writes the few shapes that every Islandline format
// is made of: big-endian integers, minimal varints and counted bytes.
//
// A Reader remembers its first failure and returns zeros from then on, so a
// decoder reads straight through and asks once, with Close, whether the input
// was sound. Every value has exactly one accepted encoding.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrMalformed is wrapped by every failure of a Reader.
var ErrMalformed = errors.New("malformed")

// A Reader consumes untrusted bytes. The slices it returns alias its input.
type Reader struct {
	rest []byte
	err  error
}

// NewReader returns a Reader over data.
func NewReader(data []byte) *Reader { return &Reader{rest: data} }

// Fail records a fault that the caller found, unless one is already recorded.
func (r *Reader) Fail(format string, args ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
	}
	r.rest = nil
}

// Err returns the first failure so far.
func (r *Reader) Err() error { return r.err }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.rest) }

// Close returns the first failure, counting unread bytes as one.
func (r *Reader) Close() error {
	if len(r.rest) > 0 {
		r.Fail("%d bytes after the end", len(r.rest))
	}
	return r.err
}

// Take returns the next n bytes, or nil if there are fewer.
func (r *Reader) Take(n int) []byte {
	if n < 0 || n > len(r.rest) {
		r.Fail("it ends early")
		return nil
	}
	taken := r.rest[:n:n]
	r.rest = r.rest[n:]
	return taken
}

// Rest returns all unread bytes.
func (r *Reader) Rest() []byte { return r.Take(len(r.rest)) }

// Fill copies the next len(into) bytes.
func (r *Reader) Fill(into []byte) { copy(into, r.Take(len(into))) }

// Byte returns the next byte.
func (r *Reader) Byte() byte { return byte(r.fixed(1)) }

// Uint16 returns the next two bytes as a big-endian integer.
func (r *Reader) Uint16() uint16 { return uint16(r.fixed(2)) }

// Uint32 returns the next four bytes as a big-endian integer.
func (r *Reader) Uint32() uint32 { return uint32(r.fixed(4)) }

// Uint64 returns the next eight bytes as a big-endian integer.
func (r *Reader) Uint64() uint64 { return r.fixed(8) }

func (r *Reader) fixed(width int) (value uint64) {
	for _, b := range r.Take(width) {
		value = value<<8 | uint64(b)
	}
	return value
}

// Bool returns the next byte, which must be 0 or 1.
func (r *Reader) Bool() bool {
	b := r.Byte()
	if b > 1 {
		r.Fail("%d is neither true nor false", b)
	}
	return b == 1
}

// Uvarint returns the next unsigned varint, which must be in its shortest form.
func (r *Reader) Uvarint() uint64 {
	value, width := binary.Uvarint(r.rest)
	if width <= 0 || width > 1 && r.rest[width-1] == 0 {
		r.Fail("bad varint")
		return 0
	}
	r.rest = r.rest[width:]
	return value
}

// Varint returns the next zig-zag varint.
func (r *Reader) Varint() int64 {
	zigzag := r.Uvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// Count returns a varint that says how many items follow. It is at most limit
// and at most the bytes left, so it is safe to allocate by.
func (r *Reader) Count(limit int) int {
	count := r.Uvarint()
	if count > uint64(limit) || count > uint64(len(r.rest)) {
		r.Fail("a count of %d where at most %d can follow", count, min(limit, len(r.rest)))
		return 0
	}
	return int(count)
}

// Bytes returns what AppendBytes wrote, if it is at most limit bytes long.
func (r *Reader) Bytes(limit int) []byte { return r.Take(r.Count(limit)) }

// AppendBytes appends data behind its length.
func AppendBytes[Data ~[]byte | ~string](to []byte, data Data) []byte {
	return append(binary.AppendUvarint(to, uint64(len(data))), data...)
}

// AppendBool appends what Reader.Bool reads.
func AppendBool(to []byte, value bool) []byte {
	if value {
		return append(to, 1)
	}
	return append(to, 0)
}
