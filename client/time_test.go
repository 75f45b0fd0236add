package client_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrelsound.coop/islandline/cargo"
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

// The region's time may jump between the request that learns it and the one that uses it.
func TestAStreamSignsAnotherPassIfTheRegionsTimeHasJustJumped(t *testing.T) {
	for name, stream := range map[string]func(*scripted) error{
		"unload": func(r *scripted) error { _, err := r.UnloadCargo(t.Context(), []byte("frames")); return err },
		"load":   func(r *scripted) error { return closed(r.LoadCargo(t.Context(), cargo.Wanted{})) },
		"backup": func(r *scripted) error { return closed(r.Backup(t.Context())) },
	} {
		var jumped atomic.Bool
		region := script(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/readyz" && jumped.CompareAndSwap(false, true) {
				w.Header().Set("Content-Type", "application/problem+json")
				w.WriteHeader(http.StatusUnauthorized)
				json.NewEncoder(w).Encode(client.Problem{Answer: client.NotNow, Code: client.CodePassExpired, Time: 60_000})
				return
			}
			fmt.Fprint(w, "{}")
		})
		if err := stream(region); err != nil || !jumped.Load() {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func closed(stream io.ReadCloser, err error) error {
	if err != nil {
		return err
	}
	return stream.Close()
}
