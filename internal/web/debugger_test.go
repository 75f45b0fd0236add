package web_test

import (
	"context"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/knownbug"
)

// A worker that a wallet's polls keep busy does not make way for a new edition's.
func TestARequestToAnotherIslandPassesTheServiceWorkerBy(t *testing.T) {
	if knownbug.StillFails(t, "a-polling-wallet-kept-the-old-pages", `it took the route`) {
		return
	}
	ada := browserWithoutNodes(t)
	ada.open(servePages(t) + "/blank")
	ada.await(`return navigator.serviceWorker.register("/worker.js")`)
	ada.await(`return (await navigator.serviceWorker.getRegistration()).active.state === "activated"`)
	ada.reload()
	ada.await(`return navigator.serviceWorker.controller`)
	ctx, cancel := context.WithTimeout(ada.ctx, patience)
	defer cancel()
	responses := chromedp.Events(ctx, network.ResponseReceived)
	url := servePages(t) + "/blank"
	ada.await(`return (await fetch(%s)).text()`, url)
	for received, err := range responses {
		if check(t, err); received.Response.URL != url {
			continue
		}
		if route := received.Response.ServiceWorkerRouterInfo; route == nil || route.MatchedSourceType != network.ServiceWorkerRouterSourceNetwork {
			t.Errorf("it took the route %+v", route)
		}
		return
	}
	t.Fatal("no response was seen")
}

func browserWithoutNodes(t *testing.T) tab {
	dir := t.TempDir()
	unused := httptest.NewTLSServer(nil) // The browser must be given some authority.
	unused.Close()
	authority := filepath.Join(dir, "authority.crt")
	check(t, os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: unused.Certificate().Raw}), 0o600))
	browser, stop, err := startChromium(dir, authority)
	check(t, err)
	t.Cleanup(stop)
	return newTab(t, browser, chromedp.WithNewBrowserContext())
}

// servePages returns a new origin with the pages, and with a /blank that any origin may read.
func servePages(t *testing.T) string {
	routes := http.NewServeMux()
	routes.Handle("/", site.Pages(func() *charter.Charter { return &charter.Charter{} }))
	routes.HandleFunc("/blank", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		io.WriteString(w, "<p>Blank</p>")
	})
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	return strings.Replace(server.URL, "127.0.0.1", "localhost", 1)
}

func TestNoDebuggerIsAttachedToAServiceWorker(t *testing.T) {
	w := calm(t)
	ada := w.enrol(t, w.skerry, "Ada")
	for _, found := range must(chromedp.Targets(ada.ctx))(t) {
		if found.Type == "service_worker" && found.Attached {
			t.Errorf("a debugger is attached to %s, so a reload can hang as the edition changes", found.URL)
		}
	}
}
