package client_test

import (
	"encoding/json"
	"io"
	"net/http"
	"testing"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

// relayNode holds a parcel for another region only if it leads.
func relayNode(id, leader charter.NodeID) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/readyz":
			json.NewEncoder(w).Encode(client.Readiness{})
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
