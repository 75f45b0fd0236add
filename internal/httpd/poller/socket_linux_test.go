package poller

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"
)

// isWaiting reports whether a goroutine waits in that direction.
func (s *Socket) isWaiting(d *direction) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return d.waiter != nil
}

func reset(c *net.TCPConn) {
	c.SetLinger(0)
	c.Close()
}

func TestAWriteToAFullSocketIsWokenByEachThingThatEndsIt(t *testing.T) {
	sent := make([]byte, 2<<20)
	rand.NewChaCha8([32]byte{}).Read(sent)
	inBothModes(t, func(t *testing.T, l net.Listener) {
		takeAll := func(_ *Socket, theirs *net.TCPConn) {
			got := make([]byte, len(sent))
			if _, err := io.ReadFull(theirs, got); err != nil || !bytes.Equal(got, sent) {
				t.Errorf("other bytes came than were sent: %v", err)
			}
		}
		for name, c := range map[string]struct {
			event func(ours *Socket, theirs *net.TCPConn)
			want  error
		}{
			"a reader":               {takeAll, nil},
			"a half-closed reader":   {func(ours *Socket, theirs *net.TCPConn) { theirs.CloseWrite(); takeAll(ours, theirs) }, nil},
			"a reset":                {func(_ *Socket, theirs *net.TCPConn) { reset(theirs) }, syscall.ECONNRESET},
			"closing":                {func(ours *Socket, _ *net.TCPConn) { ours.Close() }, net.ErrClosed},
			"a deadline yet to come": {func(ours *Socket, _ *net.TCPConn) { ours.SetDeadline(time.Now().Add(sweepEvery)) }, os.ErrDeadlineExceeded},
		} {
			ours, theirs := connect(t, l)
			ours.control(func(fd uintptr) { syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_SNDBUF, 128<<10) })
			ours.OnHangUp(func() {})
			ended := make(chan error)
			go func() {
				_, err := ours.Write(sent)
				ended <- err
			}()
			for !ours.isWaiting(&ours.writing) {
				runtime.Gosched()
			}
			c.event(ours, theirs)
			if err := <-ended; !errors.Is(err, c.want) {
				t.Errorf("after %s the write gave %v, and not %v", name, err, c.want)
			}
		}
	})
}

// echoWhenReadable serves as a parked connection is served, and calls done when it has ended.
func echoWhenReadable(s *Socket, done func()) {
	s.SetImpatient(true)
	buffer := make([]byte, 16)
	n, err := s.Read(buffer)
	for ; err == nil; n, err = s.Read(buffer) {
		s.Write(buffer[:n])
	}
	if err == ErrWouldWait {
		s.WhenReadable(func() { go echoWhenReadable(s, done) })
		return
	}
	s.Close()
	done()
}

// Each end closes under the other's waits, and the next connection takes the descriptor at once.
func TestEveryWaitEndsAndNoBytesStrayWhileDescriptorsAreReused(t *testing.T) {
	inBothModes(t, func(t *testing.T, l net.Listener) {
		var dialling sync.Mutex
		var all sync.WaitGroup
		defer all.Wait()
		for client := range 16 {
			all.Go(func() {
				for round := range 20 {
					dialling.Lock()
					ours, theirs := connect(t, l)
					dialling.Unlock()
					all.Add(1)
					go echoWhenReadable(ours, all.Done)
					sent := fmt.Appendf(nil, "client %d says this in round %d", client, round)
					got := make([]byte, len(sent))
					theirs.Write(sent)
					if _, err := io.ReadFull(theirs, got); err != nil || !bytes.Equal(got, sent) {
						t.Errorf("%q came back as %q: %v", sent, got, err)
					}
					theirs.Write(sent)
					switch round % 3 {
					case 0:
						reset(theirs)
						continue
					case 1:
						ours.Close()
					default:
						theirs.CloseWrite()
					}
					if got, _ = io.ReadAll(theirs); !bytes.HasPrefix(sent, got) || round%3 == 2 && len(got) < len(sent) {
						t.Errorf("%q came back at the end as %q", sent, got)
					}
					theirs.Close()
				}
			})
		}
	})
}
