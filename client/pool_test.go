package client

import (
	"context"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestABacklogDoesNotSetOffAStormOfHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dials := 0
		p := pool{connect: func() (*http.ClientConn, error) { dials++; return nil, net.ErrClosed }}
		for want := 1; want <= 3; want++ {
			for range 1000 {
				p.giveBack(p.take(t.Context()), 0, false)
				synctest.Wait()
			}
			if dials != want {
				t.Fatalf("%d dials, want %d", dials, want)
			}
			time.Sleep(dialEvery)
		}
	})
}

// busyPool has so many connections, all in use, to a node that far away.
func busyPool(warm int, distance time.Duration) *pool {
	return &pool{warm: warm, fastest: distance, connect: func() (*http.ClientConn, error) { return nil, net.ErrClosed }}
}

func TestARequestWaitsOnlyForAPoolThatKeepsItsNodeBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for p, want := range map[*pool]time.Duration{
			busyPool(ample-1, time.Millisecond):     0,
			busyPool(maxWarm, 600*time.Millisecond): 0,
			busyPool(ample, time.Millisecond):       maxWait,
		} {
			start := time.Now()
			if conn := p.take(t.Context()); conn != nil || time.Since(start) != want || p.line.Len() != 0 {
				t.Errorf("%d connections at %v: waited %v, want %v", p.warm, p.fastest, time.Since(start), want)
			}
		}
	})
}

func TestAWaitEndsWithAConnectionOrItsContextOrThePool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer far.Close()
		transport := http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return near, nil }}
		conn, err := transport.NewClientConn(t.Context(), "http", "node:80")
		if err != nil {
			t.Fatal(err)
		}
		p := busyPool(ample, time.Millisecond)
		start := time.Now()
		ctx, cancel := context.WithCancel(t.Context())
		var got [3]chan *http.ClientConn
		for i, ctx := range []context.Context{ctx, t.Context(), t.Context()} {
			got[i] = make(chan *http.ClientConn)
			go func() { got[i] <- p.take(ctx) }()
			synctest.Wait()
		}
		cancel()
		cancelled := <-got[0]
		p.giveBack(conn, time.Millisecond, true)
		served := <-got[1]
		conn.Close()
		p.giveBack(conn, time.Millisecond, false)
		if cancelled != nil || served != conn || <-got[2] != nil || time.Since(start) != 0 {
			t.Errorf("after %v the cancelled request has %p, and the next %p of %p", time.Since(start), cancelled, served, conn)
		}
	})
}

func TestAPoolHurriesOnlyUntilItIsAmple(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hangUp := make(chan struct{})
		defer close(hangUp)
		for warm, want := range map[int]int{0: hurry, ample: 1} {
			p := &pool{warm: warm, without: ample, misses: warmAfter, fastest: time.Second}
			p.connect = func() (*http.ClientConn, error) { <-hangUp; return nil, net.ErrClosed }
			for range 2 * hurry {
				p.take(t.Context())
				time.Sleep(dialEvery / hurry / 2)
			}
			if dials := p.warm - warm; dials != want {
				t.Errorf("a pool of %d dialled %d times, want %d", warm, dials, want)
			}
		}
	})
}
