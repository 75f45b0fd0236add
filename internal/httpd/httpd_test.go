package httpd

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/httpd/door"
	"kestrelsound.coop/islandline/internal/limit/schedule"
)

// A hedge has tried a node that is there.
const hedgeName = "tried-1.node3.skerry.test"

func triedIn(hello []byte) door.Nodes {
	return door.Tried(hello, []byte("node3.skerry.test"), func(id uint64) door.Nodes { return 1 << (id - 1) })
}

// regular is more requests than a phone makes.
const regular = 8

// A pair is one handler behind a Server and behind net/http.
type pair struct {
	*Server
	t              testing.TB
	ours, standard string // addresses
}

func serve(t testing.TB, connections int, handler http.HandlerFunc) pair {
	return serveWith(t, Config{Connections: connections, Handler: handler})
}

func serveWith(t testing.TB, config Config) pair {
	standard := httptest.NewUnstartedServer(config.Handler)
	standard.Config.ErrorLog = log.New(io.Discard, "", 0)
	standard.StartTLS()
	t.Cleanup(standard.Close)
	config.Cores, config.Tried = schedule.NewTurns(1), triedIn
	if config.Certificate == nil {
		config.Certificate = func() (*tls.Certificate, error) { return &standard.TLS.Certificates[0], nil }
	}
	s := New(config)
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go s.Serve(listener)
	t.Cleanup(func() { s.Shutdown(t.Context()) }) // That context has ended, so it waits for nobody.
	return pair{s, t, listener.Addr().String(), standard.Listener.Addr().String()}
}

// A doorway is a listener whose connections a test makes itself. They take the portable way.
type doorway struct {
	conns  chan net.Conn
	closed chan struct{}
}

func newDoorway() doorway { return doorway{make(chan net.Conn, 1), make(chan struct{})} }

func (d doorway) Accept() (net.Conn, error) {
	select {
	case conn := <-d.conns:
		return conn, nil
	case <-d.closed:
		return nil, net.ErrClosed
	}
}

func (d doorway) Close() error   { close(d.closed); return nil }
func (d doorway) Addr() net.Addr { return &net.TCPAddr{} }

func (p pair) accept(conn net.Conn) {
	d := newDoorway()
	d.conns <- conn
	go p.Serve(d)
}

// A phone is one connection, written to by hand.
type phone struct {
	*tls.Conn
	in *bufio.Reader
}

var browser = &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2", "http/1.1"}}

func (p pair) dial(address string) phone {
	p.t.Helper()
	return p.dialWith(address, browser)
}

func (p pair) dialWith(address string, config *tls.Config) phone {
	p.t.Helper()
	conn, err := tls.Dial("tcp", address, config)
	if err != nil {
		p.t.Fatal(err)
	}
	p.t.Cleanup(func() { conn.NetConn().Close() })
	conn.SetDeadline(time.Now().Add(Stall / 2)) // Only so that a failure ends.
	return phone{conn, bufio.NewReader(conn)}
}

func (c phone) send(pieces ...string) {
	for _, piece := range pieces {
		io.WriteString(c, piece) // If that fails, hear does too.
	}
}

// hear returns the next response's status and body.
func (c phone) hear() string {
	response, err := http.ReadResponse(c.in, nil)
	if err != nil {
		return "nothing"
	}
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return fmt.Sprintf("%d %s, cut short", response.StatusCode, body)
	}
	return fmt.Sprintf("%d %s", response.StatusCode, body)
}

func (c phone) ask(path string) string {
	c.send(get(path))
	return c.hear()
}

func get(path string) string { return "GET " + path + " HTTP/1.1\r\nHost: r1\r\n\r\n" }

func post(body string, headers ...string) string {
	return fmt.Sprintf("POST /pay HTTP/1.1\r\nHost: r1\r\n%sContent-Length: %d\r\n\r\n%s",
		strings.Join(append(headers, ""), "\r\n"), len(body), body)
}

func eventually(t testing.TB, what string, happened func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Stall / 2); !happened(); runtime.Gosched() {
		if time.Now().After(deadline) {
			t.Fatal("waited in vain for " + what)
		}
	}
}

