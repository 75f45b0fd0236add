package client

import (
	"encoding/json"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/order"
)

func TestARetryBySendNamesWhatItsFirstAttemptSaw(t *testing.T) {
	var version atomic.Uint32
	named := make(chan order.Seen, 3)
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			json.NewEncoder(w).Encode(SettingVersion{order.Seen{byte(version.Add(1))}})
			return
		}
		body, _ := io.ReadAll(r.Body)
		if signed, err := order.Parse(body); err == nil {
			named <- signed.Seen
		}
		io.WriteString(w, "{}") // That is no receipt, so the order stays in doubt.
	}))
	node.EnableHTTP2 = true
	node.StartTLS()
	defer node.Close()
	network := chartertest.New("seen", 1).Charter
	network.Region(1).Hostname = ""
	network.Authority = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: node.Certificate().Raw}))
	region, err := New(Config{Charter: network, Region: 1, Nodes: []string{node.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer region.Close()

	var seen []order.Seen
	for _, id := range []order.ID{{1}, {1}, {2}} {
		if _, err := region.As(charter.NewSecret()).Send(t.Context(), 7, id, order.SetLimit{Daily: 5}); CodeOf(err) != CodeUnknown {
			t.Fatalf("the answer is %v", err)
		}
		seen = append(seen, <-named)
	}
	if seen[0].IsZero() || seen[1] != seen[0] || seen[2] == seen[0] {
		t.Errorf("an order, its retry and another have seen %x", seen)
	}
}
