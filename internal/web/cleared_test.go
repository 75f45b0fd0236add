package web_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/cdproto/storage"
	"github.com/chromedp/chromedp"
)

// clearSiteData does what "Delete data" does, in a browser's settings.
func (b tab) clearSiteData(origin string) {
	b.Helper()
	must(chromedp.Call(b.ctx, storage.ClearDataForOrigin, storage.ClearDataForOriginParams{Origin: origin, StorageTypes: "all"}))(b.T)
}

// orderWithAWrongPIN goes to a screen and presses its button, unless the page starts again first.
func (b tab) orderWithAWrongPIN(screen, button string) {
	b.Helper()
	b.await(`location.hash = %s; return true`, screen)
	b.await(`if (!window.isFirstLoad) return true;`+findControl+`control.form.elements.pin.value = "9713";`+pressAtOnce, button)
	b.await(`mustBeSettled(); return !window.isFirstLoad || /^#order/.test(location.hash)`)
}

func TestClearingASitesDataLeavesAnOpenWalletOrTillNoKey(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := ada.till()
	w.pays(bram, ada, 5_00, "eggs")
	pages := []tab{ada.tab, till}
	for _, page := range pages {
		page.see("eggs")
		page.await(`await savesEnd(); return (window.isFirstLoad = true)`)
	}

	ada.clearSiteData(ada.origin)
	fresh := ada.anotherTab() // It makes a new store, which the others must not take for theirs.
	fresh.open(ada.origin + "/wallet")
	fresh.see("I have lost my phone or my key")
	ada.orderWithAWrongPIN("pay?amount=60&to="+bram.address, "Pay 60.00")
	till.orderWithAWrongPIN(fmt.Sprint("refund?amount=5&seq=", ada.lineOf("eggs")), "Give the refund")
	for _, page := range pages {
		if page.await(`return String(!window.isFirstLoad)`) != "true" {
			t.Errorf("a page gave an order with the wrong PIN: %s", page.text())
		}
	}
	ada.has(105_00)
}
