package cli

import (
	"encoding/json"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/order"
)

func TestProposalsAreReadWhateverThisMachinesCharterSays(t *testing.T) {
	old, treasurer := chartertest.New("proposals", 1).Charter, charter.NewSecret()
	draft, err := order.Order{Network: old.Network, Region: 1, ID: order.NewID(), Body: order.Pay{To: charter.Address{Region: 1, Account: 2}, Amount: 1}}.Sign(treasurer)
	if err != nil {
		t.Fatal(err)
	}
	proposal := client.Proposal{Number: 1, State: client.ProposalWaiting, Orders: []client.ProposedOrder{{State: client.ProposalWaiting, Order: draft.Bytes()}}}
	answers := map[string]any{"/v1/proposals": client.ProposalPage{Proposals: []client.Proposal{proposal}}, "/v1/proposals/1": proposal}
	node := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(answers[r.URL.Path])
	}))
	defer node.Close()

	old.TreasuryLimit = 0
	s, by := treasurerAt(t, old, node, treasurer)
	if waiting, err := s.outbox.WaitingOrders(by); len(waiting) != 1 {
		t.Errorf("%d orders wait: %v", len(waiting), err)
	}
}

// treasurerAt has a stand-in for her region's nodes.
func treasurerAt(t *testing.T, network *charter.Charter, node *httptest.Server, treasurer *charter.Secret) (*session, *keyring.Actor) {
	network.Region(1).Hostname = ""
	network.Authority = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: node.Certificate().Raw}))
	region, err := client.New(client.Config{Charter: network, Region: 1, Nodes: []string{node.URL}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { region.Close() })
	by := &keyring.Actor{Client: region.As(treasurer), Region: network.Region(1), AccountID: charter.Treasury}
	by.Key.Secret = treasurer
	return newSession(&office.Office{Options: office.Options{Timeout: 2 * time.Minute}, Ctx: t.Context(), Charter: network}, nil), by
}
