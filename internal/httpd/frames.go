package httpd

import (
	"encoding/binary"
	"net"
	"sync"
	"time"

	"kestrelsound.coop/islandline/internal/lobby"
)

// From RFC 9113.
const (
	preface          = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	frameHeaderBytes = 9
	headersFrame     = 1
)

// frames is an HTTP/2 connection as net/http sees it. It counts each stream as a request
// from the frame that opens it. The Handler could not: net/http answers a faulty request
// itself, from a goroutine that waits for as long as the client reads nothing.
type frames struct {
	net.Conn // above TLS
	conn     *conn

	// These belong to whoever reads.
	payload int    // bytes until the next header
	header  []byte // so far
	newest  uint32 // stream

	mu sync.Mutex
	// awaited has a seat for each stream that has yet to reach the Handler. If that lasts,
	// overdue drops the connection, and with it the bodies that nothing is going to read.
	awaited []*lobby.Seat[lobby.Host]
	overdue *time.Timer
	closed  bool
}

func newFrames(c *conn) *frames {
	f := &frames{Conn: c.tls, conn: c, payload: len(preface), overdue: time.AfterFunc(headTime, c.drop)}
	f.overdue.Stop()
	return f
}

func (f *frames) Read(into []byte) (int, error) {
	n, err := f.Conn.Read(into)
	for rest := into[:n]; len(rest) > 0; {
		if f.payload > 0 {
			skipped := min(f.payload, len(rest))
			f.payload -= skipped
			rest = rest[skipped:]
			continue
		}
		f.header = append(f.header, rest[0])
		rest = rest[1:]
		if len(f.header) == frameHeaderBytes {
			f.endHeader()
		}
	}
	return n, err
}

// endHeader reads three bytes of length, a kind, some flags, and 31 bits that name a stream.
func (f *frames) endHeader() {
	f.payload = int(binary.BigEndian.Uint32(f.header) >> 8)
	stream := binary.BigEndian.Uint32(f.header[5:]) &^ (1 << 31)
	if f.header[3] == headersFrame && stream > f.newest {
		f.newest = stream
		f.conn.charge(requestCost)
		f.await()
	}
	f.conn.charge(frameCost)
	f.header = f.header[:0]
}

func (f *frames) await() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return
	}
	if len(f.awaited) == 0 {
		f.overdue.Reset(headTime)
	}
	f.awaited = append(f.awaited, f.conn.server.requests.Enter(f.conn.host, 1, f.conn.drop))
}

// arrive notes that a stream has reached the Handler, where it is counted like any request.
func (f *frames) arrive() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.keepAwaiting(max(len(f.awaited)-1, 0))
}

func (f *frames) keepAwaiting(streams int) {
	for _, seat := range f.awaited[streams:] {
		f.conn.server.requests.Leave(seat)
	}
	clear(f.awaited[streams:])
	f.awaited = f.awaited[:streams]
	if streams == 0 {
		f.overdue.Stop()
	}
}

func (f *frames) Close() error {
	f.mu.Lock()
	f.closed = true
	f.keepAwaiting(0)
	f.mu.Unlock()
	return f.Conn.Close()
}
