package httpd

import (
	"errors"
	"io"
	"sync"

	"kestrelsound.coop/islandline/internal/limit/fair"
)

// What a client can make each thing hold, in buffers, tables and stacks.
const (
	// visitBytes is for a handshake, or for HTTP/1.1 until the connection is parked.
	visitBytes = 48 << 10
	// A hello is kept until the handshake ends, parsed into up to helloSwelling times its size.
	// visitBytes includes that for ordinaryHelloBytes, which is more than a browser sends.
	ordinaryHelloBytes = 3 << 10
	helloSwelling      = 10
	// http2Bytes is for as long as the connection lasts, and streamBytes for each of its streams.
	http2Bytes  = 96 << 10
	streamBytes = 32 << 10
	// ordinaryTLSBytes is more than a phone needs, and is left to the limit on connections.
	ordinaryTLSBytes = 16 << 10
)

// maxWithheld is one record of TLS, with some room for the small ones that carry no data.
const maxWithheld = 18 << 10

var errWithheld = errors.New("too much has come that is not data")

// A footprint counts a connection's memory against maxBusy. A parked connection that has
// only ever sent a little counts for nothing, and so is not evicted for memory.
type footprint struct {
	mu sync.Mutex
	// serving is what its protocol holds now.
	serving int64
	// TLS never shrinks its buffers. widest is the most that it has asked for in one read. withheld
	// is what it has read since it last gave anything out, and is gathering into a record or a message.
	widest, withheld, mostWithheld int

	permit *fair.Permit[fair.Host]
}

// hold says how much the connection's protocol holds from now on.
func (c *conn) hold(bytes int64) {
	f := &c.footprint
	f.mu.Lock()
	defer f.mu.Unlock()
	f.serving = bytes
	c.weigh()
}

// readSocket is how TLS reads. Unchecked, it would gather a quarter of a megabyte for a
// message of the handshake, even once that is over.
func (c *conn) readSocket(into []byte) (int, error) {
	f := &c.footprint
	if f.withheld > maxWithheld {
		return 0, errWithheld
	}
	if len(into) > f.widest || f.withheld > f.mostWithheld {
		f.mu.Lock()
		f.widest = max(f.widest, len(into))
		f.mostWithheld = max(f.mostWithheld, f.withheld)
		c.weigh()
		f.mu.Unlock()
	}
	n, err := c.Conn.Read(into)
	f.withheld += n
	return n, err
}

// readData is how all else reads.
func (c *conn) readData(aboveTLS io.Reader, into []byte) (int, error) {
	n, err := aboveTLS.Read(into)
	if n > 0 {
		c.footprint.withheld = 0
	}
	return n, err
}

// weigh needs the footprint's lock.
func (c *conn) weigh() {
	f := &c.footprint
	bytes := f.serving
	if buffers := 2 * (f.widest + f.mostWithheld); buffers > ordinaryTLSBytes { // They grow by doubling.
		bytes += int64(buffers)
	}
	busy := c.server.busy
	switch wanted := bytes > 0 && !c.closed.Load(); {
	case wanted && f.permit == nil:
		f.permit = busy.Enter(c.host, bytes, c.drop)
	case wanted:
		busy.Resize(f.permit, bytes)
	case f.permit != nil:
		busy.Leave(f.permit)
		f.permit = nil
	}
}
