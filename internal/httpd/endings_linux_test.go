package httpd

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
)

// withFullSocket runs a test on a client that has yet to read a large answer, from the Handler and from the Batcher.
func withFullSocket(t *testing.T, test func(t *testing.T, p pair, c phone, answer string)) {
	large := strings.Repeat("0123456789", 1<<18)
	for _, from := range []string{"handler", "batcher"} {
		t.Run(from, func(t *testing.T) {
			p := serveWith(t, Config{
				Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, large) }),
				Batcher: batcherFunc(func(_ *Request, call Call) func() {
					if from == "handler" {
						return nil
					}
					return func() { go call.Answer(http.StatusOK, nil, []byte(large)) }
				}),
			})
			c := p.dial(p.ours)
			c.send(get("/"))
			p.awaitConn("its socket to fill", func(c *conn) bool { return len(c.unsent) > 0 })
			test(t, p, c, "200 "+large)
		})
	}
}

// awaitConn waits for the server's only connection.
func (p pair) awaitConn(what string, holds func(*conn) bool) {
	eventually(p.t, what, func() bool {
		c := p.table.all()[0]
		c.mu.Lock()
		defer c.mu.Unlock()
		return holds(c)
	})
}

func TestAResetEndsAWriteToAFullSocket(t *testing.T) {
	withFullSocket(t, func(t *testing.T, p pair, c phone, _ string) {
		socket := c.NetConn().(*net.TCPConn)
		socket.SetLinger(0)
		socket.Close()
		eventually(t, "its room to be given back", func() bool { return p.Usage().Connections == 0 && p.unsent.Held() == 0 })
	})
}

func TestAClientThatHasClosedItsSendingHalfEmptiesAFullSocket(t *testing.T) {
	withFullSocket(t, func(t *testing.T, p pair, c phone, answer string) {
		c.NetConn().(*net.TCPConn).CloseWrite()
		p.awaitConn("its half to close", func(c *conn) bool { return c.hungUp })
		if heard := c.hear(); heard != answer {
			t.Errorf("it heard %d bytes of %d", len(heard), len(answer))
		}
	})
}

func TestAnEndThatCameWithTheLastBytesIsRead(t *testing.T) {
	d := newDesk(t, 0)
	c := d.dial(d.ours)
	c.send(get("/first"))
	first := <-d.calls
	c.send(get("/last"))
	c.NetConn().(*net.TCPConn).CloseWrite()
	d.awaitConn("its half to close", func(c *conn) bool { return c.hungUp })
	first.Answer(http.StatusOK, nil, []byte("first"))
	(<-d.calls).Answer(http.StatusOK, nil, []byte("last"))
	if heard := c.hear() + ", " + c.hear(); heard != "200 first, 200 last" {
		t.Errorf("it heard %s", heard)
	}
	eventually(t, "the connection to end", func() bool { return d.Usage().Connections == 0 })
}
