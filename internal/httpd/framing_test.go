package httpd

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/internal/limit/schedule"
)

// A recording is a proxy's client that has said all that it will, and hears nothing.
type recording struct {
	net.Conn
	said   io.Reader
	closed chan struct{}
}

var proxy = netip.MustParseAddrPort("127.0.0.1:1")

func (r recording) Read(into []byte) (int, error) { return r.said.Read(into) }
func (recording) Write(data []byte) (int, error)  { return len(data), nil }
func (r recording) Close() error                  { close(r.closed); return nil }
func (recording) RemoteAddr() net.Addr            { return net.TCPAddrFromAddrPort(proxy) }

func describe(r *http.Request) (request string, whole bool) {
	body, err := io.ReadAll(r.Body)
	return fmt.Sprintf("%s %s %q", r.Method, r.RequestURI, body), err == nil
}

// cutByNetHTTP returns the requests that come before the first that it cannot read.
func cutByNetHTTP(arrived []byte) (requests []string) {
	in := bufio.NewReader(bytes.NewReader(arrived))
	for {
		for next, _ := in.Peek(1); bytes.ContainsAny(next, "\r\n"); next, _ = in.Peek(1) {
			in.Discard(1) // Empty lines may come before a request.
		}
		r, err := http.ReadRequest(in)
		if err != nil {
			return requests
		}
		request, whole := describe(r)
		if !whole {
			return requests
		}
		requests = append(requests, request)
	}
}

// The two are strict about different things, so either may stop first.
func FuzzRequestsAreCutWhereNetHTTPWouldCutThem(f *testing.F) {
	const head = "POST /pay HTTP/1.1\r\nHost: r1\r\n"
	for _, first := range []string{
		post("{}"), post("{}", "Expect: 100-continue"), post("{}", "Transfer-Encoding: identity"),
		head + "Content-Length: 3\r\n\r\n{}",
		head + "Content-Length: 2\n\n{}",
		head + "Content-Length: 2\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
		head + "Transfer-Encoding: chunked\r\n\r\n2;x=y\r\n{}\r\n0\r\nTrace: 1\r\n\r\n",
		"POST /pay HTTP/1.0\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n",
		"GET / HTTP/1.1\r\nHost: r1\r\nContent-Length: 2\r\n\r\n{}",
		"HEAD / HTTP/1.1\r\nHost: r1\r\nContent-Length: 2\r\n\r\n{}",
	} {
		f.Add([]byte(first + post("money") + get("/b")))
		f.Add([]byte(first))
	}
	var ours []string
	batcher := batcherFunc(func(r *Request, call Call) func() {
		if _, err := url.ParseRequestURI(string(r.Target)); err != nil {
			return nil
		}
		ours = append(ours, fmt.Sprintf("%s %s %q", r.Method, r.Target, r.Body))
		return func() { call.Answer(http.StatusOK, nil, nil) }
	})
	s := New(Config{Cores: schedule.NewTurns(1), Batcher: batcher, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if request, whole := describe(r); whole {
			ours = append(ours, request)
		}
	})})
	defer s.Shutdown(f.Context())
	listener := newDoorway()
	go s.Serve(FromProxies(listener, []netip.Addr{proxy.Addr()}))
	f.Fuzz(func(t *testing.T, arrived []byte) {
		ours = nil
		header := strings.NewReader("PROXY TCP4 192.0.2.7 192.0.2.1 5555 443\r\n")
		client := recording{said: io.MultiReader(header, bytes.NewReader(arrived)), closed: make(chan struct{})}
		listener.conns <- client
		<-client.closed
		eventually(t, "the last request to end", func() bool { return s.Usage().Connections == 0 })
		theirs := cutByNetHTTP(arrived)
		if both := min(len(ours), len(theirs)); !slices.Equal(ours[:both], theirs[:both]) {
			t.Errorf("got  %q\nwant %q", ours, theirs)
		}
		if len(ours) > len(theirs)+1 {
			t.Errorf("it read on after a request that net/http refuses: %q", ours)
		}
	})
}
