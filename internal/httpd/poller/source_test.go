package poller

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// sources are the kinds of Source that this system has, each with what its listener must be.
var sources = map[string]func(net.Listener) Source{
	"usual":    func(l net.Listener) Source { return New([]net.Listener{l}) },
	"portable": func(l net.Listener) Source { return newPortable([]net.Listener{l}) },
}

// An echo sends back all that it is sent, and closes a socket when its peer has.
type echo struct {
	Source
	address string
	sockets map[Token]*echoed
	tokens  Token
	polls   atomic.Int64
	stop    atomic.Bool
}

type echoed struct {
	Socket
	unsent []byte
}

func withEach(t *testing.T, test func(*testing.T, *echo)) {
	for name, newSource := range sources {
		t.Run(name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			e := &echo{address: listener.Addr().String(), Source: newSource(listener), sockets: map[Token]*echoed{}}
			var running sync.WaitGroup
			running.Go(func() { e.Run(e.beat) })
			test(t, e)
			e.StopAccepting()
			e.stop.Store(true)
			e.Wake()
			running.Wait()
		})
	}
}

func (e *echo) beat() Next {
	for more := true; more; e.polls.Add(1) {
		var events []Event
		events, more = e.Poll()
		for _, event := range events {
			if event.Accepted != nil {
				e.tokens++
				e.sockets[e.tokens] = &echoed{Socket: event.Accepted}
				_ = event.Accepted.Watch(e.tokens, true) // If it fails, its client hears nothing.
			} else if s := e.sockets[event.Token]; s != nil && !errors.Is(s.pump(), ErrWouldWait) {
				s.Close()
				delete(e.sockets, event.Token)
			}
		}
	}
	if e.stop.Load() {
		return Stop
	}
	return Rest
}

func (s *echoed) pump() (err error) {
	for n := 0; err == nil; {
		if len(s.unsent) > 0 {
			n, err = s.Write(s.unsent)
			s.unsent = s.unsent[n:]
		} else {
			room := make([]byte, 64<<10)
			n, err = s.Read(room)
			s.unsent = room[:n]
		}
	}
	return err
}

func (e *echo) wantEcho(t *testing.T, sent []byte) {
	conn, err := net.Dial("tcp", e.address)
	if err != nil {
		t.Error(err)
		return
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(time.Minute)) // Only so that a failure ends.
	go func() {
		conn.Write(sent)
		conn.(*net.TCPConn).CloseWrite()
	}()
	if heard, err := io.ReadAll(conn); err != nil || !bytes.Equal(heard, sent) {
		t.Errorf("of %d bytes, %d came back, and then %v", len(sent), len(heard), err)
	}
}

// reset leaves the echo with bytes that it can give to nobody.
func (e *echo) reset(t *testing.T) {
	conn, err := net.Dial("tcp", e.address)
	if err != nil {
		t.Error(err)
		return
	}
	conn.Write([]byte("stray"))
	conn.(*net.TCPConn).SetLinger(0)
	conn.Close()
}

func TestMoreThanASocketHoldsArrivesWhole(t *testing.T) {
	withEach(t, func(t *testing.T, e *echo) { e.wantEcho(t, bytes.Repeat([]byte("0123456"), 2<<20)) })
}

func TestNothingIsLostOrStraysWhileDescriptorsAreReused(t *testing.T) {
	withEach(t, func(t *testing.T, e *echo) {
		var clients sync.WaitGroup
		for client := range 8 {
			clients.Go(func() {
				for i := range 40 {
					e.wantEcho(t, bytes.Repeat([]byte{byte(client)}, 1+100*i))
					if i%3 == 0 {
						e.reset(t)
					}
				}
			})
		}
		clients.Wait()
	})
}

func TestNoWakeIsLost(t *testing.T) {
	withEach(t, func(t *testing.T, e *echo) {
		for range 100 {
			before := e.polls.Load()
			e.Wake()
			for deadline := time.Now().Add(time.Minute); e.polls.Load() == before; Yield() {
				if time.Now().After(deadline) {
					t.Fatal("the loop slept on")
				}
			}
		}
	})
}

func TestAWakeThatFollowsAPollInTheSameBeatIsNotLost(t *testing.T) {
	for _, newSource := range sources {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		source, beats := newSource(listener), 0
		source.Run(func() Next {
			if beats++; beats == 3 {
				source.StopAccepting()
				return Stop
			}
			source.Wake()
			source.Poll()
			source.Wake()
			return Rest
		})
	}
}
