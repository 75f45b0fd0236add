package phone

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
)

// An http1 connection is written and read by whoever makes the request. Between requests
// it has no goroutine and no buffer, so one process can hold thousands cheaply.
type http1 struct {
	*socket
	tls  net.Conn
	at   int
	used bool
}

var (
	requestBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}
	readers        = sync.Pool{New: func() any { return bufio.NewReader(nil) }}
)

func (c *http1) shared() bool { return false }
func (c *http1) node() int    { return c.at }

func (c *http1) roundTrip(ctx context.Context, r request, done func()) (*http.Response, error) {
	e := &exchange{ctx: ctx, conn: c, done: done, reader: readers.Get().(*bufio.Reader)}
	e.reader.Reset(c.tls)
	e.stopWatching = context.AfterFunc(ctx, c.close)
	err := c.send(r)
	if err == nil {
		_, err = e.reader.Peek(1)
	}
	if err != nil && c.used {
		err = errStale
	}
	var response *http.Response
	if err == nil {
		response, err = http.ReadResponse(e.reader, nil)
	}
	if err != nil {
		e.end(err)
		return nil, e.err
	}
	c.used = true
	e.body = response.Body
	e.last = response.Close
	if response.Body == http.NoBody {
		e.end(io.EOF)
	}
	response.Body = e
	return response, nil
}

// send writes a request in one record, as Chromium does when the body is small.
func (c *http1) send(r request) error {
	text := requestBuffers.Get().(*bytes.Buffer)
	defer requestBuffers.Put(text)
	text.Reset()
	write := func(parts ...string) {
		for _, part := range parts {
			text.WriteString(part)
		}
	}
	write(r.method, " ", r.path, " HTTP/1.1\r\nHost: ", r.host, "\r\nConnection: keep-alive\r\n")
	if r.body != nil {
		write("Content-Length: ", strconv.Itoa(len(r.body)), "\r\n")
	}
	for name, values := range r.header {
		for _, value := range values {
			write(name, ": ", value, "\r\n")
		}
	}
	write("\r\n")
	text.Write(r.body)
	_, err := c.tls.Write(text.Bytes())
	return err
}

// An exchange is one request's hold on a connection, and the body of its response.
// It is not safe for concurrent use: end its context to interrupt it.
type exchange struct {
	ctx          context.Context
	stopWatching func() bool
	conn         *http1
	done         func()
	reader       *bufio.Reader
	body         io.Reader
	// last means that the node will close the connection after this response.
	last bool
	// err is what ended it, and io.EOF if the whole body came.
	err error
}

func (e *exchange) Read(p []byte) (int, error) {
	if e.err != nil {
		return 0, e.err
	}
	n, err := e.body.Read(p)
	if err != nil {
		e.end(err)
	}
	return n, e.err
}

func (e *exchange) Close() error {
	if e.err == nil {
		e.end(http.ErrBodyReadAfterClose)
	}
	return nil
}

// end keeps the connection only if the response was read to its end, and nothing follows it.
func (e *exchange) end(why error) {
	whole := why == io.EOF && e.body != nil
	interrupted := !e.stopWatching()
	reusable := whole && !interrupted && !e.last && e.reader.Buffered() == 0
	e.err = why
	if !whole {
		e.err = cmp.Or(e.ctx.Err(), why)
	}
	e.reader.Reset(nil)
	readers.Put(e.reader)
	if reusable {
		e.done()
	} else {
		e.conn.close()
	}
}
