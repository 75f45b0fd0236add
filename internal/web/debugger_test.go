package web_test

import (
	"context"
	"testing"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"
)

// A worker that a wallet's polls keep busy does not make way for a new edition's.
func TestARequestToAnotherIslandPassesTheServiceWorkerBy(t *testing.T) {
	w := calm(t)
	ada := w.enrol(t, w.skerry, "Ada")
	ada.reload()
	ada.await(`return navigator.serviceWorker.controller`)
	ctx, cancel := context.WithTimeout(ada.ctx, patience)
	defer cancel()
	responses := chromedp.Events(ctx, network.ResponseReceived)
	url := w.front(w.holm) + "/v1/charter?brief"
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

func TestNoDebuggerIsAttachedToAServiceWorker(t *testing.T) {
	w := calm(t)
	ada := w.enrol(t, w.skerry, "Ada")
	for _, found := range must(chromedp.Targets(ada.ctx))(t) {
		if found.Type == "service_worker" && found.Attached {
			t.Errorf("a debugger is attached to %s, so a reload can hang as the edition changes", found.URL)
		}
	}
}
