package httpd

import (
	"net"
	"testing"
	"testing/synctest"

	"kestrelsound.coop/islandline/internal/limit/schedule"
)

// A slowListener stops accepting as soon as it is closed, but holds its address until it is let go.
type slowListener struct {
	net.Listener
	closing, letGo chan struct{}
}

func (l slowListener) Accept() (net.Conn, error) {
	<-l.closing
	return nil, net.ErrClosed
}

func (l slowListener) Close() error {
	select {
	case <-l.closing:
		return net.ErrClosed
	default:
	}
	close(l.closing)
	<-l.letGo
	return nil
}

func TestShutdownReturnsOnlyOnceTheAddressIsFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Config{Cores: schedule.NewTurns(1), Connections: 1})
		listener := slowListener{closing: make(chan struct{}), letGo: make(chan struct{})}
		go s.Serve(listener)
		synctest.Wait()
		ended := make(chan error, 1)
		go func() { ended <- s.Shutdown(t.Context()) }()
		synctest.Wait()
		if len(ended) > 0 {
			t.Error("Shutdown returned while the address was in use")
		}
		close(listener.letGo)
		<-ended
	})
}
