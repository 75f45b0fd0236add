package web_test

import (
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"kestrelsound.coop/islandline/charter"
)

// A stranger's page asks for taps on one spot, and at the first goes to the wallet.
func TestAFingerTappingOneSpotGivesNoOrder(t *testing.T) {
	w := calm(t)
	ada, mallory := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Mallory")
	ada.dropPIN()
	before := must(ada.ledger.Account(t.Context(), ada.account))(t)
	for _, screen := range []string{
		"pay?amount=100&to=" + mallory.address,
		"add-device?key=" + charter.NewSecret().Key().String(),
		"remove-device?key=" + before.Keys[1].Key.String(),
	} {
		link := ada.origin + "/wallet#" + screen
		ada.open(link)
		var x, y float64
		must(fmt.Sscan(ada.await(`const { left, top } = document.querySelector("form button").getBoundingClientRect();
			return (left + 30) + " " + (top + 20)`), &x, &y))(t)

		ada.open("data:text/html," + url.PathEscape(`<body style="height:100vh" onclick="location='`+link+`'">Tap the fish!`))
		ada.do(chromedp.MouseClickXY(x, y))
		ada.await(`return document.querySelector("form button")`)
		for _, pause := range []time.Duration{0, 200, 200, 1200, 1200, 200} {
			ada.linger(pause * time.Millisecond)
			ada.do(chromedp.MouseClickXY(x, y))
		}
		if now := ada.await(`return location.href`); now != link {
			t.Fatalf("tapping went from %s to %s", link, now)
		}
	}
}

// Two thumbs can reach both the box and the button. The page's own timers drum
// here, since only they keep their pace on a slow machine.
func TestNoOrderIsGivenUntilTheScreenHasBeenLeftAloneInFront(t *testing.T) {
	w := calm(t)
	ada, mallory := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Mallory")
	ada.dropPIN()
	link := ada.origin + "/wallet#pay?amount=100&to=" + mallory.address
	const drum = `for (let beat = 0; beat < 10; beat++) {
			for (const control of document.querySelectorAll("form :is(input, button)")) {
				control.dispatchEvent(new PointerEvent("pointerdown", { bubbles: true }));
				control.click();
			}
			await new Promise((resolve) => setTimeout(resolve, 250));
		}
		return true`
	ada.open(ada.origin + "/wallet")
	ada.see("History")
	ada.await(`location.href = %s;
		while (!document.querySelector(".card form")) await new Promise((resolve) => setTimeout(resolve, 10));`+drum, link)
	ada.has(100_00)

	// It waited behind another window, which closes between two taps.
	ada.linger(1500 * time.Millisecond)
	ada.await(`dispatchEvent(new Event("focus"));` + drum)
	ada.has(100_00)
	ada.press("Pay 100.00")
	ada.see("Paid 100.00 KSD")
}

// dropPIN makes the wallet like one from the first release, where only the box stands between a finger and an order.
func (m member) dropPIN() {
	m.await(`const { shelf } = await (await import("/lib/network.js")).Network.load();
		await shelf.put("pin/" + (await shelf.get("holder/wallet")).key.id, undefined);
		return true`)
}
