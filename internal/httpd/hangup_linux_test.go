package httpd

import (
	"net/http"
	"sync/atomic"
	"testing"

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
