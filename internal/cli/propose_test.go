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

	old.TreasuryLimit, old.Region(1).Hostname = 0, ""
	old.Authority = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: node.Certificate().Raw}))
	region, err := client.New(client.Config{Charter: old, Region: 1, Nodes: []string{node.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer region.Close()
	s := &session{options: options{Timeout: 2 * time.Minute}, ctx: t.Context(), charter: old}
	by := &actor{Client: region.As(treasurer), region: old.Region(1), account: charter.Treasury}
	if waiting, err := s.waitingOrders(by); len(waiting) != 1 {
		t.Errorf("%d orders wait: %v", len(waiting), err)
	}
}
