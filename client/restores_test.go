package client

import (
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

// nodeOfLevel1 returns a client that knows of a restore, and the generation in its node's charter.
func nodeOfLevel1(t *testing.T, network charter.Level, fenced string) (*Client, *atomic.Uint32) {
	var generation atomic.Uint32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(NodeHeader, fmt.Sprint("1 ", generation.Load()))
		var answer any = Account{Balance: 7}
		switch r.URL.Path {
		case "/v1/status":
			answer = Status{Ready: true, Lineage: "one", Fenced: fenced}
		case "/v1/charter":
			answer = BriefCharter{Regions: []BriefRegion{{ID: 1, Generation: generation.Load()}}}
		}
		json.NewEncoder(w).Encode(answer)
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	founding := chartertest.New("restored", 1).Charter
	entry := *founding.Region(1)
	entry.Generation++
	held, err := founding.Preview(charter.Amendment{Network: founding.Network, Number: 1, Amends: founding.Hash(), Region: &entry, Fence: 1})
	if err != nil {
		t.Fatal(err)
	}
	held.Level, held.Authority = network, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	c, err := New(Config{Charter: held, Region: 1, Nodes: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c.Once(), &generation
}

func TestANodeOfLevel1IsBelievedOnlyIfItMayBeTheRestoredRegion(t *testing.T) {
	for name, story := range map[string]struct {
		network  charter.Level
		fenced   string
		believed bool // once it has the amendment
	}{
		"an old machine":                       {0, "", false},
		"a restored one, before its amendment": {0, "restored", true},
		"any, once the network has switched":   {charter.Level2, "restored", false},
	} {
		c, generation := nodeOfLevel1(t, story.network, story.fenced)
		for _, believed := range []bool{false, story.believed} {
			_, err := c.Account(t.Context(), 1)
			problem, failed := errors.AsType[*Problem](err)
			if failed == believed || failed && !problem.LeftBehind {
				t.Errorf("%s, in generation %d: %v", name, generation.Load(), err)
			}
			generation.Store(1)
		}
	}
}
