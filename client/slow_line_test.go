package client

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelsound.coop/islandline/charter/chartertest"
)

// A slowConn shares a line of 32 kbit/s with others, a packet at a time.
type slowConn struct {
	net.Conn
	line chan bool
}

func (c slowConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into[:min(len(into), 1400)])
	c.line <- true
	time.Sleep(time.Duration(n) * time.Second / 4000)
	<-c.line
	return n, err
}

type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, open := <-l; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error   { close(l); return nil }
func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// overASlowLine runs a test in simulated time, and wants a thousand lines to be asked for only once.
func overASlowLine(t *testing.T, send func(http.ResponseWriter, []Line), read func(context.Context, *Client) int) {
	lender := httptest.NewUnstartedServer(nil)
	lender.EnableHTTP2 = true
	lender.StartTLS()
	lender.Close()
	lines := make([]Line, 1000)
	for i := range lines {
		lines[i] = Line{Seq: uint64(i + 1), Kind: KindReceived, Memo: fmt.Sprintf("%140d", i)}
	}
	synctest.Test(t, func(t *testing.T) {
		var asked atomic.Int64
		server := &http.Server{TLSConfig: lender.TLS, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/readyz" {
				asked.Add(1)
				send(w, lines)
			}
		})}
		listener, line := make(pipeListener), make(chan bool, 1)
		go server.ServeTLS(listener, "", "")
		c, err := New(Config{Charter: chartertest.New("slow", 1).Charter, Region: 1, Nodes: []string{"a.test:1", "b.test:1", "c.test:1"}})
		if err != nil {
			t.Fatal(err)
		}
		for i, n := range c.nodes.all {
			n.wires.idle.close()
			n.wires.shared.TLSClientConfig = &tls.Config{InsecureSkipVerify: true}
			n.wires.shared.DialContext = func(context.Context, string, string) (net.Conn, error) {
				near, far := net.Pipe()
				listener <- far
				return watchedConn{slowConn{near, line}, n.wires.traffic}, nil
			}
			if _, err := c.Pin(i).findNode(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		if got := read(ctx, c); got != len(lines) || asked.Load() != 1 {
			t.Errorf("%d lines came, in %d requests", got, asked.Load())
		}
		cancel()
		time.Sleep(time.Hour) // The idle connections close.
		server.Close()
	})
}

func TestAPageThatIsArrivingSlowlyIsNotAskedForAgain(t *testing.T) {
	overASlowLine(t, func(w http.ResponseWriter, lines []Line) {
		json.NewEncoder(w).Encode(HistoryPage{Lines: lines})
	}, func(ctx context.Context, c *Client) int {
		page, _ := c.History(ctx, 1, HistoryQuery{Limit: MaxPage})
		return len(page.Lines)
	})
}

func TestAFeedThatIsArrivingSlowlyIsNotSilent(t *testing.T) {
	overASlowLine(t, func(w http.ResponseWriter, lines []Line) {
		var events []byte
		for _, line := range lines {
			text, _ := json.Marshal(line)
			events = fmt.Appendf(events, "data: %s\n\n", text)
		}
		w.Write(events)
	}, func(ctx context.Context, c *Client) (count int) {
		for _, err := range c.Feed(ctx, 1, 0) {
			if count++; err != nil || count == 1000 {
				break
			}
		}
		return count
	})
}