func echo(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/last":
		c, _ := connOf(r.Context())
		caller{c}.ExpectNoMore()
	case "/unread":
		return
	case "/flush", "/abort":
		io.WriteString(w, "first, ")
		http.NewResponseController(w).Flush()
		if r.URL.Path == "/abort" {
			panic(http.ErrAbortHandler)
		}
	case "/panic":
		panic("a bug")
	case "/feed/panic":
		detach(w, r, func(context.Context, func([]byte, time.Duration) error) { panic("a bug") })
		return
	}
	body, err := io.ReadAll(r.Body)
	fmt.Fprintf(w, "%s %s %q %q %d %q whole:%t", r.Method, r.URL.Path, r.URL.Query(), r.Header["Trace"], r.ContentLength, body, err == nil)
}

func TestARequestMeansWhatItDoesToNetHTTPWhateverCameBefore(t *testing.T) {
	inEveryWay(t, wantNetHTTPsMeanings)
}

// inEveryWay runs a test of echo through the Handler alone, with a Batcher, with the own handshake, and on the portable source.
func inEveryWay(t *testing.T, test func(*testing.T, pair)) {
	batched := Config{Handler: http.HandlerFunc(echo), Batcher: batcherFunc(echoPayments)}
	t.Run("handler", func(t *testing.T) { test(t, serve(t, 0, echo)) })
	t.Run("batcher", func(t *testing.T) { test(t, serveWith(t, batched)) })
	t.Run("own handshake", func(t *testing.T) {
		p := serveWith(t, withOwnHandshake(t, batched))
		if test(t, p); p.Usage().OwnHandshakes == 0 {
			t.Error("none was made")
		}
	})
	t.Run("portable", func(t *testing.T) {
		p := serveWith(t, batched)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		go p.Serve(struct{ net.Listener }{listener})
		p.ours = listener.Addr().String()
		test(t, p)
	})
}

func wantNetHTTPsMeanings(t *testing.T, p pair) {
	plain, large := post("money"), post(strings.Repeat("x", 50000))
	const chunked = "POST /pay HTTP/1.1\r\nHost: r1\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nmoney\r\n0\r\n\r\n"
	for name, c := range map[string]struct {
		pieces  []string
		answers int
	}{
		"plain":                {[]string{plain}, 1},
		"with a query":         {[]string{get("/a%2Fb/../c?x=1&x=%20")}, 1},
		"with a header twice":  {[]string{post("", "trace: 1", "Trace: 2")}, 1},
		"with a folded length": {[]string{post("money", "Trace: 1", " Content-Length: 1"), plain}, 2},
		"asking first":         {[]string{post("money", "Expect: 100-continue")}, 2},
		"the last":             {[]string{post("money", "Connection: close"), plain}, 2},
		"in chunks":            {[]string{chunked, plain}, 2},
		"cut in the head":      {[]string{plain[:1], plain[1:30], plain[30:]}, 1},
		"cut in the body":      {[]string{plain[:len(plain)-1], plain[len(plain)-1:]}, 1},
		"large":                {[]string{large + plain}, 2},
		"with an unread body":  {[]string{strings.Replace(post(strings.Repeat(get("/smuggled"), 500)), "/pay", "/unread", 1), plain}, 2},
		"of HTTP/1.0":          {[]string{strings.Replace(plain, "1.1", "1.0", 1)}, 1},
		"ending in a new line": {[]string{plain + "\r\n", plain}, 2},
		"pipelined":            {[]string{strings.Repeat(plain+get("/b"), 200) + get("/flush")}, 401},
		"flushed":              {[]string{get("/flush")}, 1},
		"flushed to HTTP/1.0":  {[]string{strings.Replace(get("/flush"), "1.1", "1.0", 1)}, 1},
		"aborted":              {[]string{get("/abort")}, 1},
		"panicking":            {[]string{get("/panic")}, 1},
	} {
		for _, before := range []int{0, 1, regular} {
			ours, standard := p.dial(p.ours), p.dial(p.standard)
			for range before {
				ours.ask("/")
			}
			go ours.send(c.pieces...)
			go standard.send(c.pieces...)
			for range c.answers {
				if got, want := ours.hear(), standard.hear(); got != want {
					t.Errorf("%s, after %d requests:\ngot  %.200s\nwant %.200s", name, before, got, want)
				}
			}
		}
	}
}

