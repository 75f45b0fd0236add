package web_test

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/phone"
	"kestrelsound.coop/islandline/order"
)

// An outage is one tap that plays all of a region's doors, and notes what each is asked.
type outage struct {
	*wiretap
	mu sync.Mutex
	// silences is how many more requests for each method get no answer.
	silences map[string]int
	asked    map[string]int
	hosts    map[string]bool
}

// begin has the worst that two silent nodes can do: a scan meets one at the front door, the same one
// by its name, and then the other. A tap meets two.
func (o *outage) begin() {
	o.silences, o.asked, o.hosts = map[string]int{"GET": 3, "POST": 2}, map[string]int{}, map[string]bool{}
	o.intercept(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if !o.note(r) {
			node.ServeHTTP(w, r)
			return
		}
		io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	})
}

var nodeIDs = regexp.MustCompile(`\d+`)

func (o *outage) note(r *http.Request) (silent bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	label, _, _ := strings.Cut(r.Host, ".")
	door := fmt.Sprintf("%s, a name used before: %t", nodeIDs.ReplaceAllString(label, "N"), o.hosts[r.Host])
	o.hosts[r.Host] = true
	o.asked[kindOf(r)+" at "+door]++
	o.silences[r.Method]--
	return o.silences[r.Method] >= 0
}

func (o *outage) requests() map[string]int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return maps.Clone(o.asked)
}

// browserAndScript returns a member's real device and the drill's, each of which finds all doors at a tap of its own.
func (w *world) browserAndScript(t *testing.T, name string) (m member, browsers *outage, device *phone.Device, scripts *outage) {
	browsers, scripts = &outage{wiretap: w.tap(t, w.skerry.Nodes[0])}, &outage{wiretap: w.tap(t, w.skerry.Nodes[0])}
	m = w.enrolAt(t, w.skerry, browsers.origin(w), name)
	m.sendAllTo(browsers.wiretap)
	site := phone.NewSite(w.Charter, w.skerry.ID, slices.Repeat([]string{scripts.Listener.Addr().String()}, charter.RegionSize))
	check(t, site.Install(t.Context()))
	return m, browsers, site.NewDevice(charter.Address{Region: w.skerry.ID, Account: m.account}, m.secret, 0, deaf{}), scripts
}

func TestTheDrillsPhoneFailsOverAsChromiumDoes(t *testing.T) {
	w := rough(t) // Alone, since a copy that took five seconds would be followed by another.
	ada, browsers, device, scripts := w.browserAndScript(t, "Ada")
	bram := w.enrol(t, w.skerry, "Bram")
	link := ada.linkToPay(bram.address)
	ada.knowsLabels()
	ada.pocket(browsers.wiretap)
	browsers.begin()
	ada.open(link)
	ada.press("Pay 5.00")
	ada.see("Paid 5.00")

	scripts.take()
	scripts.begin()
	stall := charter.Address{Region: w.skerry.ID, Account: bram.account}
	check(t, device.Scan(t.Context(), stall))
	pay := order.Order{Network: w.Charter.Network, Region: w.skerry.ID, Account: ada.account, ID: order.NewID(), Body: order.Pay{To: stall, Amount: 1}}
	must(device.Pay(t.Context(), must(pay.Sign(ada.secret))(t)))(t)

	if chromium, script := browsers.requests(), scripts.requests(); len(chromium) != 7 || !maps.Equal(chromium, script) {
		t.Errorf("Chromium asked for %v\nand the script for %v", chromium, script)
	}
	scripts.mustHear(t, "failing over", browsers.take())
	ada.has(94_99)
}

func TestTheDrillsTillKeepsAsManyFeedsAsChromiumDoes(t *testing.T) {
	w := calm(t)
	bram, browsers, device, scripts := w.browserAndScript(t, "Bram")
	bram.open(bram.origin + "/till")
	bram.press("Take payments into")
	bram.see("Live")
	bram.pocket(browsers.wiretap)
	bram.neverHedge()
	bram.beforeEachPage(`{ const real = fetch;
		window.standbys = 0;
		window.fetch = (url, options) => real(url, options).then((answer) => ((standbys += url.includes("standby")), answer)) }`)
	bram.open(bram.origin + "/till")
	bram.await(`return standbys >= 2`)

	ctx, closeTill := context.WithCancel(t.Context())
	defer closeTill()
	scripts.take()
	go device.Till(ctx, func() {})
	scripts.mustHear(t, "a till", browsers.take())
}
