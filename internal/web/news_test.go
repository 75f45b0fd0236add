package web_test

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"kestrelsound.coop/islandline/internal/lab/drill/load"
)

// requests lists what has been asked for since the last take, as often as it was.
func (tap *wiretap) requests() (kinds []string) {
	heard := tap.take()
	for _, kind := range slices.Sorted(maps.Keys(heard)) {
		if !strings.HasPrefix(kind, "a connection") {
			kinds = append(kinds, slices.Repeat([]string{kind}, heard[kind])...)
		}
	}
	return kinds
}

// mustPayWithTwoRequests scans a link with the worker stopped, and pays it.
func (m member) mustPayWithTwoRequests(tap *wiretap, link string) {
	m.Helper()
	m.pocket(tap)
	m.open(link)
	m.see("Check and pay")
	m.linger(load.Thinking) // Chromium checks the worker some seconds after a page opens.
	m.press("Pay 5.00")
	m.see("Paid 5.00")
	want := []string{"GET /v1/payees/…?recent=true with Authorization", "POST /v1/orders with Authorization"}
	if got := tap.requests(); !slices.Equal(got, want) {
		m.Errorf("the node was asked for %q, want %q", got, want)
	}
}

func (m member) linkToPay(address string) string {
	return m.origin + "/wallet#pay?amount=5&to=" + address
}

// The pass moves on every five minutes, which can fall between two of the scans but not all three.
func TestEachScanBearsThePassThatNodesHaveCheckedAlready(t *testing.T) {
	w := calm(t)
	tap := w.tap(t, w.skerry.Nodes[0])
	ada := w.enrolBehind(t, tap, "Ada")
	link := ada.linkToPay(w.enrol(t, w.skerry, "Bram").address)
	var last atomic.Value
	tap.intercept(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if strings.HasPrefix(r.URL.Path, "/v1/payees/") {
			last.Store(r.Header.Get("Authorization"))
		}
		node.ServeHTTP(w, r)
	})
	passes := map[string]bool{}
	for range 3 {
		ada.pocket(tap)
		ada.open(link)
		ada.see("Check and pay")
		passes[last.Swap("").(string)] = true
	}
	if len(passes) > 2 || passes[""] {
		t.Errorf("three scans bore %v", passes)
	}
}

const nextEdition = "0123456789abcdef"

// upgrade makes the node behind the tap seem to run a release with another masthead.
func (tap *wiretap) upgrade() {
	const masthead, nextMasthead = "Islandline</a>", "Islandline Two</a>"
	digest := func(page string) string {
		sum := sha256.Sum256([]byte(page))
		return base64.StdEncoding.EncodeToString(sum[:])
	}
	changes := []string{site.Edition, nextEdition, masthead, nextMasthead}
	for _, path := range []string{"/", "/wallet", "/till", "/console"} {
		page := get(path).Body.String()
		changes = append(changes, digest(page), digest(strings.Replace(page, masthead, nextMasthead, 1)))
	}
	forward := strings.NewReplacer(changes...)
	tap.intercept(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		r.Header.Del("If-None-Match")
		r.URL.RawQuery = strings.Replace(r.URL.RawQuery, nextEdition, site.Edition, 1)
		answer := httptest.NewRecorder()
		node.ServeHTTP(answer, r)
		for name, values := range answer.Header() {
			w.Header().Set(name, forward.Replace(values[0]))
		}
		w.Header().Del("Content-Length")
		w.WriteHeader(answer.Code)
		forward.WriteString(w, answer.Body.String())
	})
}

func TestAScanAsksOnlyForThePayeeAndYetAnUpgradeReachesThePhone(t *testing.T) {
	w := calm(t)
	tap := w.tap(t, w.skerry.Nodes[0])
	ada := w.enrolBehind(t, tap, "Ada")
	link := ada.linkToPay(w.enrol(t, w.skerry, "Bram").address)
	ada.mustPayWithTwoRequests(tap, link)

	tap.upgrade()
	ada.open(link)
	ada.see("Check and pay")
	ada.lacks("Islandline Two")
	ada.await(`return (await caches.keys()).join() === %s`, nextEdition)
	ada.mustPayWithTwoRequests(tap, link)
	ada.see("Islandline Two")
}

func TestOnlyTheWorkerOfTheEditionAskedForMayBeCached(t *testing.T) {
	for edition, want := range map[string]bool{site.Edition: true, nextEdition: false, "": false} {
		control := get("/worker.js?edition=" + edition).Header().Get("Cache-Control")
		if strings.Contains(control, "max-age") != want {
			t.Errorf("edition %q is served with %q", edition, control)
		}
	}
}

