package phone

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"
)

// ask returns the body of the answer to a request at the front door.
func (s *stage) ask(ctx context.Context, path string, body []byte) (string, error) {
	response, _, err := s.device.fetch(ctx, name{door: front}, http.MethodPost, path, usualHeader(), body)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	return string(answer), err
}

func (s *stage) mustEcho(t *testing.T, text string) {
	t.Helper()
	if got, err := s.ask(t.Context(), "/v1/echo", []byte(text)); err != nil || got != text {
		t.Fatalf("%q came back as %q: %v", text, got, err)
	}
}

func (s *stage) mustHaveShakenHands(t *testing.T, want int32) {
	t.Helper()
	if got := s.device.handshakes.Load(); got != want {
		t.Errorf("there were %d handshakes, and not %d", got, want)
	}
}

func echo(_ int, w http.ResponseWriter, r *http.Request) { _, _ = io.Copy(w, r.Body) }

func TestRequestsInTurnShareOneHybridHandshakeAndBearChromiumsHeaders(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, protocol string) {
		s := newStage(t, protocol, func(node int, w http.ResponseWriter, r *http.Request) {
			for name, values := range chromium {
				if r.Header.Get(name) != values[0] {
					t.Errorf("%s was %q", name, r.Header.Get(name))
				}
			}
			if r.TLS.CurveID != tls.X25519MLKEM768 {
				t.Errorf("the keys were agreed by %v", r.TLS.CurveID)
			}
			echo(node, w, r)
		})
		for _, text := range []string{"one", "", "three"} {
			s.mustEcho(t, text)
		}
		s.mustHaveShakenHands(t, 1)
	})
}

func TestARequestBesideAnotherOpensAConnectionOnlyWithHTTP1AndCanBeAbandoned(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, protocol string) {
		arrived := make(chan struct{})
		abandoned := make(chan struct{})
		s := newStage(t, protocol, func(node int, w http.ResponseWriter, r *http.Request) {
			echo(node, w, r)
			if r.URL.Path == "/v1/hang" {
				close(arrived)
				<-r.Context().Done()
				close(abandoned)
			}
		})
		ctx, abandon := context.WithCancel(t.Context())
		defer abandon()
		ended := make(chan error)
		go func() {
			_, err := s.ask(ctx, "/v1/hang", nil)
			ended <- err
		}()
		<-arrived
		s.mustEcho(t, "beside")
		abandon()
		if err := <-ended; !errors.Is(err, context.Canceled) {
			t.Errorf("it ended with %v", err)
		}
		<-abandoned
		s.mustEcho(t, "after")
		s.mustHaveShakenHands(t, map[string]int32{"h2": 1, "http/1.1": 2}[protocol])
	})
}

func TestAnIdleConnectionThatTheNodeClosesFreesItsFileAndLosesNoOrder(t *testing.T) {
	nodesEnd := make(chan net.Conn, 1)
	s := newStage(t, "http/1.1", func(_ int, w http.ResponseWriter, _ *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		t.Cleanup(func() { conn.Close() })
		fmt.Fprint(conn, "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\norder")
		nodesEnd <- conn
	})
	s.mustEcho(t, "order")
	idle := s.device.origin(name{door: front}).free[0].(*http1)
	(<-nodesEnd).Close()
	for tick := time.Tick(time.Millisecond); idle.conn.SetNoDelay(true) == nil; {
		<-tick
	}
	s.mustEcho(t, "order")
	<-nodesEnd
	s.mustHaveShakenHands(t, 2)
	if lost := s.device.lostOrders.Load(); lost != 0 {
		t.Errorf("%d orders were called lost", lost)
	}
}

func TestAnAnswerThatIsCutShortIsAnError(t *testing.T) {
	for _, answer := range []string{"", "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nor", "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nor\r\n"} {
		s := newStage(t, "http/1.1", func(_ int, w http.ResponseWriter, _ *http.Request) {
			conn, _, _ := http.NewResponseController(w).Hijack()
			fmt.Fprint(conn, answer)
			conn.Close()
		})
		if got, err := s.ask(t.Context(), "/v1/echo", nil); err == nil {
			t.Errorf("%q was taken for %q", answer, got)
		}
	}
}

func TestAnOrderWhoseConnectionWasResetBeforeTheHandshakeIsNotInDoubt(t *testing.T) {
	s := newStage(t, "http/1.1", echo)
	site := s.device.site
	resetter, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer resetter.Close()
	go func() {
		for conn, err := resetter.AcceptTCP(); err == nil; conn, err = resetter.AcceptTCP() {
			_ = conn.SetLinger(0)
			conn.Close()
		}
	}()
	var overloaded atomic.Bool
	node := site.resolved[0]
	site.resolved[0] = func() (netip.AddrPort, error) {
		if overloaded.Load() {
			return resolve(resetter.Addr().String())
		}
		return node()
	}
	overloaded.Store(true)
	for range 3 {
		if _, err := s.ask(t.Context(), "/v1/echo", []byte("order")); err == nil {
			t.Fatal("a reset was taken for an answer")
		}
	}
	overloaded.Store(false)
	s.mustEcho(t, "order")
	s.mustHaveShakenHands(t, 1)
	if lost := s.device.lostOrders.Load(); lost != 0 {
		t.Errorf("%d orders that never left were called lost", lost)
	}
}
