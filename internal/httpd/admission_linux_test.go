package httpd

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/limit/fair"
	"kestrelsound.coop/islandline/internal/limit/schedule"
)

// A knock is a phone's dial whose hello has come, and which the server has yet to accept.
type knock struct {
	socket  net.Conn // the server's end
	greeted chan error
	hangUp  func()
}

// knock dials from a host, and waits until the hello has lain in the kernel for so long.
func (p pair) knock(host byte, name string, age time.Duration) knock {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		p.t.Fatal(err)
	}
	defer listener.Close()
	ctx, hangUp := context.WithCancel(p.t.Context())
	k := knock{greeted: make(chan error, 1), hangUp: hangUp}
	dialer := tls.Dialer{
		NetDialer: &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}},
		Config:    &tls.Config{InsecureSkipVerify: true, ServerName: name},
	}
	go func() {
		conn, err := dialer.DialContext(ctx, "tcp", listener.Addr().String())
		k.greeted <- err
		if err == nil {
			<-ctx.Done()
			conn.Close()
		}
	}()
	if k.socket, err = listener.Accept(); err != nil {
		p.t.Fatal(err)
	}
	eventually(p.t, "the hello", func() bool {
		hello, waited := peek(k.socket, make([]byte, ordinaryHelloBytes))
		return len(hello) > 0 && waited >= age
	})
	return k
}

// acceptAfter accepts a dial as if its hello had lain in the kernel for exactly so long.
func (p pair) acceptAfter(k knock, waited time.Duration) {
	hello, _ := peek(k.socket, make([]byte, ordinaryHelloBytes))
	p.acceptPeeked(k.socket, hello, waited)
}

// jam takes every place in admission control, until it is ended.
func (p pair) jam() (end func()) {
	var held []*dial
	for range p.admission.cores {
		held = append(held, &dial{came: p.admission.now()})
		p.admission.join(held[len(held)-1])
	}
	return sync.OnceFunc(func() {
		for range held {
			p.admission.leave()
		}
	})
}

func hostAt(n int) fair.Host {
	return fair.Host(netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(n >> 8), byte(n)}), 32))
}

// stopClock keeps dials from growing old while a test runs.
func (p pair) stopClock() { p.admission.now = func() time.Duration { return time.Hour } }

func TestAfterAStallAFirstDialIsGreetedAndItsHedgeIsResetWithoutATurn(t *testing.T) {
	t.Parallel()
	p := serve(t, 8, echo)
	p.stopClock()
	unjam := p.jam()
	defer unjam()
	first, hedge := p.knock(1, "skerry.test", 0), p.knock(1, hedgeName, 0)
	p.acceptAfter(first, 10*time.Second)
	p.acceptAfter(hedge, 10*time.Second)
	if err := <-hedge.greeted; !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the hedge heard %v", err)
	}
	if totals := p.config.Cores.Totals(schedule.Handshake); totals != (schedule.Totals{}) {
		t.Errorf("it cost %+v", totals)
	}
	unjam()
	if err := <-first.greeted; err != nil {
		t.Errorf("the first dial heard %v", err)
	}
}

func TestASpareDialIsHeldAndMakesRoomForANeededOne(t *testing.T) {
	t.Parallel()
	p := serve(t, 2, echo)
	p.stopClock()
	unjam := p.jam()
	defer unjam()
	first, hedge, next := p.knock(1, "skerry.test", 0), p.knock(2, hedgeName, 0), p.knock(3, "skerry.test", 0)
	p.acceptAfter(first, 0)
	p.acceptAfter(hedge, 0)
	eventually(t, "one to wait, and one to be held", func() bool { return p.Usage().DialsWaiting == 1 && p.Usage().DialsHeld == 1 })
	p.acceptAfter(next, 0)
	if err := <-hedge.greeted; err == nil {
		t.Error("the hedge was greeted")
	}
	unjam()
	if err := errors.Join(<-first.greeted, <-next.greeted); err != nil {
		t.Errorf("the first dials heard %v", err)
	}
}

