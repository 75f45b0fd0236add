package api_test

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/httpd"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// A hoarder makes requests of the first node over HTTP/2, and reads no bodies.
type hoarder struct {
	*region
	transport *http.Transport
}

// hoarder lets the node send window bytes of each answer.
func (r *region) hoarder(window int) hoarder {
	transport := r.http.Transport.(*http.Transport).Clone()
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetHTTP2(true)
	transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: window}
	r.t.Cleanup(transport.CloseIdleConnections)
	return hoarder{r, transport}
}

func (h hoarder) get(path string, secret *charter.Secret) (*http.Response, error) {
	request := must(http.NewRequestWithContext(h.t.Context(), "GET", "https://"+h.client.Nodes()[0]+path, nil))(h.t)
	request.Header.Set("Authorization", "Bearer "+h.pass(secret))
	return h.transport.RoundTrip(request)
}

// follow opens feeds from the account's last line until it is told busy, or has most.
func (h hoarder) follow(account charter.AccountID, secret *charter.Secret, most int) (feeds []io.Reader) {
	path := fmt.Sprintf("/v1/accounts/%s/feed?after=%d", h.address(account), h.account(account).Seq)
	for len(feeds) < most {
		response := must(h.get(path, secret))(h.t)
		if response.StatusCode == http.StatusTooManyRequests {
			response.Body.Close()
			break
		}
		if response.StatusCode == http.StatusOK {
			feeds = append(feeds, response.Body)
		} else if response.StatusCode != http.StatusServiceUnavailable {
			h.t.Fatal(response.Status)
		}
	}
	return feeds
}

func (r *region) addReader(account charter.AccountID) *charter.Secret {
	secret := charter.NewSecret()
	r.give(account, order.AddKey{Key: secret.Key(), ReadOnly: true})
	return secret
}

// awaitEnd reads a feed until the node ends it, and returns what it sent.
func (r *region) awaitEnd(feed io.Reader) string {
	r.t.Helper()
	ended := make(chan []byte, 1)
	go func() {
		sent, _ := io.ReadAll(feed)
		ended <- sent
	}()
	nodetest.Eventually(r.t, "the feed to end", func(context.Context) bool { return len(ended) > 0 })
	return string(<-ended)
}

// stillOpen pays the account, and keeps those of its feeds that tell of it.
func (r *region) stillOpen(account charter.AccountID, feeds []io.Reader) []io.Reader {
	memo := rand.Text()
	r.give(dave, order.Pay{To: r.at(account), Amount: 1, Memo: memo})
	return slices.DeleteFunc(feeds, func(feed io.Reader) (ended bool) {
		for lines := bufio.NewScanner(feed); lines.Scan(); {
			if strings.Contains(lines.Text(), memo) {
				return false
			}
		}
		return true
	})
}

func TestAnswersThatAreNeverReadAreDropped(t *testing.T) {
	r := start(t)
	var orders []*order.Signed
	for range 500 {
		orders = append(orders, r.Sign(alice, order.Pay{To: r.at(alice), Amount: 1, Memo: strings.Repeat("<", 140)}, r.Member(alice)))
	}
	r.client.SubmitBatch(r.ctx, orders)
	hoarder := r.hoarder(1)
	var first *http.Response
	for held := 0; held < 40<<20; {
		// JSON spends six bytes on each character of the memo.
		if response, err := hoarder.get("/v1/accounts/"+r.address(alice)+"/history?limit=1000", r.Member(alice)); err == nil && response.StatusCode == http.StatusOK {
			held += 1000 * 140 * 6
			if first == nil {
				first = response
			}
		}
	}
	if _, err := io.CopyN(io.Discard, first.Body, 100); err == nil {
		t.Error("the node still holds the first of 40 MiB of answers")
	}
	r.stillServes()
}

