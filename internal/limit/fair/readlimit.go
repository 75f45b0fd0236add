package fair

import (
	"errors"
	"io"
	"net"
)

const (
	// handshakeBytes is four times what one node sends another in a handshake.
	handshakeBytes = 8 << 10
	// recordBytes is one record of TLS, with some room for the small ones that carry no data.
	recordBytes = 18 << 10
)

var errReadLimitSpent = errors.New("too much has come that is not data")

// A ReadLimit goes beneath TLS, and bounds what that reads without giving out any data. Unchecked, it
// gathers 256 KiB of certificates from anyone, at any time, and in a handshake parses them into seventy times that.
type ReadLimit struct {
	net.Conn
	left int
}

// NewReadLimit allows a socket enough for a handshake between nodes.
func NewReadLimit(socket net.Conn) *ReadLimit { return &ReadLimit{socket, handshakeBytes} }

func (r *ReadLimit) Read(into []byte) (int, error) {
	if r.left == 0 {
		return 0, errReadLimitSpent
	}
	n, err := r.Conn.Read(into[:min(len(into), r.left)])
	r.left -= n
	return n, err
}

// Renewing returns the way to read TLS after its handshake. Each read renews the limit.
func (r *ReadLimit) Renewing(aboveTLS io.Reader) io.Reader { return renewing{r, aboveTLS} }

type renewing struct {
	limit    *ReadLimit
	aboveTLS io.Reader
}

func (r renewing) Read(into []byte) (int, error) {
	r.limit.left = recordBytes
	return r.aboveTLS.Read(into)
}
