package web_test

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/web"
)

var pages = web.Pages(func() *charter.Charter {
	return &charter.Charter{Authority: "PEM", Regions: []charter.Region{{Hostname: "skerry.kestrel.internal"}, {Hostname: "holm.kestrel.internal"}}}
})

func get(path string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	pages.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
	return response
}

func TestEveryPageMayRunOnlyItselfAndReachOnlyTheCooperative(t *testing.T) {
	for _, path := range []string{"/", "/wallet", "/till", "/console", "/worker.js"} {
		policy := get(path).Header().Get("Content-Security-Policy")
		if !strings.HasPrefix(policy, "default-src 'none'; script-src 'self';") || strings.Contains(policy, "unsafe") ||
			!strings.HasSuffix(policy, "connect-src 'self' https://*.kestrel.internal:*") {
			t.Errorf("%s has the policy %q", path, policy)
		}
	}
}

func TestANodeOffersItsAuthorityAndNoDemo(t *testing.T) {
	if got := get("/authority.crt").Body.String(); got != "PEM" {
		t.Errorf("the authority is %q", got)
	}
	if got := get("/demo/").Code; got != http.StatusNotFound {
		t.Errorf("/demo/ gives status %d", got)
	}
}

func TestPlainHTTPOnAVillageAddressIsExplained(t *testing.T) {
	server := httptest.NewServer(pages)
	defer server.Close()
	phone := newDevice(t)
	for _, path := range []string{"/wallet", "/till", "/console"} {
		phone.open(strings.Replace(server.URL, "127.0.0.1", "skerry.islandline.test", 1) + path)
		phone.see("This address is not secure", "https://")
	}
}

func TestAnOldBrowserWithoutEd25519EnrolsPaysAndKeepsATill(t *testing.T) {
	w := calm(t)
	phone := w.newDevice(t)
	phone.beforeEachPage(`if (isSecureContext) for (const name of ["generateKey", "importKey", "sign"]) {
			const real = SubtleCrypto.prototype[name];
			SubtleCrypto.prototype[name] = function (...args) {
				return args.includes("Ed25519") ? Promise.reject(new DOMException("", "NotSupportedError")) : real.apply(this, args);
			};
		}
		delete AbortSignal.any; delete Array.prototype.toSorted; delete Array.prototype.toReversed`)
	ada, bram := w.enrolOn(phone, w.skerry, w.front(w.skerry), "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.review(bram.address, "10", "")
	ada.press("Pay 10.00")
	ada.see("Paid 10.00")
	ada.open(ada.origin + "/till")
	ada.press("Take payments into")
	bram.open(ada.charge("4", "Tea"))
	bram.press("Pay 4.00")
	ada.see("Paid 4.00")
	ada.has(94_00)

	phone.beforeEachPage(`delete AbortSignal.timeout`)
	phone.reload()
	phone.see("too old", "Chrome 105")
}

func TestTheWalletAndTheTillCanBeInstalled(t *testing.T) {
	w := calm(t)
	phone := newTab(t, w.browser) // Chromium installs nothing from the private windows that other devices are.
	for _, path := range []string{"/wallet", "/till"} {
		phone.open(w.front(w.skerry) + path)
		phone.see("Skerry")
		ctx, cancel := context.WithTimeout(phone.ctx, patience)
		defer cancel()
		manifest := must(chromedp.Call(ctx, page.GetAppManifest, page.GetAppManifestParams{}))(t)
		obstacles := must(chromedp.Call(ctx, page.GetInstallabilityErrors, cdp.Empty{}))(t).InstallabilityErrors
		if len(manifest.Errors) > 0 || len(obstacles) > 0 || !strings.HasSuffix(manifest.Manifest.StartURL, path) {
			t.Errorf("%s: %s", path, must(json.Marshal([]any{manifest, obstacles}))(t))
		}
	}
}