func TestSmallAnswersThatAreNeverReadCountAsRequests(t *testing.T) {
	r := start(t)
	hoarder := r.hoarder(1)
	for range 20 {
		must(hoarder.get("/healthz", r.Member(alice)))(t)
	}
	metrics := r.request("GET /metrics", r.pass(r.officers.Operator), nil).body
	if counted := regexp.MustCompile(`(?m)^islandline_requests_open (.*)$`).FindSubmatch(metrics); string(counted[1]) != "21" {
		t.Errorf("twenty unread answers and this request count as %s", counted[1])
	}
}

func TestAHostWithManyConnectionsCannotEvictAnotherHostsBusiest(t *testing.T) {
	r := start(t)
	// An unread answer is reset after a minute, and a starved machine could not fill the usual room so soon.
	r.stops[1]()
	r.busyBytes = 6 << 20
	r.serve(1)
	const each = 16 // So many connections, with so many requests each, overfill that by half.
	market := r.hoarder(1)
	var dials atomic.Int64
	market.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		dials.Add(1)
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	began := time.Now()
	first := must(market.get("/healthz", r.Member(alice)))(t)
	for range 2 * each {
		must(market.get("/healthz", r.Member(alice)))(t)
	}
	var opening sync.WaitGroup
	for n := range each {
		stranger := r.hoarder(1)
		stranger.transport.DialContext = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 99)}}).DialContext
		request := must(http.NewRequestWithContext(t.Context(), "GET", "https://"+r.client.Nodes()[0]+"/healthz", nil))(t)
		opening.Go(func() {
			for range each {
				stranger.transport.RoundTrip(request) // Some are evicted.
				if n == 0 {
					market.get("/healthz", r.Member(alice)) // However long this takes, it is never idle.
				}
			}
		})
	}
	opening.Wait()
	r.stillServes()
	// An answer that waits too long is reset by itself, which leaves its connection open.
	if _, err := io.ReadAll(first.Body); err != nil && time.Since(began) < httpd.Stall {
		t.Errorf("the market's answer was dropped: %v", err)
	}
	must(market.get("/healthz", r.Member(alice)))(t)
	if dials.Load() != 1 {
		t.Error("the market's connection was dropped")
	}
}

func TestOneAccountsKeysShareItsFeeds(t *testing.T) {
	r := start(t)
	hoarder := r.hoarder(1 << 16)
	var keys []*charter.Secret
	for range 5 {
		keys = append(keys, r.addReader(alice))
	}
	// A starved node loses touch with its region and ends its feeds, so those are opened again.
	var held []io.Reader
	nodetest.Eventually(t, "the feeds to last until they are counted", func(context.Context) bool {
		for _, key := range keys {
			held = append(held, hoarder.follow(alice, key, 32)...)
		}
		opened := len(held)
		held = r.stillOpen(alice, held)
		return len(held) == opened || len(held) > 128
	})
	if len(held) != 128 {
		t.Errorf("one account holds %d feeds", len(held))
	}
	if len(hoarder.follow(bob, r.Member(bob), 1)) == 0 {
		t.Error("another account gets no feed")
	}
}

func TestFreezingAnAccountEndsItsHoldOnFeeds(t *testing.T) {
	r := start(t)
	hoarder := r.hoarder(1 << 16)
	feeds := hoarder.follow(alice, r.Member(alice), 8)
	r.decree(order.Freeze{Account: alice, Frozen: true}, r.officers.Registrars[0])
	for _, feed := range feeds {
		r.awaitEnd(feed)
	}
	if again := hoarder.follow(alice, r.Member(alice), 8); len(again) != 2 {
		t.Errorf("the frozen account holds %d feeds", len(again))
	}
}

func TestRevokedKeysThatReadNothingLoseTheirFeeds(t *testing.T) {
	r := start(t)
	hoarder := r.hoarder(1)
	for range 4 {
		stolen := r.addReader(alice)
		hoarder.follow(alice, stolen, 32)
		r.give(alice, order.RevokeKey{Key: stolen.Key()})
	}
	// It takes seconds, and must not take the minute that other writes are given.
	for range r.as(alice).Pin(0).Feed(withinTimeout(t, 90*client.Heartbeat), alice, 0) {
		return
	}
	t.Error("the account's own key gets no feed")
}
