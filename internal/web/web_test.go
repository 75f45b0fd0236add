package web_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/language"
	"kestrelsound.coop/islandline/internal/web"
)

var site = web.NewSite(language.BuiltIn())

var pages = site.Pages(func() *charter.Charter {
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

func TestABrowserWithoutEd25519IsToldSo(t *testing.T) {
	w, phone := islands(t), newDevice(t)
	phone.beforeEachPage(`if (isSecureContext) SubtleCrypto.prototype.generateKey = () => Promise.reject(new DOMException("", "NotSupportedError"))`)
	phone.open(w.front(w.skerry) + "/wallet")
	phone.see("too old to sign payments", "Chrome 137")
}
