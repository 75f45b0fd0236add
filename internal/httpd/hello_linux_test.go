package httpd

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"syscall"
	"testing"
	"time"
)

// A cutConn leaves its first write, the hello, for the test to send.
type cutConn struct {
	net.Conn
	hello    chan []byte
	hasGiven bool
}

func (c *cutConn) Write(data []byte) (int, error) {
	if c.hasGiven {
		return c.Conn.Write(data)
	}
	c.hasGiven = true
	c.hello <- bytes.Clone(data)
	return len(data), nil
}

// dialCut returns a connection, and the hello that it has yet to send. Its handshake ends after that.
func (p pair) dialCut(name string) (raw net.Conn, hello []byte, greeted <-chan error) {
	raw, err := net.Dial("tcp", p.ours)
	if err != nil {
		p.t.Fatal(err)
	}
	p.t.Cleanup(func() { raw.Close() })
	conn, ended := &cutConn{Conn: raw, hello: make(chan []byte)}, make(chan error, 1)
	go func() { ended <- tls.Client(conn, &tls.Config{InsecureSkipVerify: true, ServerName: name}).Handshake() }()
	return raw, <-conn.hello, ended
}

// only waits until the server's one connection is as wanted, under its lock.
func (p pair) only(what string, is func(*conn) bool) {
	p.t.Helper()
	eventually(p.t, what, func() bool {
		all := p.table.all()
		if len(all) != 1 {
			return false
		}
		c := all[0]
		c.mu.Lock()
		defer c.mu.Unlock()
		return !c.isShut() && is(c)
	})
}

// sendSeen returns once the server has looked at a piece of a hello.
func (p pair) sendSeen(raw net.Conn, piece []byte) {
	p.t.Helper()
	var looks uint8
	if len(p.table.all()) > 0 {
		p.only("the connection", func(c *conn) bool { looks = c.cutLooks; return true })
	}
	raw.Write(piece)
	p.only("a look at the piece", func(c *conn) bool { return c.cutLooks != looks || c.state == dialling })
}

// atPortable returns the server at an address that takes the portable way.
func (p pair) atPortable() pair {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		p.t.Fatal(err)
	}
	go p.Serve(struct{ net.Listener }{listener})
	p.ours = listener.Addr().String()
	return p
}

func TestAHedgeIsKnownWhereverItsHelloIsCut(t *testing.T) {
	for way, at := range map[string]func(pair) pair{"kernel": func(p pair) pair { return p }, "portable": pair.atPortable} {
		for where, cut := range map[string]func(name, length int) int{
			"in the header":   func(_, _ int) int { return 2 },
			"before the name": func(name, _ int) int { return name - 20 },
			"in the label":    func(name, _ int) int { return name + 3 },
			"in the name":     func(name, _ int) int { return name + len(hedgeName) - 1 },
			"near the end":    func(_, length int) int { return length - 1 },
		} {
			t.Run(way+", "+where, func(t *testing.T) {
				p := at(serve(t, 8, echo))
				p.stopClock()
				unjam := p.jam()
				raw, hello, greeted := p.dialCut(hedgeName)
				first := cut(bytes.Index(hello, []byte(hedgeName)), len(hello))
				p.sendSeen(raw, hello[:first])
				if u := p.Usage(); u.DialsWaiting+u.DialsHeld > 0 || p.busy.Held() > 0 {
					t.Errorf("part of a hello holds %d bytes, and %+v", p.busy.Held(), u)
				}
				raw.Write(hello[first:])
				p.only("it to be at the door", func(c *conn) bool { return c.state == dialling })
				if u := p.Usage(); u.DialsHeld != 1 {
					t.Errorf("it passed for a first dial: %+v", u)
				}
				if unjam(); <-greeted != nil {
					t.Error("it was not greeted")
				}
			})
		}
	}
}

func TestAHelloThatIsDribbledWaitsForTurnsAndIsKnownAllTheSame(t *testing.T) {
	p := serve(t, 8, echo)
	p.stopClock()
	unjam := p.jam()
	raw, hello, greeted := p.dialCut(hedgeName)
	sent := 0
	for ; p.Usage().DialsWaiting == 0; sent++ {
		if sent == freeLooks {
			t.Fatal("the loop looks at every byte")
		}
		p.sendSeen(raw, hello[sent:sent+1])
	}
	raw.Write(hello[sent:])
	p.only("the rest", func(c *conn) bool { n, _ := c.socket.Peek(make([]byte, len(hello))); return n == len(hello) })
	dial, _, _ := p.dials.next(true)
	p.dials.greet(dial)
	eventually(t, "it to be back, as a hedge", func() bool { return p.Usage().DialsHeld == 1 })
	if unjam(); <-greeted != nil {
		t.Error("it was not greeted")
	}
}

func TestPartOfAHelloHoldsNobodyUpAndEndsWithItsClientOrItsTime(t *testing.T) {
	for name, end := range map[string]func(pair, net.Conn){
		"a hang-up": func(_ pair, raw net.Conn) { raw.(*net.TCPConn).CloseWrite() },
		"silence": func(p pair, _ net.Conn) {
			p.only("its deadline", func(c *conn) bool {
				if c.wait.until == 0 || c.wait.until > p.table.after(headTime) {
					return false
				}
				c.allow(0, c.wait.then)
				return true
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := serve(t, 8, echo)
			raw, hello, _ := p.dialCut(hedgeName)
			p.sendSeen(raw, hello[:100])
			member := p.dial(p.ours)
			if answer := member.ask("/"); answer[0] != '2' {
				t.Errorf("a member heard %s", answer)
			}
			member.Close()
			eventually(t, "the member to go", func() bool { return len(p.table.all()) == 1 })
			end(p, raw)
			eventually(t, "its room to be given back", func() bool { return p.Usage().Connections == 0 })
		})
	}
}

func TestTheWaitAtTheDoorIsNotChargedToAHelloThatWasCutButItsOwnSlownessIs(t *testing.T) {
	p := serve(t, 8, echo)
	p.stopClock()
	defer p.jam()()
	raw, hello, _ := p.dialCut("skerry.test")
	p.sendSeen(raw, hello[:100])
	const slowness = time.Second
	p.only("it to have been slow", func(c *conn) bool { c.wait.until -= instant(slowness); return true })
	raw.Write(hello[100:])
	p.only("its clock to stop at the door", func(c *conn) bool { return c.state == dialling && c.wait.until == 0 })
	p.only("the rest of its time", func(c *conn) bool {
		c.awaitHandshake(dialling)
		return c.wait.until <= p.table.after(headTime-slowness)
	})
}

func TestASwampedDoorTurnsAwayAHedgeWhoseHelloWasCutAsItDoesAnother(t *testing.T) {
	p := serve(t, 8, echo).stalled(2 * time.Second)
	p.dials.loopsBehind.Add(1)
	raw, hello, greeted := p.dialCut(hedgeName)
	p.sendSeen(raw, hello[:20])
	raw.Write(hello[20:])
	if err := <-greeted; !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("it heard %v", err)
	}
	p.wantNoTurns()
}
