package httpd

import (
	"crypto/tls"
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/schedule"
)

// A knock is a phone's dial whose hello has come, and which the server has yet to accept.
type knock struct {
	socket  net.Conn // the server's end
	greeted chan error
}

// knock dials from a host, and waits until the hello has lain in the kernel for so long.
func (p pair) knock(host byte, name string, age time.Duration) knock {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		p.t.Fatal(err)
	}
	defer listener.Close()
	k := knock{greeted: make(chan error, 1)}
	dialer := tls.Dialer{
		NetDialer: &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}},
		Config:    &tls.Config{InsecureSkipVerify: true, ServerName: name},
	}
	go func() {
		conn, err := dialer.DialContext(p.t.Context(), "tcp", listener.Addr().String())
		k.greeted <- err
		if err == nil {
			<-p.t.Context().Done()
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

func TestADialThatOutlastedAStallIsResetWithoutATurn(t *testing.T) {
	t.Parallel()
	p := serve(t, 8, echo)
	k := p.knock(1, "skerry.test", greetingPatience+10*time.Millisecond)
	p.accept(k.socket)
	if err := <-k.greeted; !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the phone heard %v", err)
	}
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

func TestHedgesAndLateDialsAreRedials(t *testing.T) {
	t.Parallel()
	p := serve(t, 8, echo)
	for name, want := range map[string]bool{"skerry.test": false, "nodeholm.test": false, "node3.skerry.test": true} {
		k := p.knock(1, name, 0)
		defer k.socket.Close()
		hello, _ := peek(k.socket, make([]byte, ordinaryHelloBytes))
		if got := p.judge(hello, 0).redial; got != want {
			t.Errorf("a prompt dial of %s: redial is %v", name, got)
		}
		if !p.judge(hello, lateDial+time.Millisecond).redial {
			t.Errorf("a late dial of %s is a first one", name)
		}
	}
}

func TestRedialsThatWaitEvictNoPhoneThatIsPaying(t *testing.T) {
	p := serve(t, 2, echo)
	paying := p.dial(p.ours)
	paying.ask("/")
	turn, _ := p.config.Cores.Acquire(t.Context(), schedule.Job{})
	defer turn.Release()
	var last knock
	for host := range byte(4) {
		next := p.knock(2+host, p.config.HedgeName, 0)
		p.accept(next.socket)
		if host > 0 {
			if err := <-last.greeted; err == nil {
				t.Fatalf("the redial before heard %v", err)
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
