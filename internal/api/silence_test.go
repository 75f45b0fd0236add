package api_test

import (
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// PeerSilent in deploy/alerts.yml reads islandline_last_heard_seconds. Without that
// series it cannot fire, however long the peer stays silent.
func TestPeerSilentCanFireForAPeerThatWasNeverHeard(t *testing.T) {
	r := startRegions(t, 2, 1)[0]
	r.give(alice, order.Pay{To: charter.Address{Region: 2, Account: bob}, Amount: 300})
	r.account(alice)
	metrics := string(r.request("GET /metrics", r.pass(r.officers.Operator), nil).body)
	if strings.Contains(metrics, `islandline_last_heard_seconds{peer="r2"} +Inf`) {
		return
	}
	t.Error("r2 has never been heard, and there is no islandline_last_heard_seconds for it, but only:")
	for line := range strings.Lines(metrics) {
		if strings.Contains(line, `peer="r2"`) {
			t.Log(strings.TrimSpace(line))
		}
	}
}
