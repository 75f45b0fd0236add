package httpd

import (
	"encoding/binary"
	"errors"
	"io"
)

// A session is a connection's TLS, as bytes in and bytes out. Its methods are called one at a
// time, and never wait. Whatever it has to send it writes to wire, which takes all and cannot fail.
type session interface {
	// Open takes one record from the front of raw, which it may overwrite. The record may hold no data. It returns
	// errShort if more must be read first, and io.EOF if the client has said that it is done. Other errors are final too.
	Open(raw []byte, wire io.Writer) (data, rest []byte, err error)
	Seal(data []byte, wire io.Writer)
	// Close tells the client that no more will come. If wire is nil, it only frees what the session holds.
	Close(wire io.Writer)
	Stage() stage
	// Held is how many bytes it keeps beyond what an idle phone's does.
	Held() int64
}

// A stage is how far a session has come.
type stage uint8

const (
	// exchangingKeys is the costly part. Open then needs a turn at a core.
	exchangingKeys stage = iota
	awaitingFinished
	speaksHTTP1
	speaksHTTP2
)

// From RFC 8446.
const (
	handshakeContent  = 22
	recordHeaderBytes = 5
	maxRecordData     = 16 << 10
	maxRecordBytes    = recordHeaderBytes + maxRecordData + 256
)

var (
	errShort      = errors.New("the record has not all come")
	errLongRecord = errors.New("the record is too long")
	errNotTLS     = errors.New("the client does not speak TLS")
)

// cutRecord returns the first record of raw.
func cutRecord(raw []byte) (record, rest []byte, err error) {
	if len(raw) < recordHeaderBytes {
		return nil, raw, errShort
	}
	switch length := recordHeaderBytes + int(binary.BigEndian.Uint16(raw[3:])); {
	case length > maxRecordBytes:
		return nil, raw, errLongRecord
	case length > len(raw):
		return nil, raw, errShort
	default:
		return raw[:length], raw[length:], nil
	}
}

// beginSession chooses a connection's TLS, once all that has come includes a whole record. It runs in a turn.
func (c *conn) beginSession() error {
	raw := c.inbox.raw()
	if len(raw) > 0 && raw[0] != handshakeContent {
		return errNotTLS
	}
	if _, _, err := cutRecord(raw); err != nil {
		return err
	}
	s := c.loop.server
	if c.session = s.own.accept(raw, c.wire()); c.session != nil {
		c.inbox.rawFrom += len(raw)
	} else {
		c.session = s.standard.newSession()
	}
	return nil
}
