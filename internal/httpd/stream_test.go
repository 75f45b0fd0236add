package httpd

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

// A timedWriter notes the deadline that is in force.
type timedWriter struct {
	http.ResponseWriter
	deadline time.Time
}

func (w *timedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *timedWriter) SetWriteDeadline(t time.Time) error {
	w.deadline = t
	return http.NewResponseController(w.ResponseWriter).SetWriteDeadline(t)
}

func TestAFeedOfHTTP2HasNoDeadlineWhileItIsQuiet(t *testing.T) {
	deadlines := make(chan time.Time, 2)
	d := desk{pair: serve(t, 0, func(w http.ResponseWriter, r *http.Request) {
		timed := &timedWriter{ResponseWriter: w}
		detach(timed, r, func(_ context.Context, send func([]byte, time.Duration) error) {
			send([]byte("first"), Stall)
			deadlines <- timed.deadline
		})
		deadlines <- timed.deadline
	})}
	if _, err := d.client("HTTP/2.0").Get("https://" + d.ours); err != nil {
		t.Fatal(err)
	}
	if quiet, last := <-deadlines, <-deadlines; !quiet.IsZero() || last.IsZero() {
		t.Errorf("between pieces the deadline is %v, and for the last frame %v", quiet, last)
	}
}

func TestAStreamThatIsAskedForByHEADEndsWithItsHead(t *testing.T) {
	for name, handler := range map[string]http.HandlerFunc{
		"flushed": echo,
		"detached": func(w http.ResponseWriter, r *http.Request) {
			detach(w, r, func(_ context.Context, send func([]byte, time.Duration) error) {
				for range 2 {
					if send([]byte("a line"), Stall) != nil {
						return
					}
				}
				t.Error("the feed went on")
			})
		},
	} {
		p := serve(t, 0, handler)
		c := p.dial(p.ours)
		c.send(strings.Replace(get("/flush"), "GET", "HEAD", 1))
		heard, _ := io.ReadAll(c)
		if head, content, whole := strings.Cut(string(heard), "\r\n\r\n"); !whole || !strings.HasPrefix(head, "HTTP/1.1 200") || content != "" {
			t.Errorf("%s: it heard %q", name, heard)
		}
	}
}

// An unendedConn fails where its socket ends, which crypto/tls would take for close_notify.
type unendedConn struct{ net.Conn }

func (c unendedConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	if n == 0 && err == io.EOF {
		err = errors.New("the socket has ended")
	}
	return n, err
}

func TestAFeedThatEndsInGoodOrderSendsCloseNotify(t *testing.T) {
	config := Config{
		Batcher: batcherFunc(func(_ *Request, call Call) func() {
			return func() { go func() { call.Stream(nil, []byte("a line"), func() {}); call.End() }() }
		}),
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			detach(w, r, func(_ context.Context, send func([]byte, time.Duration) error) { send([]byte("a line"), Stall) })
		}),
	}
	for _, p := range []pair{serveWith(t, config), serveWith(t, withOwnHandshake(t, config))} {
		for _, request := range []string{get("/"), strings.Replace(get("/"), "1.1", "1.0", 1)} {
			socket, err := net.Dial("tcp", p.ours)
			if err != nil {
				t.Fatal(err)
			}
			defer socket.Close()
			c := tls.Client(unendedConn{socket}, browser)
			io.WriteString(c, request)
			if heard, err := io.ReadAll(c); err != nil || !strings.Contains(string(heard), "a line") {
				t.Errorf("%q brought %q, and then %v", request, heard, err)
			}
		}
	}
}
