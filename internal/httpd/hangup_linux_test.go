package httpd

import (
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/limit/schedule"
)

func TestWorkThatTakesTurnsEndsWhenItsCallerHangsUp(t *testing.T) {
	var began, ended atomic.Bool
	cores := schedule.NewTurns(1)
	p := serve(t, 8, func(_ http.ResponseWriter, r *http.Request) {
		for t.Context().Err() == nil && cores.Do(r.Context(), schedule.Job{}, func() { began.Store(true) }) == nil {
		}
		ended.Store(true)
	})
	caller := p.dial(p.ours)
	caller.send(get("/"))
	eventually(t, "the work to begin", began.Load)
	caller.Close()
	eventually(t, "the work to end", ended.Load)
}

func TestAClientThatClosesOnlyItsSendingHalfIsAnswered(t *testing.T) {
	p := serve(t, 8, func(w http.ResponseWriter, r *http.Request) {
		c := r.Context().Value(connKey{}).(*conn)
		eventually(t, "its half to close", c.hasGivenUp)
		select {
		case <-r.Context().Done():
		case <-time.After(200 * time.Millisecond): // A slow machine can only miss a fault here.
			io.WriteString(w, "paid")
		}
	})
	p.mu.Lock()
	p.halfClosed = time.Hour
	p.mu.Unlock()
	caller := p.dial(p.ours)
	caller.send(get("/"))
	caller.NetConn().(*net.TCPConn).CloseWrite()
	if answer := caller.hear(); answer != "200 paid" {
		t.Errorf("it heard %q", answer)
	}
}
