package hostile

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// browser returns a transport that speaks HTTP/2 from a loopback address of its own,
// since nodes share their room out by host. A window of one byte leaves all that has
// not been read in the node's memory; zero gives the usual window.
func (g *Gang) browser(host int, window int) *http.Transport {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, byte(host>>8), byte(host))}}
	only := new(http.Protocols) // Given the choice, a node speaks HTTP/1.1.
	only.SetHTTP2(true)
	return &http.Transport{
		DialContext: dialer.DialContext, Protocols: only, MaxConnsPerHost: 2,
		TLSClientConfig: &tls.Config{RootCAs: g.network.RootCAs(), ServerName: "localhost"},
		HTTP2:           &http.HTTP2Config{MaxReceiveBufferPerStream: window},
	}
}

func (g *Gang) pass(secret *charter.Secret, lasting time.Duration) string {
	return client.SignPass(secret, g.network.Charter.Network, g.home.ID, charter.TimeOf(time.Now().Add(lasting))).String()
}

func (g *Gang) pathOf(m *member, rest string) string {
	return "/v1/accounts/" + g.network.Charter.FormatAddress(g.address(m.account)) + rest
}

// get returns when the head of the answer has come. The body is http.NoBody unless
// the answer is accepted.
func (g *Gang) get(ctx context.Context, web *http.Transport, turn int, path, pass string) (answer string, body io.ReadCloser) {
	request := must(http.NewRequestWithContext(ctx, http.MethodGet, g.home.Nodes[turn%charter.RegionSize].URL()+path, nil))
	if pass != "" {
		request.Header.Set("Authorization", "Bearer "+pass)
	}
	response, err := web.RoundTrip(request)
	if err != nil {
		return "hung_up", http.NoBody
	}
	if response.StatusCode != http.StatusOK {
		response.Body.Close()
		return fmt.Sprint("status_", response.StatusCode), http.NoBody
	}
	return string(accepted), response.Body
}

// hoard asks one node for a path so many times a second, and reads none of the answers.
func (r *raid) hoard(host, node int, perSecond float64, path, pass string) {
	period := min(time.Second, time.Duration(float64(time.Second)/perSecond))
	r.workers = append(r.workers, func(_, going context.Context) {
		web := r.browser(host, 1)
		defer web.CloseIdleConnections()
		var asking sync.WaitGroup
		defer asking.Wait()
		ticker := time.NewTicker(period)
		defer ticker.Stop()
		for going.Err() == nil {
			asking.Go(func() {
				answer, _ := r.get(going, web, node, path, pass) // The end of going closes the body.
				r.count(0, answer)
			})
			select {
			case <-ticker.C:
			case <-going.Done():
			}
		}
	})
}

// leavePagesUnread has members ask for pages of history of a megabyte each.
func leavePagesUnread(ctx context.Context, r *raid) error {
	const perSecond = 300
	members, err := r.enlist(ctx, r.scaled(20), order.MaxList)
	if err != nil {
		return err
	}
	for i, m := range members {
		if _, err := r.insist(ctx, r.sign(m, payroll(m.account, 1), 1), accepted); err != nil {
			return err
		}
		path := r.pathOf(m, fmt.Sprint("/history?limit=", client.MaxPage))
		r.hoard(1+i, 0, perSecond*r.force/float64(len(members)), path, r.pass(m.secret, 12*time.Hour))
	}
	return nil
}

// leaveChartersUnread needs no key at all.
func leaveChartersUnread(_ context.Context, r *raid) error {
	r.hoard(100, 1, 1000*r.force, "/v1/charter", "")
	return nil
}

// holdFeeds has members ask each node for more feeds than it has, while an honest
// till keeps opening one.
func holdFeeds(ctx context.Context, r *raid) error {
	const keys, feedsPerKey = 4, 32
	members, err := r.enlist(ctx, 1+r.scaled(20), 0)
	if err != nil {
		return err
	}
	for i, m := range members[1:] {
		web := r.browser(101+i, 0)
		for range keys {
			secret := charter.NewSecret()
			if _, err := r.insist(ctx, r.sign(m, order.AddKey{Key: secret.Key(), ReadOnly: true}, 1), accepted); err != nil {
				return err
			}
			pass := r.pass(secret, 12*time.Hour)
			for turn := range r.scaled(feedsPerKey * charter.RegionSize) {
				r.holdFeed(web, turn, r.pathOf(m, "/feed"), pass)
			}
		}
	}
	till := members[0]
	web := r.browser(200, 0)
	pass := r.pass(till.secret, 12*time.Hour)
	r.every(100*time.Millisecond, func(ctx context.Context, turn int) {
		answer, body := r.get(ctx, web, turn, r.pathOf(till, "/feed"), pass)
		body.Close()
		r.add("till_"+answer, 1)
	})
	return nil
}

func (r *raid) holdFeed(web *http.Transport, node int, path, pass string) {
	r.workers = append(r.workers, func(_, going context.Context) {
		defer web.CloseIdleConnections()
		for again := true; again; again = pause(going, time.Second) {
			answer, body := r.get(going, web, node, path, pass)
			r.count(0, answer)
			_, _ = io.Copy(io.Discard, body) // It ends when the node takes the feed away.
			body.Close()
		}
	})
}

// showEndlessPasses reads with a pass that would last a century.
func showEndlessPasses(ctx context.Context, r *raid) error {
	members, err := r.enlist(ctx, 1, 0)
	if err != nil {
		return err
	}
	web := r.browser(201, 0)
	pass := r.pass(members[0].secret, 100*365*24*time.Hour)
	r.repeat(1, func(ctx context.Context, turn int) {
		answer, body := r.get(ctx, web, turn, r.pathOf(members[0], ""), pass)
		body.Close()
		r.count(0, answer)
		if answer == string(accepted) {
			r.fail("a pass for a century was accepted")
		}
	})
	return nil
}
