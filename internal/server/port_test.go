package server

import (
	"errors"
	"net"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/node"
)

// isClosed asks the listener itself, since another process may take its address at once.
func isClosed(listener net.Listener) bool {
	_, err := listener.Accept()
	return errors.Is(err, net.ErrClosed)
}

func TestThePortIsBoundBeforeTheNodeIsOpenedAndFreedIfThatFails(t *testing.T) {
	s := &Server{config: Config{Home: &home.Home{Config: home.Config{Listen: home.Addresses{API: "127.0.0.1:0"}}}}}
	var held net.Listener
	refusal := errors.New("the store is corrupt")
	err := s.open(func(node.Config) (*node.Node, error) {
		held = s.port.listener
		conn, err := net.Dial("tcp", held.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		conn.Close()
		return nil, refusal
	})
	if err != refusal || !isClosed(held) {
		t.Errorf("the port is still open, after %v", err)
	}
}

func TestAPortThatWasHeldIsHandedOverWithItsDials(t *testing.T) {
	p := holdPort("127.0.0.1:0", time.Hour)
	held := p.listener.Addr()
	listener, err := p.take(t.Context())
	if err != nil || listener.Addr() != held {
		t.Fatalf("it is not the same: %v", err)
	}
	if p.close(); listener.Close() != nil {
		t.Error("it was closed behind its taker's back")
	}
}

func TestAPortIsClosedWhileALongOpeningGoesOnAndBoundAgainAfterIt(t *testing.T) {
	p := holdPort("127.0.0.1:0", 0)
	if !isClosed(p.listener) {
		t.Fatal("it stayed open")
	}
	listener, err := p.take(t.Context())
	if err != nil || listener.Close() != nil {
		t.Errorf("no open port was handed over: %v", err)
	}
}

func TestAPortThatIsInUseIsReportedOnlyWhenItIsTaken(t *testing.T) {
	first := holdPort("127.0.0.1:0", time.Hour)
	defer first.close()
	if _, err := holdPort(first.listener.Addr().String(), time.Hour).take(t.Context()); err == nil {
		t.Error("two listen at one address")
	}
}
