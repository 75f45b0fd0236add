package httpd

import (
	"bufio"
	"bytes"
	"net/http"

	"github.com/valyala/fasthttp"
)

// A headReader parses requests for one loop, with the parser that the Handler's requests go through.
type headReader struct {
	source   bytes.Reader
	buffered *bufio.Reader
	head     fasthttp.RequestHeader
	uri      fasthttp.URI
	request  Request
}

func newHeadReader() *headReader {
	r := new(headReader)
	r.buffered = bufio.NewReaderSize(&r.source, maxHeadBytes)
	r.request.fields = &r.head
	return r
}

// read returns nil unless data is exactly one request, with nothing about it to think over.
// So only the Handler's side refuses a request, or waits for the rest of one.
func (r *headReader) read(data []byte) *Request {
	request := &r.request
	switch {
	case bytes.HasPrefix(data, []byte("GET /")):
		request.Method = http.MethodGet
	case bytes.HasPrefix(data, []byte("POST /")):
		request.Method = http.MethodPost
	default:
		return nil
	}
	r.source.Reset(data)
	r.buffered.Reset(&r.source)
	if r.head.Read(r.buffered) != nil || !isPlain(&r.head) {
		return nil
	}
	request.Target = r.head.RequestURI()
	// The Handler's side refuses a host or a target that does not parse, and redirects a path with dots.
	if r.uri.Parse(r.head.Host(), request.Target) != nil || bytes.Contains(request.Target, []byte("/.")) {
		return nil
	}
	request.Body = data[len(data)-r.source.Len()-r.buffered.Buffered():]
	if length := len(request.Body); length > SmallBody || length != max(r.head.ContentLength(), 0) {
		return nil
	}
	return request
}

func isPlain(head *fasthttp.RequestHeader) bool {
	return head.IsHTTP11() && !head.ConnectionClose() && head.ContentLength() != chunked &&
		head.Peek("Expect") == nil && !isFaulty(head)
}

// offer reports whether the Batcher has taken what the connection has brought.
func (c *conn) offer() bool {
	l, s, in := c.loop, c.loop.server, c.inbox
	c.expectsMore.Store(false)
	if s.config.Batcher == nil || len(in.raw()) > 0 {
		return false
	}
	request := l.heads.read(in.data())
	if request == nil {
		return false
	}
	// The Call may be answered at any moment from here on, so it must find the connection ready.
	c.state, c.wait.until, c.hasAsked, c.inbox = answering, 0, true, nil
	c.weigh()
	c.touch()
	s.requests.Add(1)
	call := &call{caller: caller{c}}
	c.mu.Unlock()
	taken := s.take(request, call, c)
	c.mu.Lock()
	if !taken && !call.isOver {
		call.isOver = true // A Batcher that has panicked may have kept it.
		s.requests.Add(-1)
		c.inbox = in
		return false
	}
	in.recycle()
	c.owed.Add(requestCost)
	l.hasTaken = true
	return true
}
