package web_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/serviceworker"
	"github.com/chromedp/chromedp"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/lab/drill/load"
	"kestrelsound.coop/islandline/internal/lab/drill/phone"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/order"
)

// A wiretap stands in front of a node, speaks the protocol that the node would choose with
// a browser, and counts the connections and requests that reach it. It hears what the
// browser sends for itself, which no page can see.
type wiretap struct {
	*httptest.Server
	mu      sync.Mutex
	heard   map[string]int
	between atomic.Pointer[interceptor]
}

// An interceptor answers in the node's place, with its help or without.
type interceptor func(w http.ResponseWriter, r *http.Request, node http.Handler)

func (tap *wiretap) intercept(between interceptor) { tap.between.Store(&between) }

func passOn(w http.ResponseWriter, r *http.Request, node http.Handler) { node.ServeHTTP(w, r) }

// untilAvailable asks again while the node turns a request away, as one does that a busy machine
// has left behind the others. A page would rightly go to another door, where no tap hears it.
// The refusal of a node that says it is ready is passed on.
type untilAvailable struct{ http.RoundTripper }

func (u untilAvailable) RoundTrip(r *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(cmp.Or[io.Reader](r.Body, http.NoBody))
	if err != nil {
		return nil, err
	}
	for tick := time.Tick(25 * time.Millisecond); ; <-tick {
		attempt := r.Clone(r.Context())
		if r.Body != nil {
			attempt.Body = io.NopCloser(bytes.NewReader(body))
		}
		response, err := u.RoundTripper.RoundTrip(attempt)
		if err != nil || response.StatusCode != http.StatusServiceUnavailable || u.ready(r) {
			return response, err
		}
		response.Body.Close()
	}
}

// ready asks after the node to which a request went.
func (u untilAvailable) ready(r *http.Request) bool {
	probe, err := http.NewRequestWithContext(r.Context(), http.MethodGet, "https://"+r.URL.Host+"/readyz", nil)
	if err != nil {
		return false
	}
	response, err := u.RoundTripper.RoundTrip(probe)
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func (w *world) tap(t *testing.T, node *localnet.Node) *wiretap {
	target := must(url.Parse(node.URL()))(t)
	trust := &tls.Config{RootCAs: w.RootCAs(), NextProtos: []string{"h2", "http/1.1"}}
	probe := must(tls.Dial("tcp", target.Host, trust))(t)
	defer probe.Close()

	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = untilAvailable{&http.Transport{TLSClientConfig: &tls.Config{RootCAs: w.RootCAs()}, DisableCompression: true}}
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	tap := &wiretap{heard: map[string]int{}}
	tap.intercept(passOn)
	tap.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		tap.note(kindOf(r))
		(*tap.between.Load())(w, r, proxy)
	}))
	tap.Config.ErrorLog = proxy.ErrorLog
	tap.EnableHTTP2 = probe.ConnectionState().NegotiatedProtocol == "h2"
	tap.TLS = &tls.Config{
		VerifyConnection: func(state tls.ConnectionState) error {
			tap.note(fmt.Sprint("a connection with ", state.CurveID, " and ", state.NegotiatedProtocol))
			return nil
		},
	}
	for _, named := range append([]*localnet.Node{node}, node.Region.Nodes...) { // It can play any of them.
		pair := must(tls.LoadX509KeyPair(filepath.Join(named.Home, "api.crt"), filepath.Join(named.Home, "api.key")))(t)
		tap.TLS.Certificates = append(tap.TLS.Certificates, pair)
	}
	tap.StartTLS()
	t.Cleanup(func() {
		tap.Listener.Close()
		tap.CloseClientConnections()
	})
	return tap
}

var particulars = regexp.MustCompile(`\w+-\d+-\w{4}|(after|before)=[1-9]\d*|\b[0-9a-f]{32}\b|[0-9a-f]{64}\.\d+\.[0-9a-f]+`)

// kindOf describes a request, apart from whose it is.
func kindOf(r *http.Request) string {
	kind := r.Method + " " + particulars.ReplaceAllString(r.URL.RequestURI(), "…")
	for _, header := range []string{"Authorization", "If-None-Match"} {
		if r.Header.Get(header) != "" {
			kind += " with " + header
		}
	}
	return kind
}

func (tap *wiretap) note(what string) {
	tap.mu.Lock()
	defer tap.mu.Unlock()
	tap.heard[what]++
}

// take returns what has been heard since it was last called.
func (tap *wiretap) take() map[string]int {
	tap.mu.Lock()
	defer tap.mu.Unlock()
	heard := tap.heard
	tap.heard = map[string]int{}
	return heard
}

func (tap *wiretap) origin(w *world) string {
	_, port, _ := net.SplitHostPort(tap.Listener.Addr().String())
	return "https://" + w.Charter.Region(w.skerry.ID).Hostname + ":" + port
}

// enrolBehind returns a member of Skerry whose wallet is at the tap's origin.
func (w *world) enrolBehind(t *testing.T, tap *wiretap, name string) member {
	m := w.enrolAt(t, w.skerry, tap.origin(w), name)
	m.neverHedge()
	return m
}

