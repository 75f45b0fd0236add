package api_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/connect/ussd"
	"kestrelsound.coop/islandline/internal/connect/webhook"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

var errInsists = errors.New("it keeps asking for an archived line")

// A promptReader does not wait for the archive, as a client does until its time is up.
// It passes on the node's refusal of a query once, and answers a repeat with errInsists.
type promptReader struct {
	*client.Client
	t       testing.TB
	refused map[client.HistoryQuery]bool
}

func (r *region) promptly(secret *charter.Secret) promptReader {
	return promptReader{r.client.As(secret), r.t, map[client.HistoryQuery]bool{}}
}

func (p promptReader) History(_ context.Context, account charter.AccountID, query client.HistoryQuery) (page client.HistoryPage, err error) {
	if p.refused[query] {
		return page, errInsists
	}
	nodetest.Eventually(p.t, "a page of history, or word of the archive", func(ctx context.Context) bool {
		page, err = p.Pin(0).Once().History(ctx, account, query)
		return err == nil || strings.Contains(err.Error(), "is in the archive")
	})
	p.refused[query] = err != nil
	return page, err
}

func TestWithTheArchiveOutOfReachAQuietShopHearsOfANewPayment(t *testing.T) {
	r, sent := start(t), t.TempDir()
	payAndForward := func(memo string) {
		r.give(alice, order.Pay{To: r.at(bob), Amount: 5, Memo: memo})
		shop := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			var event webhook.Event
			if json.NewDecoder(request.Body).Decode(&event) == nil && event.Data.Memo == memo {
				w.WriteHeader(http.StatusGone) // That ends the forwarder.
			}
		}))
		defer shop.Close()
		forwarder := webhook.Forwarder{
			Ledger: r.promptly(r.Member(bob)), Account: bob, Address: r.address(bob), Dir: sent, Log: slog.New(slog.DiscardHandler),
			Endpoint: must(webhook.NewEndpoint(shop.URL, filepath.Join(t.TempDir(), "secret")))(t),
		}
		if err := forwarder.Run(r.ctx); !errors.Is(err, webhook.ErrGone) {
			t.Fatalf("the shop has not heard of %q: %v", memo, err)
		}
	}
	payAndForward("old")
	r.archiveAndUnplug()
	payAndForward("new")
}

func TestWithTheArchiveOutOfReachABasicPhoneShowsANewPayment(t *testing.T) {
	const phone = "+9990100"
	r := start(t)
	gateway := ussd.Gateway{
		Dir: t.TempDir(), Master: charter.NewSecret(), Charter: r.Network.Charter, Log: slog.New(slog.DiscardHandler),
		Connect: func(_ charter.RegionID, secret *charter.Secret) ussd.Ledger { return r.promptly(secret) },
	}
	dial := func(inputs ...string) (screen string) {
		session := rand.Text()
		for typed := range len(inputs) + 1 {
			screen = string(gateway.Answer(r.ctx, ussd.Callback{Session: session, Phone: phone, Text: strings.Join(inputs[:typed], "*")}))
		}
		return screen
	}
	r.give(bob, order.AddKey{Key: must(gateway.Key(r.ctx, phone))(t)})
	r.give(bob, order.SetLimit{Daily: 50})
	_, code, err := gateway.Link(r.ctx, phone, r.at(bob))
	dial(must(code, err)(t), "2580", "2580")
	r.give(alice, order.Pay{To: r.at(bob), Amount: 5})
	if screen := dial("2580", "3"); !strings.Contains(screen, "+0.05") {
		t.Fatalf("with nothing archived the screen is %q", screen)
	}

	r.archiveAndUnplug()
	r.loseScreenfuls()
	r.give(alice, order.Pay{To: r.at(bob), Amount: 7})
	if screen := dial("2580", "3"); !strings.Contains(screen, "+0.07") || !strings.HasSuffix(screen, "Older payments cannot be shown now.") {
		t.Errorf("the last payments are %q", screen)
	}
}
