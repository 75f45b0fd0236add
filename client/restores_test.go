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
func nodeOfLevel1(t *testing.T, fenced string) (*Client, *atomic.Uint32) {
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
	held.Authority = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	c, err := New(Config{Charter: held, Region: 1, Nodes: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c.Once(), &generation
}

func TestANodeThatNamesNoGenerationIsNotTakenForARestoredRegion(t *testing.T) {
	for _, fenced := range []string{"", "restored"} {
		c, generation := nodeOfLevel1(t, fenced)
		for range 2 {
			_, err := c.Account(t.Context(), 1)
			if problem, failed := errors.AsType[*Problem](err); !failed || !problem.LeftBehind {
				t.Errorf("with the fence %q, in generation %d: %v", fenced, generation.Load(), err)
			}
			generation.Store(1)
		}
	}
}