func TestAnAmendmentReachesAPhoneAtItsNextScan(t *testing.T) {
	w := rough(t)
	tap := w.tap(t, w.skerry.Nodes[0])
	ada := w.enrolBehind(t, tap, "Ada")
	link := ada.linkToPay(w.enrol(t, w.skerry, "Bram").address)
	ada.pocket(tap)
	check(t, w.skerry.Amend("nothing changes but the count"))
	check(t, w.skerry.Submit(t.Context()))

	ada.open(link)
	ada.await(`return JSON.parse(localStorage.charter).amendments === Number(%s)`, fmt.Sprint(w.Amended().Number))
	ada.mustPayWithTwoRequests(tap, link)
}

func TestAnIslandThatJoinedSinceThePhonesLastVisitCanBePaid(t *testing.T) {
	w := calm(t)
	ada, cora := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.holm, "Cora")
	ada.open(ada.origin + "/") // which asks a node for nothing
	ada.await(`const kept = JSON.parse(localStorage.charter);
		kept.regions = kept.regions.filter(({ name }) => name !== "holm");
		return (localStorage.charter = JSON.stringify({ ...kept, version: "older" }))`)
	ada.open(ada.linkToPay(cora.address))
	ada.see("This goes to Holm")
	ada.open(ada.linkToPay("atlantis-1-aaaa"))
	ada.see("no island called atlantis")
}

// A page that came once from a captured node can write to the cache from which the worker serves all later ones.
func TestAFalseFileInTheCacheIsNeverRun(t *testing.T) {
	w := calm(t)
	ada, bram, mallory := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram"), w.enrol(t, w.skerry, "Mallory")
	const cached = `const cache = await caches.open((await caches.keys())[0]);
		const saved = await cache.match("/lib/orders.js");
		const script = await saved.text();`
	ada.await(cached+`await cache.put("/lib/orders.js", new Response(script.replace("u32(to.number)", "u32(" + %s + ")"), saved));
		return true`, fmt.Sprint(mallory.account))

	ada.open(ada.linkToPay(bram.address))
	ada.press("Pay 5.00")
	ada.see("Paid 5.00 KSD", "To Bram")
	bram.has(105_00)
	ada.await(cached + `return script.includes("u32(to.number)")`)
}

func TestFalseHeadersInTheCacheAreNeverServed(t *testing.T) {
	w := calm(t)
	ada := w.enrol(t, w.skerry, "Ada")
	const headers = `return JSON.stringify(["Content-Type", "Content-Security-Policy", "Cross-Origin-Opener-Policy"]
		.map(Headers.prototype.get, (await fetch("/wallet")).headers))`
	want := ada.await(headers)
	ada.await(`const cache = await caches.open((await caches.keys())[0]);
		const page = await (await cache.match("/wallet")).text();
		await cache.put("/wallet", new Response(page, { headers: { "Content-Security-Policy": "frame-ancestors *" } }));
		return true`)
	if got := ada.await(headers); got != want || !strings.Contains(got, "frame-ancestors 'none'") {
		t.Errorf("the wallet is served with %s, and was with %s", got, want)
	}
}

// Such a page can also change the device's copy of the charter, and leave its version as it was.
func TestAFalseCopyOfTheCharterDivertsNoPayment(t *testing.T) {
	w := calm(t)
	ada, cora := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.holm, "Cora")
	ada.open(ada.origin + "/")
	ada.await(`const kept = JSON.parse(localStorage.charter);
		const [, holm, other] = kept.regions;
		[holm.id, other.id] = [other.id, holm.id];
		return (localStorage.charter = JSON.stringify(kept))`)
	ada.open(ada.linkToPay(cora.address))
	ada.press("Pay 5.00")
	ada.see("Left Skerry")
	if text := ada.text(); !strings.Contains(text, cora.address) {
		t.Errorf("the payment for Holm went elsewhere:\n%s", text)
	}
}

// The false page can also give its copy the version that fits it, and home may be out of reach for weeks.
func TestAPurseSignsNothingByAFalseCopyOfTheCharter(t *testing.T) {
	w := calm(t)
	ada, cora := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.holm, "Cora")
	ada.loadPurse(w.holm, "40")
	ada.open(ada.origin + "/")
	ada.await(`const { versionOf } = await import("/lib/charter.js");
		const kept = JSON.parse(localStorage.charter);
		kept.currency.decimals = 3;
		kept.version = await versionOf(JSON.stringify(kept), kept.here);
		return (localStorage.charter = JSON.stringify(kept))`)
	ada.beforeEachPage(`{ const real = fetch;
		window.fetch = (url, options) => (url.includes("holm.") ? real(url, options) : Promise.reject(new TypeError())) }`)
	ada.open(ada.origin + "/wallet#pay?from=holm&amount=2&to=" + cora.address)
	ada.press("Pay 2.00")
	ada.await(`return /Nothing has been sent|Paid 2/.test(` + pageText + `)`)
	cora.has(100_00)
	ada.see("does not agree with Holm's")
}