func TestAStaleDialWhoseClientHasHungUpTakesNoTurn(t *testing.T) {
	t.Parallel()
	p := serve(t, 8, echo)
	k := p.knock(1, "skerry.test", mayHaveLeftAfter+10*time.Millisecond)
	k.hangUp()
	eventually(t, "the hang-up", func() bool { return hasHungUp(k.socket) })
	p.accept(k.socket)
	eventually(t, "its room to be given back", func() bool { return p.Usage().Connections == 0 })
	if totals := p.config.Cores.Totals(schedule.Handshake); totals != (schedule.Totals{}) {
		t.Errorf("it cost %+v", totals)
	}
}

func TestADialThatItsWalletIsAboutToGiveUpIsResetWithoutATurn(t *testing.T) {
	t.Parallel()
	p := serve(t, 8, echo)
	defer p.jam()()
	k := p.knock(1, "skerry.test", 0)
	p.acceptAfter(k, 24*time.Second)
	if err := <-k.greeted; !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("it heard %v", err)
	}
	if totals := p.config.Cores.Totals(schedule.Handshake); totals != (schedule.Totals{}) {
		t.Errorf("it cost %+v", totals)
	}
}

func TestADialThatBringsNoRequestHoldsNoMoreThanAnIdleConnection(t *testing.T) {
	p := serve(t, 8, echo)
	k := p.knock(1, "skerry.test", 0)
	p.accept(k.socket)
	if err := <-k.greeted; err != nil {
		t.Fatal(err)
	}
	eventually(t, "it to be parked", func() bool { return p.busy.Held() == 0 && p.Usage().Connections == 1 })
}

func TestAnAbandonedConnectionGivesWayToDialsThatWait(t *testing.T) {
	t.Parallel()
	for requests := range 2 {
		p := serve(t, 2, echo)
		p.mu.Lock()
		p.thinking = time.Millisecond
		p.mu.Unlock()
		abandoned := p.dial(p.ours)
		for range requests {
			abandoned.ask("/")
		}
		eventually(t, "a second dial to evict it, and not the first", func() bool {
			kept, before := true, p.connections.Evictions()
			for host := range 2 {
				permit := p.connections.Enter(hostAt(host), 1, func() { kept = false })
				defer p.connections.Leave(permit)
				p.connections.Sideline(permit)
			}
			return kept && p.connections.Evictions() > before
		})
	}
}

func TestAConnectionThatHasGivenWayIsStillServedIfThereWasRoom(t *testing.T) {
	p := serve(t, 2, echo)
	p.mu.Lock()
	p.thinking = -time.Second
	p.mu.Unlock()
	idle := p.dial(p.ours)
	for range 3 {
		if answer := idle.ask("/"); answer[0] != '2' {
			t.Fatalf("it heard %s", answer)
		}
	}
}

func TestAHandshakeTakesOneTurn(t *testing.T) {
	p := serve(t, 8, echo)
	p.dial(p.ours).ask("/")
	if turns := p.config.Cores.Totals(schedule.Handshake).Done; turns != 1 {
		t.Errorf("it took %d", turns)
	}
}

func TestDialsThatWaitEvictNoPhoneThatIsPaying(t *testing.T) {
	wantNoPayerEvicted(t, "skerry.test", pair.jam)
}

func TestHedgesThatWaitForACoreEvictNoPhoneThatIsPaying(t *testing.T) {
	wantNoPayerEvicted(t, hedgeName, func(p pair) func() {
		turn, _ := p.config.Cores.Acquire(t.Context(), schedule.Job{})
		return turn.Release
	})
}

func wantNoPayerEvicted(t *testing.T, name string, holdUp func(pair) (end func())) {
	p := serve(t, 2, echo)
	paying := p.dial(p.ours)
	paying.ask("/")
	defer holdUp(p)()
	var last knock
	for host := range byte(4) {
		next := p.knock(2+host, name, 0)
		p.acceptAfter(next, 0)
		if host > 0 {
			if err := <-last.greeted; err == nil {
				t.Fatalf("the dial before heard %v", err)
			}
		}
		last = next
	}
	if answer := paying.ask("/"); answer[0] != '2' {
		t.Errorf("the phone heard %s", answer)
	}
}

func TestNoOtherServerCanListenAtTheSameAddress(t *testing.T) {
	p := serve(t, 8, echo)
	if _, err := Listen(t.Context(), p.ours); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("a second Listen: %v", err)
	}
}

func TestEveryQueueIsServed(t *testing.T) {
	p := serve(t, 0, echo)
	for range 4 * acceptQueues {
		p.dial(p.ours).ask("/")
	}
}
