package httpd

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"testing"

	"kestrelsound.coop/islandline/internal/schedule"
)

const (
	regionsName = "skerry.test"
	nodesName   = "node1." + regionsName
)

// greetLate has a handshake's turn come late, and perhaps with another waiting behind it.
func greetLate(t *testing.T, name string, crowded bool) error {
	standard := httptest.NewTLSServer(http.NotFoundHandler())
	defer standard.Close()
	cores := schedule.NewTurns(1)
	s := New(Config{
		Handler: http.HandlerFunc(echo), Cores: cores, OwnName: nodesName,
		Certificate: func() (*tls.Certificate, error) { return &standard.TLS.Certificates[0], nil },
	})
	judge := s.tls.GetConfigForClient
	arrived, late := make(chan *conn), make(chan struct{})
	s.tls.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		arrived <- hello.Conn.(*conn)
		<-late
		return judge(hello)
	}
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go s.Serve(listener)
	defer s.Shutdown(context.Background())
	greeted := make(chan error, 1)
	go func() {
		conn, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{InsecureSkipVerify: true, ServerName: name})
		if err == nil {
			conn.Close()
		}
		greeted <- err
	}()

	func() {
		c := <-arrived
		defer close(late)
		if crowded {
			go cores.Do(t.Context(), schedule.Job{Class: schedule.Handshake}, func() {})
			eventually(t, "another handshake to wait", func() bool { return cores.Waiting(schedule.Handshake) > 0 })
		}
		eventually(t, "the hello to age", func() bool { return sinceLastData(c.Conn) > hedgePatience })
	}()
	return <-greeted
}

func TestALateHedgeIsShedOnlyWhileOthersWaitAndANewPhoneIsNot(t *testing.T) {
	if greetLate(t, nodesName, true) == nil {
		t.Error("a late hedge was greeted while others waited")
	}
	if err := greetLate(t, nodesName, false); err != nil {
		t.Errorf("a late hedge was shed while nobody waited: %v", err)
	}
	if err := greetLate(t, regionsName, true); err != nil {
		t.Errorf("a phone's first try was shed: %v", err)
	}
}