func TestARequestThatCouldBeReadInTwoWaysNeverReachesTheHandler(t *testing.T) {
	inEveryWay(t, wantAmbiguityRefused)
}

func wantAmbiguityRefused(t *testing.T, p pair) {
	for name, request := range map[string]string{
		"two lengths":   post("money", "Content-Length: 1"),
		"a spaced name": post("money", "Transfer-Encoding : chunked"),
		"an odd coding": post("money", "Transfer-Encoding: gzip"),
		"no host":       strings.Replace(post("money"), "Host: r1\r\n", "", 1),
		"a bad host":    strings.Replace(post("money"), "r1", "r 1", 1),
		"a bad name":    post("money", "Tra(ce: 1"),
		"a bad value":   post("money", "Trace: \x00"),
		"a bad target":  get("/%zz"),
		"a long head":   post("money", "Trace: "+strings.Repeat("x", maxHeadBytes)),
	} {
		c := p.dial(p.ours)
		c.send(request)
		if answer := c.hear(); answer[0] != '4' && !strings.HasPrefix(answer, "501") {
			t.Errorf("with %s: %s", name, answer)
		}
	}
}

func TestAPanicInAFeedEndsOnlyItsConnection(t *testing.T) {
	p := serve(t, 0, echo)
	if answer := p.dial(p.ours).ask("/feed/panic"); answer != "nothing" {
		t.Errorf("the till heard %s", answer)
	}
	eventually(t, "the room to be given back", func() bool { return p.Usage().Connections == 0 })
}

func TestABodyThatIsCutShortIsNotTakenForWhole(t *testing.T) {
	inEveryWay(t, wantCutBodiesKnown)
}

func wantCutBodiesKnown(t *testing.T, p pair) {
	for _, request := range []string{
		post("money"), post(strings.Repeat("x", 50000)),
		"POST /pay HTTP/1.1\r\nHost: r1\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nmoney\r\n0",
		"POST /pay HTTP/1.1\r\nHost: r1\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nmoney",
	} {
		c := p.dial(p.ours)
		c.send(request[:len(request)-1])
		c.CloseWrite()
		if answer := c.hear(); strings.Contains(answer, "whole:true") {
			t.Errorf("%.80q was answered %.80s", request, answer)
		}
	}
}

func TestAFullServerDropsPhonesThatAreDoneAndKeepsFeeds(t *testing.T) {
	const room = 8
	beats := make(chan struct{})
	p := serve(t, room, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/feed" {
			echo(w, r)
			return
		}
		detach(w, r, func(ctx context.Context, send func([]byte, time.Duration) error) {
			for range beats {
				_ = send([]byte("beat\n"), Stall) // The test reads each one.
			}
		})
	})
	till, thinking := p.dial(p.ours), p.dial(p.ours)
	till.send(get("/feed"))
	beats <- struct{}{}
	response, err := http.ReadResponse(till.in, nil)
	if err != nil {
		t.Fatal(err)
	}
	thinking.ask("/")
	var done []phone
	for range 3 * room {
		done = append(done, p.dial(p.ours))
		done[len(done)-1].ask("/last")
		beats <- struct{}{}
	}
	close(beats)
	if heard, err := io.ReadAll(response.Body); err != nil || strings.Count(string(heard), "beat") != 1+3*room {
		t.Errorf("the till heard %q: %v", heard, err)
	}
	if answer := thinking.ask("/"); answer[0] != '2' || p.Usage().Evictions == 0 {
		t.Errorf("after %d evictions, a phone that had yet to pay heard %s", p.Usage().Evictions, answer)
	}
}

func TestLargeAnswersThatAreNeverReadAreDropped(t *testing.T) {
	page := make([]byte, hostUnsent/2) // far more than a socket will take
	p := serve(t, 0, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/page" {
			w.Write(page)
		}
	})
	for range 3 {
		p.dial(p.ours).send(get("/page"))
	}
	eventually(t, "an eviction", func() bool { return p.Usage().Evictions > 0 })
	if answer := p.dial(p.ours).ask("/"); answer[0] != '2' {
		t.Errorf("a phone heard %s", answer)
	}
}

