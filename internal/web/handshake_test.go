package web_test

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/localnet"
)

// ownHandshakes adds up a region's count of them. It offers no ML-KEM, so its own connections are not among them.
func (w *world) ownHandshakes(t *testing.T, region *localnet.Region) (sum int) {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(w.Charter.Authority))
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, CurvePreferences: []tls.CurveID{tls.X25519}}}
	defer transport.CloseIdleConnections()
	pass := client.SignPass(region.Operator, w.Charter.Network, region.ID, charter.TimeOf(time.Now().Add(time.Hour)))
	for _, node := range region.Nodes {
		request := must(http.NewRequestWithContext(t.Context(), "GET", node.URL()+"/metrics", nil))(t)
		request.Header.Set("Authorization", "Bearer "+pass.String())
		response := must(transport.RoundTrip(request))(t)
		metrics := must(io.ReadAll(response.Body))(t)
		response.Body.Close()
		count := regexp.MustCompile(`\nislandline_own_handshakes_total\S* (\d+)\n`).FindSubmatch(metrics)
		if count == nil {
			t.Fatalf("%v answered %s", node, metrics)
		}
		sum += must(strconv.Atoi(string(count[1])))(t)
	}
	return sum
}

// Holm's nodes have the setting, and Skerry's the default.
func TestChromiumAndFirefoxPayEachOtherThroughTheOwnHandshake(t *testing.T) {
	w := rough(t) // No other test dials meanwhile.
	origin := w.front(w.holm)
	var members []member
	for _, device := range []tab{w.newFirefox(t), w.newDevice(t)} {
		before := w.ownHandshakes(t, w.holm)
		device.open(origin + "/wallet")
		if w.ownHandshakes(t, w.holm) == before {
			t.Errorf("%T made no own handshake", device.driver)
		}
		members = append(members, w.enrolOn(device, w.holm, origin, "Ada"))
	}
	for i, till := range members {
		payer := members[1-i]
		till.open(origin + "/till")
		till.press("Take payments into")
		till.see("Live", "Takings")
		payer.open(till.charge("12.40", "Herring"))
		payer.press("Pay 12.40")
		payer.see("Paid 12.40 KSD")
		till.see("Paid 12.40 KSD")
	}
	if count := w.ownHandshakes(t, w.skerry); count > 0 {
		t.Errorf("nodes without the setting made %d", count)
	}
}
