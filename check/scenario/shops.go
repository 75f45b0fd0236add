package scenario

import (
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// shops has members pay a shop through its till and from plain phones, and the shop hear of it by webhooks.
// Nodes fail, and so do the forwarder, the shop's endpoint and the gateway.
func shops(t *trial) {
	r := t.Regions()[0]
	v := t.crowd.Visit(r)
	owner := v.Town.Rich[10]
	shop := t.openShop(owner)
	defer shop.close()
	gateway := t.openGateway(0)
	defer gateway.kill()

	relay := func(t *trial) {
		payer := crowd.Pick(t.Rand, crowd.Pick(t.Rand, [][]crowd.Member{v.Town.Rich[20:], v.Town.Poor}))
		t.crowd.Visit(r).PayThroughATill(payer, order.Pay{To: owner.Address, Amount: charter.Amount(1 + t.IntN(200))})
	}
	crashShop := func(t *trial) { // The forwarder often dies with an event that the shop has not taken.
		t.wait(0.5, 3)
		shop.down.Store(t.IntN(2) == 0)
		t.wait(0.2, 0.5)
		shop.forwarder.restart()
		shop.down.Store(false)
	}
	crashGateway := func(t *trial) {
		t.wait(0.5, 3)
		gateway.restart()
	}
	steps := []func(*trial){relay, relay, crashShop, crashGateway}
	var phones []*plainPhone
	for _, member := range v.Open(6, clerkFunds) {
		phone := t.linkPhone(gateway, member)
		phones, steps = append(phones, phone), append(steps, func(t *trial) { t.payByPhone(phone) })
	}
	t.trade(100)
	t.repeatUnderFaults(r, 25*time.Second, 0.2, steps...)
	t.guessPINs(phones[0])
	t.payWithNoLimit(phones[1])
	t.finish()
	shop.await(t.summaryOf(r, owner).Seq)
}

// A shop is an endpoint for webhooks, which sometimes fails, and the forwarder that posts to it.
type shop struct {
	forwarder *service
	close     func()
	saved     atomic.Uint64 // the last line
	down      atomic.Bool
}

func (t *trial) openShop(owner crowd.Member) *shop {
	s, heard := new(shop), &record.Shop{Account: owner.Address}
	record.Add(t.Record, &t.Record.Shops, heard)
	endpoint := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		luck := rand.IntN(80)
		if s.down.Load() {
			luck = 0
		}
		post := record.Post{ID: r.Header.Get("webhook-id"), Timestamp: r.Header.Get("webhook-timestamp"), Signature: r.Header.Get("webhook-signature"), Body: body, Saved: luck > 1}
		record.Add(t.Record, &heard.Posts, post)
		var event struct{ Data client.Line }
		switch {
		case luck == 0:
			panic(http.ErrAbortHandler)
		case luck == 1:
			w.WriteHeader(http.StatusInternalServerError)
		case json.Unmarshal(body, &event) == nil:
			s.saved.Store(event.Data.Seq)
		}
	}))
	desk, v := t.NewDesk(), t.crowd.Visit(t.regionOf(owner))
	v.Must(v.Sign(owner, order.AddKey{Key: desk.Key, ReadOnly: true}))
	s.forwarder = serve(desk, "webhooks", endpoint.URL, "--account", t.written(owner), "--state", desk.Path("state"))
	s.close = func() {
		s.forwarder.kill()
		endpoint.Close()
	}
	heard.Secret = awaitFile(desk.Path("state/secret"))
	return s
}

// await gives the forwarder time to post a line. The judge says whether it did.
func (s *shop) await(seq uint64) { rig.Within(patience, func() bool { return s.saved.Load() >= seq }) }

// awaitFile returns the one line of a file that a service makes as it starts.
func awaitFile(path string) string {
	var text []byte
	if !rig.Within(patience, func() bool {
		text, _ = os.ReadFile(path)
		return len(text) > 0
	}) {
		rig.Fail("%s was never written", path)
	}
	return strings.TrimSpace(string(text))
}
