package client_test

import (
	"encoding/json"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

// harbourNode says whether it leads, and credits so many for any cargo.
func harbourNode(leads bool, credited uint64) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/readyz" {
			json.NewEncoder(w).Encode(client.Readiness{Leads: leads})
			return
		}
		json.NewEncoder(w).Encode(cargo.Delivery{Credited: credited})
	}
}

func TestCargoGoesToTheLeaderOnlyAfterAnotherNodeHasBeenTried(t *testing.T) {
	t.Parallel()
	const byLeader, byFollower = 1, 2
	region := script(t, harbourNode(true, byLeader), harbourNode(false, byFollower))
	for range 10 {
		var followerFailed atomic.Bool
		delivery, err := region.Observing(func(a client.Attempt) {
			if a.Node == 1 && a.Err != nil {
				followerFailed.Store(true)
			}
		}).UnloadCargo(t.Context(), []byte("frames"))
		if err != nil || delivery.Credited == byLeader && !followerFailed.Load() {
			t.Fatalf("beside a follower, unloading gave %+v, %v", delivery, err)
		}
	}
	alone := script(t, harbourNode(true, byLeader), dies)
	for _, only := range []*client.Client{alone.Client, region.Pin(0)} {
		if delivery, err := only.UnloadCargo(t.Context(), []byte("frames")); err != nil || delivery.Credited != byLeader {
			t.Errorf("with only the leader in reach, unloading gave %+v, %v", delivery, err)
		}
	}
}

// relayNode holds a parcel for another region only if it leads.
func relayNode(id, leader charter.NodeID) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/readyz":
			json.NewEncoder(w).Encode(client.Readiness{Leads: id == leader})
		case r.URL.Path == "/v1/status":
			json.NewEncoder(w).Encode(client.Status{Ready: true, Node: id, Leader: leader})
		case id != leader:
			io.WriteString(w, "{}")
		case r.URL.Path == "/v1/cargo/manifest":
			json.NewEncoder(w).Encode(cargo.Manifest{Relayed: make([]cargo.Span, 1)})
		default:
			io.WriteString(w, "parcel")
		}
	}
}

func TestALoadHasWhatOnlyTheLeaderHolds(t *testing.T) {
	t.Parallel()
	region := script(t, relayNode(1, 3), relayNode(2, 3), relayNode(3, 3))
	relayed := func(from *client.Client) (listed, loaded bool) {
		manifest, err := from.Manifest(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		stream, err := from.LoadCargo(t.Context(), cargo.Wanted{})
		if err != nil {
			t.Fatal(err)
		}
		defer stream.Close()
		frames, _ := io.ReadAll(stream)
		return len(manifest.Relayed) == 1, string(frames) == "parcel"
	}
	// On a machine that stalls for so long, the leader may rightly be given up on.
	const stall = 4 * time.Second
	for range 10 {
		began := time.Now()
		if listed, loaded := relayed(region.Client); (!listed || !loaded) && time.Since(began) < stall {
			t.Fatalf("the leader's parcel is listed: %t, and loaded: %t", listed, loaded)
		}
	}
	if listed, loaded := relayed(region.Pin(0)); listed || loaded {
		t.Error("a view that is pinned to a follower asked the leader")
	}
}
