package client

import (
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
				p.take()
				synctest.Wait()
			}
			if dials != want {
				t.Fatalf("%d dials, want %d", dials, want)
			}
			time.Sleep(dialEvery)
		}
	})
}
