package tls13

import (
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"io"
	"slices"
	"sync/atomic"
)

// The alerts of RFC 8446, 6, that this package sends or heeds.
const (
	closeNotify       tls.AlertError = 0
	unexpectedMessage tls.AlertError = 10
	badRecordMAC      tls.AlertError = 20
	recordOverflow    tls.AlertError = 22
	illegalParameter  tls.AlertError = 47
	decodeError       tls.AlertError = 50
	decryptError      tls.AlertError = 51
	protocolVersion   tls.AlertError = 70
	userCanceled      tls.AlertError = 90
)

const (
	// maxUseless bounds the records in a row that bring no data, and so the work that they can ask for.
	// It leaves room for a Finished that comes a few bytes at a time.
	maxUseless = 16
	// recordsForAKey is under the 2^24.5 that AES-GCM is good for (5.5).
	recordsForAKey = 1 << 24

	messageHeaderBytes = 4
)

var errClientAlert = errors.New("the client ended TLS with an alert")

// A Conn protects one connection's records. One Open may run at the same time as one Seal or SealClose.
type Conn struct {
	in, out direction
	// failure is what every Open returns after a first one has failed.
	failure error
	// wanted is the Finished that the client owes, until it has come.
	wanted secret
	// message gathers the client's Finished or KeyUpdate, which may come in pieces.
	message  [messageHeaderBytes + sha256.Size]byte
	gathered uint8
	useless  uint8

	established, closed bool
	// updateOwed passes the client's request for new keys from Open to Seal.
	updateOwed atomic.Bool
}

func newConn(suite uint16, secrets schedule) *Conn {
	c := &Conn{in: direction{suite: suite}, out: direction{suite: suite}}
	c.in.setKeys(secrets.client)
	c.out.setKeys(secrets.server)
	return c
}

// awaitFinished follows the server's own Finished, with which the transcript ends.
func (c *Conn) awaitFinished(secrets schedule, transcript digest) {
	c.wanted = secrets.client.finished(transcript)
	c.in.traffic, c.out.traffic = secrets.application(transcript)
	c.out.setKeys(keyedBy(c.out.traffic))
}

// Established reports whether the client has finished its handshake. Only Open's caller may ask.
func (c *Conn) Established() bool { return c.established }

// Open takes one record from the front of raw, and decrypts it in place. The record may hold no data.
// It returns ErrShort if more must be read first, and io.EOF if the client has said that it is done.
// Every error but ErrShort is final, and can be given to SealClose.
func (c *Conn) Open(raw []byte) (data, rest []byte, err error) {
	length := recordLength(raw)
	switch {
	case c.failure != nil:
	case length > headerBytes+maxCiphertext:
		c.failure = recordOverflow
	case length == 0 || len(raw) < length:
		return nil, raw, ErrShort
	default:
		data, c.failure = c.take(raw[:length])
	}
	if c.failure != nil {
		return nil, nil, c.failure
	}
	return data, raw[length:], nil
}

func (c *Conn) take(record []byte) ([]byte, error) {
	if c.useless++; c.useless > maxUseless {
		return nil, unexpectedMessage
	}
	if record[0] != dataRecord {
		return nil, c.takeUnprotected(record)
	}
	if record[1] != 3 || record[2] != 3 {
		return nil, protocolVersion
	}
	kind, content, err := c.in.open(record)
	switch {
	case err != nil:
		return nil, err
	case kind == handshakeRecord && len(content) > 0:
		return nil, c.gather(content)
	case c.gathered > 0: // Nothing may come between a message's pieces.
		return nil, unexpectedMessage
	case kind == alertRecord:
		return nil, heed(content)
	case kind == dataRecord && c.established:
		if len(content) > 0 {
			c.useless = 0
		}
		return content, nil
	}
	return nil, unexpectedMessage
}

// takeUnprotected allows only the record that a client sends before its Finished, to look like TLS 1.2.
func (c *Conn) takeUnprotected(record []byte) error {
	if string(record) == "\x14\x03\x03\x00\x01\x01" && !c.established && c.gathered == 0 {
		return nil
	}
	return unexpectedMessage
}

func heed(alert []byte) error {
	switch {
	case len(alert) != 2:
		return decodeError
	case tls.AlertError(alert[1]) == closeNotify:
		return io.EOF
	case tls.AlertError(alert[1]) == userCanceled: // closeNotify follows.
		return nil
	}
	return errClientAlert
}

// gather takes a piece of a handshake message. Both kinds change the keys, so each must end with its record (5.1).
func (c *Conn) gather(piece []byte) error {
	header := "\x14\x00\x00\x20" // Finished
	if c.established {
		header = "\x18\x00\x00\x01" // KeyUpdate
	}
	whole := c.message[:messageHeaderBytes+header[3]]
	if len(piece) > len(whole[c.gathered:]) {
		return unexpectedMessage
	}
	c.gathered += uint8(copy(whole[c.gathered:], piece))
	if known := min(c.gathered, messageHeaderBytes); string(whole[:known]) != header[:known] {
		return unexpectedMessage
	}
	if int(c.gathered) < len(whole) {
		return nil
	}
	c.gathered = 0
	if c.established {
		return c.takeUpdate(whole[messageHeaderBytes])
	}
	return c.takeFinished(whole[messageHeaderBytes:])
}

func (c *Conn) takeFinished(proof []byte) error {
	if subtle.ConstantTimeCompare(proof, c.wanted[:]) != 1 {
		return decryptError
	}
	c.established = true
	c.in.setKeys(keyedBy(c.in.traffic))
	return nil
}

func (c *Conn) takeUpdate(requested byte) error {
	if requested > 1 {
		return illegalParameter
	}
	if requested == 1 {
		c.updateOwed.Store(true)
	}
	c.in.update()
	return nil
}

// Seal appends data to out, in as many records as it takes. After SealClose it appends nothing.
func (c *Conn) Seal(out, data []byte) []byte {
	if c.closed {
		return out
	}
	for piece := range slices.Chunk(data, maxContent) {
		if c.updateOwed.Swap(false) || c.out.sequence >= recordsForAKey {
			out = c.out.seal(out, handshakeRecord, []byte{keyUpdateMessage, 0, 0, 1, 0})
			c.out.update()
		}
		out = c.out.seal(out, dataRecord, piece)
	}
	return out
}

// SealClose appends the last record: the alert for an error of Open's, or else close_notify.
// Nothing may follow the client's own alert (6.2).
func (c *Conn) SealClose(out []byte, cause error) []byte {
	if c.closed {
		return out
	}
	if c.closed = true; cause == errClientAlert {
		return out
	}
	const warning, fatal = 1, 2
	if alert, ok := cause.(tls.AlertError); ok {
		return c.out.seal(out, alertRecord, []byte{fatal, byte(alert)})
	}
	return c.out.seal(out, alertRecord, []byte{warning, byte(closeNotify)})
}
