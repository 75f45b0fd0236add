package load

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// A follower reads an account's feed as a browser would. The Go client drops a
// line that is out of turn and asks again, which would hide just what the
// checker is looking for.
type follower struct {
	*Crowd
	feed   record.Feed
	last   atomic.Uint64
	cancel context.CancelFunc
	ended  chan struct{}
}

// Follow records an account's feed, from the line after the one given, until the
// read-back has ended. It must not be called concurrently.
func (c *Crowd) Follow(a record.Account, after uint64) {
	ctx, cancel := context.WithCancel(context.Background())
	f := &follower{Crowd: c, feed: record.Feed{Account: a, After: after}, cancel: cancel, ended: make(chan struct{})}
	f.last.Store(after)
	c.followers = append(c.followers, f)
	go func() {
		defer close(f.ended)
		web := c.Browser(a.Region)
		defer web.CloseIdleConnections()
		for sleep(ctx, 20*time.Millisecond) {
			nodes := c.regions[a.Region].client.Load().Nodes()
			f.listen(ctx, web, nodes[rand.N(len(nodes))])
		}
		c.recorder.AddFeed(f.feed)
	}()
}

// Browser returns a plain HTTP client that trusts a region's nodes.
func (c *Crowd) Browser(region charter.RegionID) *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: c.trust(region), MaxIdleConnsPerHost: 64}}
}

func (c *Crowd) trust(region charter.RegionID) *tls.Config {
	trust := &tls.Config{ServerName: c.charter.Region(region).Hostname, RootCAs: x509.NewCertPool()}
	trust.RootCAs.AppendCertsFromPEM([]byte(c.charter.Authority))
	return trust
}

// listen reads from one node until it fails or falls silent.
func (f *follower) listen(ctx context.Context, web *http.Client, node string) {
	const silence = 4 * client.Heartbeat
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(silence, cancel)
	defer watchdog.Stop()

	a := f.feed.Account
	url := fmt.Sprintf("https://%s/v1/accounts/%s/feed?after=%d", node, f.charter.FormatAddress(a), f.last.Load())
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return
	}
	pass := client.SignPass(f.secret(a), f.charter.Network, a.Region, charter.TimeOf(time.Now().Add(time.Hour)))
	request.Header.Set("Authorization", "Bearer "+pass.String())
	response, err := web.Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	for events := bufio.NewScanner(response.Body); events.Scan(); watchdog.Reset(silence) {
		var line client.Line
		if data, ok := bytes.CutPrefix(events.Bytes(), []byte("data: ")); ok && json.Unmarshal(data, &line) == nil {
			f.feed.Lines, f.feed.Arrived = append(f.feed.Lines, f.lineOf(line)), append(f.feed.Arrived, record.Now())
			f.last.Store(line.Seq)
		}
	}
}

// finish gives the feed time to bring a line, and then records it as it stands.
func (f *follower) finish(ctx context.Context, seq uint64) {
	awaitLine(ctx, f.last.Load, seq)
	f.stop()
}

// awaitLine waits for a feed to bring a line, as long as lines keep coming.
func awaitLine(ctx context.Context, newest func() uint64, seq uint64) {
	const patience = 30 * time.Second
	for last, since := newest(), time.Now(); last < seq && time.Since(since) < patience && sleep(ctx, 10*time.Millisecond); {
		if now := newest(); now > last {
			last, since = now, time.Now()
		}
	}
}

func (f *follower) stop() {
	f.cancel()
	<-f.ended
}

// sleep reports false if ctx ended first.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
