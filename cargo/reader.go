package cargo

import (
	"bytes"
	"errors"
	"io"
	"slices"
)

const readBytes = 64 << 10

// A Reader finds the sound frames in a stream, however damaged the rest is. It
// holds little more than one frame in memory.
type Reader struct {
	source  io.Reader
	err     error  // why source gives no more
	window  []byte // read from source, not yet judged
	read    uint64
	wasted  uint64 // bytes of frames that had a sound head and nothing else
	adrift  bool   // inside a damaged stretch that is already counted
	skipped Delivery
}

// NewReader returns a Reader of source.
func NewReader(source io.Reader) *Reader {
	return &Reader{source: source}
}

// Next returns the next sound frame, which the caller may keep. At the end it
// returns io.EOF, or whatever else stopped the source.
func (r *Reader) Next() (Piece, error) {
	for r.fill(headBytes) {
		length, sound := frameBytes(r.window)
		if !sound {
			r.seek()
			continue
		}
		r.adrift = false
		if !r.fill(length) {
			r.seek()
			continue
		}
		piece, err := Parse(r.window[:length:length])
		switch {
		case err == nil:
			r.window = r.window[length:]
			return piece, nil
		case errors.Is(err, ErrNewerFormat):
			r.window = r.window[length:]
			r.skipped.TooNew++
		case errors.Is(err, ErrOlderFormat):
			r.window = r.window[length:]
			r.skipped.TooOld++
		default:
			r.passOver(length)
		}
	}
	for len(r.window) > 0 {
		r.seek()
	}
	return Piece{}, r.err
}

// Skipped counts what Next has passed over so far, and all bytes read.
func (r *Reader) Skipped() Delivery {
	skipped := r.skipped
	skipped.Bytes = r.read
	return skipped
}

// passOver leaves a frame whose body is damaged. A frame that was cut short
// claims bytes of those behind it, so they are searched again, but only while
// that work stays in proportion: heads nested in heads would make it quadratic.
func (r *Reader) passOver(length int) {
	r.wasted += uint64(length)
	if r.wasted > 4*r.read {
		r.window = r.window[length-1:]
	}
	r.seek()
}

// seek drops at least one byte, and all up to where a frame might begin.
func (r *Reader) seek() {
	if !r.adrift {
		r.adrift = true
		r.skipped.Damaged++
	}
	rest := r.window[1:]
	next := bytes.Index(rest, []byte(magic))
	if next < 0 {
		next = max(0, len(rest)-len(magic)+1)
	}
	r.window = rest[next:]
}

// fill reports whether the window could be made length bytes long. It only
// ever appends, so frames already returned stay as they are.
func (r *Reader) fill(length int) bool {
	for len(r.window) < length && r.err == nil {
		if len(r.window) == cap(r.window) {
			r.window = slices.Grow(r.window, max(readBytes, len(r.window)))
		}
		var n int
		n, r.err = r.source.Read(r.window[len(r.window):cap(r.window)])
		r.window = r.window[:len(r.window)+n]
		r.read += uint64(n)
	}
	return len(r.window) >= length
}