// sendAllTo has each later page find every node at a tap.
func (b tab) sendAllTo(tap *wiretap) {
	_, port, _ := net.SplitHostPort(tap.Listener.Addr().String())
	b.beforeEachPage(`{ const real = fetch; window.fetch = (url, options) => real(url.replace(/:\d+\//, ":` + port + `/"), options) }`)
}

// mustHear waits for the script to send all that Chromium did.
func (tap *wiretap) mustHear(t *testing.T, screen string, chromium map[string]int) {
	t.Helper()
	if len(chromium) == 0 {
		t.Fatalf("for %s, nothing was heard of Chromium", screen)
	}
	script := map[string]int{}
	deadline := time.Now().Add(patience)
	for tick := time.Tick(25 * time.Millisecond); ; <-tick {
		for kind, count := range tap.take() {
			script[kind] += count
		}
		missing := slices.DeleteFunc(slices.Sorted(maps.Keys(chromium)), func(kind string) bool { return script[kind] >= chromium[kind] })
		if len(missing) == 0 {
			t.Logf("for %s, Chromium sent %v\nand the script %v", screen, chromium, script)
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("for %s, internal/lab/drill/phone sends too little of:\n%s\nChromium sent %v\nand the script %v",
				screen, strings.Join(missing, "\n"), chromium, script)
		}
	}
}

// pocket leaves a device as it is between two sales: no page, no worker and no connection.
func (b tab) pocket(tap *wiretap) {
	b.open("about:blank")
	must(chromedp.Call(b.ctx, serviceworker.Enable, cdp.Empty{}))(b.T)
	must(chromedp.Call(b.ctx, serviceworker.StopAllWorkers, cdp.Empty{}))(b.T)
	tap.CloseClientConnections()
	b.linger(time.Second)
	tap.take()
}

// scripted returns the drill's device for a member, at a tap of its own. Its site has
// fetched the pages once, so its cache is warm.
func (w *world) scripted(t *testing.T, m member) (*phone.Device, *wiretap) {
	tap := w.tap(t, w.skerry.Nodes[0])
	site := phone.NewSite(w.Charter, w.skerry.ID, []string{tap.Listener.Addr().String()})
	check(t, site.Install(t.Context()))
	tap.take()
	return site.NewDevice(charter.Address{Region: w.skerry.ID, Account: m.account}, m.secret, 0, deaf{}), tap
}

type deaf struct{}

func (deaf) Read(phone.Reading)            {}
func (deaf) Line(client.Line, time.Time)   {}
func (deaf) Dropped(int, time.Time, error) {}

func TestTheDrillsPhoneSendsAllThatChromiumDoesFromScanToHomeScreen(t *testing.T) {
	w := calm(t)
	browsers := w.tap(t, w.skerry.Nodes[0])
	ada := w.enrolBehind(t, browsers, "Ada")
	bram := w.enrol(t, w.skerry, "Bram")
	link := strings.Replace(bram.till().charge("5", "Oars"), bram.origin, ada.origin, 1)
	ada.pocket(browsers)
	device, scripts := w.scripted(t, ada)

	ada.open(link)
	ada.see("Check and pay")
	ada.linger(load.Thinking)
	ada.press("Pay 5.00")
	ada.see("Paid 5.00")
	payment := browsers.take()
	ada.press("Close")
	ada.see("History", "Oars")
	ada.linger(load.HomeStay)
	home := browsers.take()

	stall := charter.Address{Region: w.skerry.ID, Account: bram.account}
	// A scan gives up after a few seconds, which a starved node can outlast. Only the one that works is counted.
	for began := time.Now(); device.Scan(t.Context(), stall) != nil; device, scripts = w.scripted(t, ada) {
		if time.Since(began) > patience {
			t.Fatal("no scan was answered")
		}
	}
	pay := order.Order{Network: w.Charter.Network, Region: w.skerry.ID, Account: ada.account, ID: order.NewID(), Body: order.Pay{To: stall, Amount: 1}}
	must(device.Pay(t.Context(), must(pay.Sign(ada.secret))(t)))(t)
	scripts.mustHear(t, "a payment", payment)
	go device.Home(t.Context(), func() {})
	scripts.mustHear(t, "the home screen", home)
}

func TestTheDrillsTillSendsAllThatChromiumDoesThroughASale(t *testing.T) {
	w := calm(t)
	browsers := w.tap(t, w.skerry.Nodes[0])
	ada := w.enrol(t, w.skerry, "Ada")
	bram := w.enrolBehind(t, browsers, "Bram")
	for range client.Screenful { // So that today's lines take a second page.
		w.pays(ada, bram, 1, "")
	}
	till := bram.tab
	till.open(bram.origin + "/till")
	till.press("Take payments into")
	till.see("Live")
	till.pocket(browsers)
	device, scripts := w.scripted(t, bram)

	till.open(bram.origin + "/till")
	link := must(url.Parse(till.charge("5", "Oars")))(t)
	w.pays(ada, bram, 5_00, must(url.Parse(link.EscapedFragment()))(t).Query().Get("memo"))
	till.see("Paid 5.00")
	till.linger(load.Thinking)
	chromium := browsers.take()

	ready, nowReady := context.WithTimeout(t.Context(), patience)
	go device.Till(t.Context(), nowReady)
	<-ready.Done()
	w.pays(ada, bram, 5_00, "")
	scripts.mustHear(t, "a till", chromium)
}
