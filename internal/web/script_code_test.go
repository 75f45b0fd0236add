package web_test

import (
	"context"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/internal/drill/load"
	"kestrelsound.coop/islandline/order"
)

func TestTheDrillsTillAndPhoneSendAllThatChromiumDoesThroughARelayedSale(t *testing.T) {
	w := calm(t)
	phones, tills := w.tap(t, w.skerry.Nodes[0]), w.tap(t, w.skerry.Nodes[0])
	ada := w.enrolFlier(t, phones.origin(w), "Ada")
	ada.neverHedge()
	ada.keepTo(phones)
	bram := w.enrolBehind(t, tills, "Bram")
	till := bram.tab
	till.open(bram.origin + "/till")
	till.press("Take payments into")
	till.see("Live")
	till.pocket(tills)
	ada.pocket(phones)
	scriptedPhone, phoneScripts := w.scripted(t, ada.member)
	scriptedTill, tillScripts := w.scripted(t, bram)

	till.open(bram.origin + "/till")
	link := strings.Replace(till.charge("5", "Oars"), bram.origin, ada.origin, 1)
	ada.flightMode(true)
	till.pasteCode(ada.showCode(link))
	till.see("Paid 5.00")
	till.linger(load.Thinking)
	sale := tills.take()
	if heard := phones.take(); len(heard) > 0 {
		t.Fatalf("a phone in flight mode sent %v", heard)
	}
	ada.flightMode(false)
	ada.see("Paid 5.00")
	ada.press("Close")
	ada.see("History", "Oars")
	ada.linger(load.HomeStay)
	afterwards := phones.take()

	ready, nowReady := context.WithTimeout(t.Context(), patience)
	go scriptedTill.Till(t.Context(), nowReady)
	<-ready.Done()
	id := order.NewID()
	code := must(ada.ledger.PaymentCode(ada.account, id, w.saleOf(t, link, 1), must(ada.ledger.Deadline(t.Context(), patience))(t)))(t)
	must(scriptedTill.Pay(t.Context(), must(order.ParseCode(code))(t)))(t)
	tillScripts.mustHear(t, "a till that relays", sale)
	must(scriptedPhone.LookUp(t.Context(), id))(t)
	go scriptedPhone.Home(t.Context(), func() {})
	phoneScripts.mustHear(t, "a phone that finds a network", afterwards)
}
