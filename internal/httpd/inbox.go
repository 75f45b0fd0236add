package httpd

import (
	"errors"
	"io"
	"net/netip"
	"sync"

	"kestrelsound.coop/islandline/internal/httpd/poller"
)

const (
	// inboxBytes holds the longest record of TLS.
	inboxBytes = 18 << 10
	// A record with no data may ask for new keys and a reply, and one read could bring
	// hundreds, while the loop waited. maxEmptyRecords is for one read. An honest client sends one at most.
	maxEmptyRecords = 8
)

var errEmptyRecords = errors.New("too many records at once carry no data")

// An inbox holds what has been read from a socket: first data that nobody has taken, and later part of a
// record. Records are opened where they lie. A connection has one only while it is not empty, so it may be nil.
type inbox struct {
	dataFrom, dataTo, rawFrom, rawTo int
	bytes                            [inboxBytes - 32]byte
}

var inboxes = sync.Pool{New: func() any { return new(inbox) }}

func (in *inbox) isDry() bool  { return in == nil || in.dataFrom == in.dataTo }
func (in *inbox) data() []byte { return in.bytes[in.dataFrom:in.dataTo] }
func (in *inbox) raw() []byte  { return in.bytes[in.rawFrom:in.rawTo] }

func (in *inbox) recycle() {
	if in != nil {
		in.dataFrom, in.dataTo, in.rawFrom, in.rawTo = 0, 0, 0, 0
		inboxes.Put(in)
	}
}

func (c *conn) canRead() bool { return c.readable && !c.ended && !c.dropped.Load() }

// receive reads the socket once, and opens the whole records. It needs canRead, and a dry inbox.
func (c *conn) receive() {
	c.owed.Add(int64(c.fill()))
	c.openRecords()
}

// fill returns how many bytes it has read.
func (c *conn) fill() int {
	if c.inbox == nil {
		c.inbox = inboxes.Get().(*inbox)
	}
	in := c.inbox
	in.dataFrom, in.dataTo, in.rawFrom, in.rawTo = 0, 0, 0, copy(in.bytes[:], in.raw())
	room := in.bytes[in.rawTo:]
	n, err := c.socket.Read(room)
	in.rawTo += n
	c.readable = n == len(room) || n > 0 && c.hungUp // The end is announced only once.
	c.ended = err != nil && err != poller.ErrWouldWait
	return n
}

func (c *conn) openRecords() {
	if err := c.openWholeRecords(); err != nil && err != errShort {
		c.ended = true
		c.logFailure(err)
	}
	c.consume(0)
}

func (c *conn) openWholeRecords() error {
	for in, empty := c.inbox, 0; len(in.raw()) > 0; {
		isEstablished := c.session.Stage() >= speaksHTTP1
		data, rest, err := c.session.Open(in.raw(), c.wire())
		if err != nil {
			return err
		}
		in.dataTo += copy(in.bytes[in.dataTo:], data)
		in.rawFrom = in.rawTo - len(rest)
		if isEstablished && len(data) == 0 {
			c.owed.Add(emptyRecordCost)
			if empty++; empty > maxEmptyRecords {
				return errEmptyRecords
			}
		}
	}
	return nil
}

func (c *conn) logFailure(err error) {
	if err != io.EOF {
		c.loop.server.config.Log.Debug("TLS failed", "from", netip.Prefix(c.host), "error", err)
	}
}

// consume takes data from the inbox, and gives that back once it is empty.
func (c *conn) consume(bytes int) {
	in := c.inbox
	if in.dataFrom += bytes; in.isDry() && len(in.raw()) == 0 {
		in.recycle()
		c.inbox = nil
	}
}