func TestAHandshakeWaitsForACoreAndAStalledOneHoldsNone(t *testing.T) {
	p := serve(t, 0, echo)
	stalled, err := net.Dial("tcp", p.ours)
	if err != nil {
		t.Fatal(err)
	}
	defer stalled.Close()
	stalled.Write([]byte{22, 3, 1, 0, 1, 1}) // A whole record, with the first byte of a hello.
	cores := p.config.Cores
	eventually(t, "the first bytes' turn", func() bool { return cores.Totals(schedule.Handshake).Done == 1 })
	paying := p.dial(p.ours)
	paying.ask("/")

	turn, _ := cores.Acquire(t.Context(), schedule.Job{})
	ctx, cancel := context.WithTimeout(t.Context(), 2100*time.Millisecond)
	defer cancel()
	if _, err := (&tls.Dialer{Config: browser}).DialContext(ctx, "tcp", p.ours); err == nil {
		t.Error("a handshake was done without a turn")
	}
	if answer := paying.ask("/"); answer[0] != '2' {
		t.Errorf("a phone that was connected heard %s", answer)
	}
	turn.Release()
	eventually(t, "the room to be given back", func() bool { return p.Usage().Connections <= 2 })
}

func TestIdleConnectionsEvictNoFeedOfAHostThatHasMany(t *testing.T) {
	const room = 8
	beat := make(chan struct{})
	p := serve(t, room, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/feed" {
			echo(w, r)
			return
		}
		detach(w, r, func(ctx context.Context, send func([]byte, time.Duration) error) {
			_ = send(nil, Stall) // The test reads both.
			<-beat
			_ = send([]byte("beat"), Stall)
		})
	})
	var feeds []io.Reader
	for range room * 3 / 4 {
		till := p.dial(p.ours)
		till.send(get("/feed"))
		response, err := http.ReadResponse(till.in, nil)
		if err != nil {
			t.Fatal(err)
		}
		feeds = append(feeds, response.Body)
	}
	for range 3 * room {
		p.dial(p.ours).ask("/")
	}
	close(beat)
	for _, feed := range feeds {
		if heard, err := io.ReadAll(feed); string(heard) != "beat" {
			t.Errorf("a feed gave %q and %v", heard, err)
		}
	}
}

func TestIdleConnectionsHoldLittleMemory(t *testing.T) {
	p := serve(t, 0, echo)
	const phones = 500
	before := heldBytes(t)
	for range phones {
		socket, err := net.Dial("tcp", p.ours)
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		conn := tls.Client(socket, browser)
		phone{conn, bufio.NewReader(conn)}.ask("/")
	}
	each := (heldBytes(t) - before) / phones
	t.Logf("%d bytes each", each)
	if each > 24<<10 {
		t.Errorf("each holds %d bytes", each)
	}
}

// Every buffer comes from a pool, whichever way the last request to use it ended.
func TestNoCallerIsGivenAnothersBytes(t *testing.T) {
	p := serve(t, 0, func(w http.ResponseWriter, r *http.Request) {
		w.Header()["Trace"] = r.Header["Trace"]
		echo(w, r)
	})
	var callers sync.WaitGroup
	for caller := range 8 {
		mine := fmt.Sprintf("<%d>", caller)
		var conns []phone
		for range 30 {
			conns = append(conns, p.dial(p.ours))
		}
		callers.Go(func() {
			for i, c := range conns {
				request := post(strings.Repeat(mine, 1+100*i), "Trace: "+mine)
				last := []string{"/flush", "/abort", "/panic", "/unread", "/%zz"}[i%5]
				c.send(get("/"), request, strings.Replace(request, "/pay", last, 1))
				c.CloseWrite()
				heard, _ := io.ReadAll(c)
				if others := strings.ReplaceAll(string(heard), mine, ""); others == string(heard) || strings.Contains(others, "<") {
					t.Errorf("%s heard %q", mine, others)
				}
			}
		})
	}
	callers.Wait()
}
