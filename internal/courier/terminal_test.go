package courier

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestPeersShareTheCapEquallyAndASmallStreamWaitsOneRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bitsPerSecond, busyPeers, seconds = 2_000_000, 10, 60
		terminal := newTerminal(bitsPerSecond)
		ctx, cancel := context.WithCancel(t.Context())
		connect := func() *meteredConn {
			near, far := net.Pipe()
			go io.Copy(io.Discard, far)
			context.AfterFunc(ctx, func() { near.Close() })
			return &meteredConn{Conn: near, ctx: ctx, terminal: terminal, peer: newPeer(1), patience: time.Minute}
		}
		var busy []*meteredConn
		var sending sync.WaitGroup
		for i := range busyPeers {
			conn := connect()
			busy = append(busy, conn)
			sending.Go(func() {
				for err := error(nil); err == nil; {
					_, err = conn.Write(make([]byte, (i+5)*turnBytes))
				}
			})
		}
		<-time.After(seconds * time.Second)

		var total uint64
		share := uint64(bitsPerSecond / 8 * seconds / busyPeers * packetBytes / (packetBytes + headerBytes))
		for _, conn := range busy {
			sent := conn.peer.sentBytes.Load()
			if total += sent; sent < share*98/100 || sent > share*102/100 {
				t.Errorf("a peer sent %d bytes, and its share is %d", sent, share)
			}
		}
		if total > share*busyPeers+2*turnBytes {
			t.Errorf("%d bytes went, and the cap allows %d", total, share*busyPeers)
		}
		start := time.Now()
		connect().Write(make([]byte, 1000))
		round := time.Duration((busyPeers+1)*withHeaders(turnBytes)*8) * time.Second / bitsPerSecond
		if waited := time.Since(start); waited > round {
			t.Errorf("a small message waited %v, and a round is %v", waited, round)
		}
		cancel()
		sending.Wait()
	})
}

func TestAnIdleTerminalSavesUpAQuarterOfASecondAndNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bitsPerSecond, quarter = 2_000_000, 2_000_000 / 8 / 4
		up := newTerminal(bitsPerSecond).up
		<-time.After(time.Hour)
		if !up.AllowN(time.Now(), quarter) || up.AllowN(time.Now(), packetBytes) {
			t.Errorf("after a rest, %d bytes may go at once, want %d", up.Burst(), quarter)
		}
	})
}

func TestRetransmissionsCountTowardsTheCapOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const packetsPerSecond = 10
		conn := &meteredConn{ctx: t.Context(), terminal: newTerminal(packetsPerSecond * 8 * (packetBytes + headerBytes))}
		start := time.Now()
		for _, packets := range []uint64{9, 19, 19, 0} { // A socket that has closed says zero.
			conn.payForRetransmissions(packets * packetBytes)
		}
		check(t, conn.pay(conn.terminal.up, packetBytes))
		if waited := time.Since(start).Round(time.Millisecond); waited != 2*time.Second {
			t.Errorf("the twentieth packet waited %v, want 2s", waited)
		}
	})
}
