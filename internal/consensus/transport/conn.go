package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"kestrelsound.coop/islandline/internal/limit/fair"
)

const (
	// MaxFrameBytes is the size of the largest frame.
	MaxFrameBytes = 32 << 20
	lengthBytes   = 4
	// writeStepBytes are encrypted and written at a time.
	writeStepBytes = 256 << 10
)

// A Conn carries frames. One goroutine may read while another writes.
type Conn struct {
	socket *socket
	tls    *tls.Conn
	reader *bufio.Reader
	forget func() bool
	peer   *peerKey // nil for a stranger
}

// A socket lets several TLS records share a system call, in both directions.
type socket struct {
	net.Conn
	reader *bufio.Reader
	corked bool
	held   []byte
	// patience, unless zero, is how long a write may go without sending a byte.
	patience time.Duration
	// arrived, unless nil, is called whenever bytes have been read.
	arrived func()
}

func (s *socket) Read(into []byte) (int, error) {
	read, err := s.reader.Read(into)
	if read > 0 && s.arrived != nil {
		s.arrived()
	}
	return read, err
}

func (s *socket) Write(data []byte) (int, error) {
	if !s.corked {
		return s.Conn.Write(data)
	}
	s.held = append(s.held, data...)
	return len(data), nil
}

// flush sends what was held.
func (s *socket) flush() error {
	for left := s.held; ; {
		if s.patience > 0 {
			s.SetWriteDeadline(time.Now().Add(s.patience))
		}
		sent, err := s.Conn.Write(left)
		if sent == 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		left = left[sent:]
	}
}

// newConn returns a Conn that is closed when ctx ends.
func newConn(ctx context.Context, raw net.Conn, secure func(net.Conn) *tls.Conn) *Conn {
	c := &Conn{socket: &socket{Conn: raw, reader: bufio.NewReaderSize(raw, 64<<10)}}
	limit := fair.NewReadLimit(c.socket)
	c.tls = secure(limit)
	c.reader = bufio.NewReaderSize(limit.Renewing(c.tls), 16<<10)
	c.forget = context.AfterFunc(ctx, func() { raw.Close() })
	return c
}

// SetTimeout fails reads and writes once d has passed, or never if d is 0.
func (c *Conn) SetTimeout(d time.Duration) {
	var deadline time.Time
	if d > 0 {
		deadline = time.Now().Add(d)
	}
	c.socket.SetDeadline(deadline)
}

// ReadFrame returns the next frame, which is the caller's to keep.
func (c *Conn) ReadFrame() ([]byte, error) { return c.readFrame(MaxFrameBytes) }

// WatchFrame is ReadFrame, and calls arrived as each few bytes come.
func (c *Conn) WatchFrame(arrived func()) ([]byte, error) {
	c.socket.arrived = arrived
	defer func() { c.socket.arrived = nil }()
	return c.ReadFrame()
}

func (c *Conn) readFrame(maxBytes uint32) ([]byte, error) {
	header, err := c.reader.Peek(lengthBytes)
	if err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(header)
	if size > maxBytes {
		return nil, fmt.Errorf("a frame of %d bytes is too large", size)
	}
	c.reader.Discard(lengthBytes)
	frame := make([]byte, size)
	if _, err := io.ReadFull(c.reader, frame); err != nil {
		return nil, err
	}
	if err := c.peer.check(); err != nil {
		return nil, err
	}
	return frame, nil
}

// WriteFrame sends one frame.
func (c *Conn) WriteFrame(frame []byte) error {
	if len(frame) > MaxFrameBytes {
		return fmt.Errorf("a frame of %d bytes is too large", len(frame))
	}
	if len(frame) > writeStepBytes { // A second write costs less than a copy.
		if err := c.write(binary.BigEndian.AppendUint32(nil, uint32(len(frame)))); err != nil {
			return err
		}
		return c.write(frame)
	}
	framed := binary.BigEndian.AppendUint32(make([]byte, 0, lengthBytes+len(frame)), uint32(len(frame)))
	return c.write(append(framed, frame...))
}

func (c *Conn) write(data []byte) (err error) {
	err = c.peer.check()
	for s := c.socket; len(data) > 0 && err == nil; {
		step := min(len(data), writeStepBytes)
		s.corked, s.held = true, s.held[:0]
		_, err = c.tls.Write(data[:step])
		s.corked, data = false, data[step:]
		if err == nil {
			err = s.flush()
		}
	}
	return err
}

// Close ends the connection, and any read or write in progress.
func (c *Conn) Close() {
	c.forget()
	c.socket.Close()
}
