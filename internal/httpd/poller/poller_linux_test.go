package poller

import (
	"bytes"
	"errors"
	"io"
	"math"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/nettest"
)

// inBothModes runs a test with a poller that never keeps a beat, and with one that always does.
func inBothModes(t *testing.T, test func(*testing.T, net.Listener)) {
	t.Parallel()
	for name, crowd := range map[string]float64{"at once": math.Inf(1), "on a beat": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, err := start(crowd)
			check(t, err)
			p.crowded.Store(crowd == 0)
			test(t, listen(t, p))
		})
	}
}

func listen(t *testing.T, p *poller) net.Listener {
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	taken := p.take(plain).(listener)
	t.Cleanup(func() { taken.Close() })
	return taken
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func connect(t *testing.T, l net.Listener) (ours *Socket, theirs *net.TCPConn) {
	dialled, err := net.Dial("tcp", l.Addr().String())
	check(t, err)
	accepted, err := l.Accept()
	check(t, err)
	t.Cleanup(func() { dialled.Close(); accepted.Close() })
	return accepted.(*Socket), dialled.(*net.TCPConn)
}

// park finds the socket empty, and returns a channel that is closed when it is readable.
func park(t *testing.T, s *Socket) <-chan struct{} {
	s.SetImpatient(true)
	defer s.SetImpatient(false)
	if _, err := s.Read(make([]byte, 1)); err != ErrWouldWait {
		t.Fatalf("an empty socket gave %v", err)
	}
	readable := make(chan struct{})
	s.WhenReadable(func() { close(readable) })
	return readable
}

func TestASocketIsANetConn(t *testing.T) {
	inBothModes(t, func(t *testing.T, l net.Listener) {
		nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
			ours, theirs := connect(t, l)
			if ours.RemoteAddr().String() != theirs.LocalAddr().String() || ours.LocalAddr().String() != l.Addr().String() {
				t.Errorf("%v to %v is given as %v to %v", theirs.LocalAddr(), l.Addr(), ours.RemoteAddr(), ours.LocalAddr())
			}
			return ours, theirs, func() { ours.Close(); theirs.Close() }, nil
		})
	})
}

func TestAParkedSocketIsWokenByEachThingThatEndsARead(t *testing.T) {
	inBothModes(t, func(t *testing.T, l net.Listener) {
		for _, c := range []struct {
			event func(ours *Socket, theirs net.Conn)
			want  error
		}{
			{func(_ *Socket, theirs net.Conn) { theirs.Write([]byte("x")) }, nil},
			{func(_ *Socket, theirs net.Conn) { theirs.Close() }, io.EOF},
			{func(ours *Socket, _ net.Conn) { ours.Close() }, net.ErrClosed},
			{func(ours *Socket, _ net.Conn) { ours.SetReadDeadline(time.Unix(1, 0)) }, os.ErrDeadlineExceeded},
			{func(ours *Socket, _ net.Conn) { ours.SetReadDeadline(time.Now().Add(3 * sweepEvery)) }, os.ErrDeadlineExceeded},
		} {
			ours, theirs := connect(t, l)
			ours.SetReadDeadline(time.Now().Add(time.Hour))
			readable := park(t, ours)
			c.event(ours, theirs)
			<-readable
			ours.SetImpatient(true)
			if _, err := ours.Read(make([]byte, 1)); !errors.Is(err, c.want) {
				t.Errorf("the read gave %v, and not %v", err, c.want)
			}
		}
	})
}

func TestAnEndThatCameWithTheLastBytesIsRead(t *testing.T) {
	inBothModes(t, func(t *testing.T, l net.Listener) {
		ours, theirs := connect(t, l)
		readable := park(t, ours)
		hungUp := make(chan struct{})
		ours.OnHangUp(func() { close(hungUp) })
		theirs.Write([]byte("last"))
		theirs.CloseWrite()
		<-readable
		<-hungUp
		if got, err := io.ReadAll(ours); string(got) != "last" || err != nil {
			t.Errorf("read %q, %v", got, err)
		}
	})
}

func TestAClosedSocketDoesNotReachTheNextWithItsDescriptor(t *testing.T) {
	inBothModes(t, func(t *testing.T, l net.Listener) {
		old, _ := connect(t, l)
		old.Close()
		ours, theirs := connect(t, l)
		if _, err := old.Write([]byte("old")); !errors.Is(err, net.ErrClosed) {
			t.Errorf("the write gave %v", err)
		}
		old.Close()
		ours.Write([]byte("new"))
		ours.CloseWrite()
		if got, err := io.ReadAll(theirs); string(got) != "new" || err != nil {
			t.Errorf("read %q, %v", got, err)
		}
	})
}

func TestNothingIsLostAsACrowdComesAndGoes(t *testing.T) {
	t.Parallel()
	p, err := start(0.2) // One connection is a crowd.
	check(t, err)
	l := listen(t, p)
	var echoes sync.WaitGroup
	t.Cleanup(echoes.Wait)
	sent := bytes.Repeat([]byte("0123456789"), 1000)
	got := make([]byte, len(sent))
	for range 3 {
		ours, theirs := connect(t, l)
		echoes.Go(func() { io.Copy(ours, ours) })
		for _, crowded := range []bool{true, false} {
			for again := true; again; again = p.crowded.Load() != crowded {
				if crowded {
					connect(t, l)
				}
				theirs.Write(sent)
				if _, err := io.ReadFull(theirs, got); err != nil || !bytes.Equal(got, sent) {
					t.Fatalf("the echo differs: %v", err)
				}
				if crowded {
					<-time.After(sweepEvery / 2) // Or a slow sweep would let this use up the files.
				}
			}
		}
	}
}
