package scenario

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

// forgottenWebhooks has a restore forget payments that a shop has heard of, and new ones take their numbers.
// The shop then answers 410, and later its forwarder's key is revoked.
func forgottenWebhooks(t *trial) {
	lost := t.Regions()[0]
	v, desk, shop := t.crowd.Visit(lost), t.NewDesk(), &takings{standing: map[string]charter.Amount{}}
	owner := v.Open(1, 0)[0]
	v.Must(v.Sign(owner, order.AddKey{Key: desk.Key, ReadOnly: true}))
	endpoint := httptest.NewServer(shop)
	defer endpoint.Close()
	forwarder := serve(desk, "webhooks", endpoint.URL, "--account", t.written(owner), "--state", desk.Path("state"))
	defer forwarder.kill()
	pay := func(amounts ...charter.Amount) {
		for _, amount := range amounts {
			v.Must(v.Sign(v.Town.Rich[0], order.Pay{To: owner.Address, Amount: amount}))
		}
	}
	comesTo := func(when string, want ...charter.Amount) {
		agrees := rig.Within(patience, func() bool { return slices.Equal(shop.sums(), want) })
		t.Record.Expect(promise.ForgottenLines, agrees, "%s, the shop counts %v and not %v", when, shop.sums(), want)
	}
	stops := func(after string) {
		job := forwarder.job
		overdue := time.AfterFunc(patience, func() { job.Signal(syscall.SIGKILL) })
		ended := job.Wait()
		t.Record.Expect(promise.ForgottenLines, overdue.Stop(), "the forwarder went on after %s: %v", after, ended)
		forwarder.job = nil
	}

	pay(1)
	v = t.crowd.Visit(t.forget(lost, func() {
		pay(2, 3)
		comesTo("before the loss", 1, 2, 3)
		if t.IntN(2) == 0 {
			forwarder.kill()
		}
	}))
	pay(4, 5, 6)
	if forwarder.job == nil {
		forwarder.restart()
	}
	comesTo("after the restore", 1, 4, 5, 6)

	shop.gone.Store(true)
	pay(7)
	stops("a 410")
	shop.gone.Store(false)
	forwarder.restart()
	comesTo("once it is back", 1, 4, 5, 6, 7)
	v.Must(v.Sign(owner, order.RevokeKey{Key: desk.Key}))
	pay(8)
	stops("its key was revoked")
	comesTo("after the revocation", 1, 4, 5, 6, 7)
}

// takings is a shop's endpoint that keeps each payment until it is told that it was forgotten.
type takings struct {
	gone     atomic.Bool
	mu       sync.Mutex
	standing map[string]charter.Amount
}

func (s *takings) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var event struct {
		Type string
		Data struct {
			ID     string
			Amount charter.Amount
		}
	}
	err := json.NewDecoder(r.Body).Decode(&event)
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case err != nil:
		w.WriteHeader(http.StatusBadRequest)
	case s.gone.Load():
		w.WriteHeader(http.StatusGone)
	case event.Type == "payment.received":
		s.standing[event.Data.ID] = event.Data.Amount
	case event.Type == "line.forgotten":
		delete(s.standing, event.Data.ID)
	}
}

func (s *takings) sums() []charter.Amount {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Values(s.standing))
}
