package client_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

func TestPassesAndDeadlinesFollowTheRegionsTimeBothWays(t *testing.T) {
	var now, until atomic.Int64
	var region *scripted
	region = script(t, func(w http.ResponseWriter, r *http.Request) {
		pass, _ := client.OpenPass(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "), region.network.Charter.Network, 1)
		until.Store(int64(pass.Until))
		w.Header().Set(client.TimeHeader, fmt.Sprint(now.Load()))
		fmt.Fprintf(w, `{"time":%d}`, now.Load())
	})
	for _, date := range []time.Time{time.Now().Add(400 * day), time.Unix(60, 0), time.Now()} {
		now.Store(date.UnixMilli())
		deadline, err := region.Deadline(t.Context(), time.Minute)
		if err != nil || deadline != charter.TimeOf(date.Add(time.Minute)) {
			t.Errorf("a minute from %v is %v: %v", date, deadline.UTC(), err)
		}
		if _, err := region.Account(t.Context(), 1); err != nil {
			t.Fatal(err)
		}
		if life := time.UnixMilli(until.Load()).Sub(date); life <= 0 || life > 2*time.Hour {
			t.Errorf("on %v the pass has %v to run", date, life)
		}
	}
}
