package httpd

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/schedule"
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

// jam takes every place at the door, until it is ended.
func (p pair) jam() (end func()) {
	var held []*dial
	for range p.door.cores {
		held = append(held, &dial{came: p.door.now()})
		p.door.join(held[len(held)-1])
	}
	return sync.OnceFunc(func() {
		for _, d := range held {
			p.door.leave(d, 0)
		}
	})
}

func TestAfterAStallAFirstDialIsGreetedAndItsHedgeIsResetWithoutATurn(t *testing.T) {
	t.Parallel()
	p := serve(t, 8, echo)
	first, hedge := p.knock(1, "nodeholm.test", 0), p.knock(1, p.config.HedgeName, staleAfter+10*time.Millisecond)
	p.accept(hedge.socket)
	if err := <-hedge.greeted; !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the hedge heard %v", err)
	}
	if totals := p.config.Cores.Totals(schedule.Handshake); totals != (schedule.Totals{}) {
		t.Errorf("it cost %+v", totals)
	}
	p.accept(first.socket)
	if err := <-first.greeted; err != nil {
		t.Errorf("the first dial heard %v", err)
	}
}

func TestAPromptHedgeIsGreetedWithAHeadStart(t *testing.T) {
	t.Parallel()
	p := serve(t, 8, echo)
	unjam := p.jam()
	defer unjam()
	began := p.door.now()
	hedge := p.knock(1, p.config.HedgeName, 0)
	p.accept(hedge.socket)
	accepted := p.door.now()
	if accepted-began > staleAfter/2 {
		t.Skip("the machine stalled, so the hedge may rightly be refused")
	}
	eventually(t, "the hedge to wait", func() bool { return p.Usage().DialsWaiting == 1 })
	p.door.mu.Lock()
	came := p.door.backlog.common.dials[0].came
	p.door.mu.Unlock()
	unjam()
	if err := <-hedge.greeted; err != nil || came > accepted-headStart {
		t.Errorf("it heard %v, and counted as %v old", err, accepted-came)
	}
}

func TestAStaleDialWhoseClientHasHungUpTakesNoTurn(t *testing.T) {
	t.Parallel()
	p := serve(t, 8, echo)
	k := p.knock(1, "skerry.test", staleAfter+10*time.Millisecond)
	k.hangUp()
	eventually(t, "the hang-up", func() bool { return hasHungUp(k.socket) })
	p.accept(k.socket)
	eventually(t, "its room to be given back", func() bool { return p.Usage().Connections == 0 })
	if totals := p.config.Cores.Totals(schedule.Handshake); totals != (schedule.Totals{}) {
		t.Errorf("it cost %+v", totals)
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
	p := serve(t, 2, echo)
	paying := p.dial(p.ours)
	paying.ask("/")
	defer p.jam()()
	var last knock
	for host := range byte(4) {
		next := p.knock(2+host, "skerry.test", 0)
		p.accept(next.socket)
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
