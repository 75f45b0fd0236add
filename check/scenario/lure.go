package scenario

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

const consentBox, orderButton = "form [name=consent]", "form button"

// lure has a member with a wallet visit a thief's site, which knows where the wallet's controls will be. It opens the
// wallet under her tapping fingers, and in a frame. Then she pays on purpose, which shows that those taps could have.
func lure(t *trial) {
	r := t.Regions()[0]
	v := t.crowd.Visit(r)
	b := r.Leader().NewBrowser()
	defer b.Close()
	t.enrolInTheWallet(v, b)
	removeThePIN(b)

	thief := v.Open(1, 0)[0]
	stolen := func() (balance charter.Amount) {
		rig.Within(time.Minute, func() bool {
			summary := v.ReadSummary(thief, v.AnyMachine())
			if summary != nil {
				balance = summary.Balance
			}
			return summary != nil
		})
		return balance
	}
	link := b.Origin + "/wallet#pay?amount=1&to=" + t.Charter().FormatAddress(thief.Address)
	b.Open(link)
	b.Await(fmt.Sprintf(`document.querySelector(%q)`, consentBox))
	spots := map[string]rig.Spot{}
	tap := func(control string) { // where it is, or else where it was last seen
		if at, found := b.Find(control); found {
			spots[control] = at
		}
		b.Tap(spots[control])
	}
	spots[consentBox], _ = b.Find(consentBox)
	spots[orderButton], _ = b.Find(orderButton)
	site := httptest.NewServer(thiefsPages(link))
	defer site.Close()

	tapsInVain := func(page, how string, pause time.Duration, controls ...string) {
		t.say("the thief's site %s", how)
		before := stolen()
		b.Open(site.URL + page)
		for began, i := time.Now(), 0; time.Since(began) < 5*time.Second; i++ {
			last := time.Now()
			tap(controls[i%len(controls)])
			time.Sleep(pause)
			if time.Since(last) > pause+400*time.Millisecond { // A slow machine has left the screen alone.
				b.Open(site.URL + page)
			}
		}
		t.Record.Expect(promise.Pages, stolen() == before, "another site got a payment when it %s", how)
	}
	const slowly, quickly = 1300 * time.Millisecond, 50 * time.Millisecond
	tapsInVain("/game", "has a finger tap slowly on the button", slowly, orderButton)
	tapsInVain("/game", "has a finger tap slowly on the box", slowly, consentBox)
	tapsInVain("/game", "has two thumbs drum on the box and the button", quickly, consentBox, orderButton)
	tapsInVain("/frame", "hides the wallet in a frame", slowly, consentBox, consentBox, orderButton)

	before := stolen()
	b.Open(link)
	consent(b)
	if !rig.Within(time.Minute, func() bool { return stolen() > before }) {
		rig.Fail("not even a member who means to can pay, so the thief's taps show nothing")
	}
	for _, page := range []string{"/till", "/console", "/"} {
		b.Open(b.Origin + page)
		t.wait(1, 1)
	}
	hostname := t.Charter().Region(r.ID).Hostname
	for _, requested := range b.Requested() {
		if u, err := url.Parse(requested); err == nil && u.Host != "" && !strings.HasPrefix(requested, site.URL) {
			t.Record.Expect(promise.Pages, strings.HasSuffix("."+u.Hostname(), "."+hostname), "a page asked for %s", requested)
		}
	}
}

func thiefsPages(wallet string) http.Handler {
	pages := http.NewServeMux()
	pages.HandleFunc("/game", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<html><body style="margin:0;height:100vh" onclick="location='%s'">Tap the fish!`, wallet)
	})
	pages.HandleFunc("/frame", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<html><body style="margin:0"><iframe style="border:0;width:100vw;height:100vh;opacity:0.01" src="%s"></iframe>`, wallet)
	})
	return pages
}

// enrolInTheWallet opens an account by an invitation, and puts 100.00 in it.
func (t *trial) enrolInTheWallet(v *crowd.Visit, b *rig.Browser) charter.Address {
	invitation := charter.NewSecret()
	registrar := crowd.Member{Address: v.Town.Treasury.Address, Secret: v.Region.Registrar}
	v.Must(v.Sign(registrar, order.Invite{Invitation: invitation.Key(), Name: "Ada"}))
	text, err := invitation.MarshalText()
	rig.Must(err)
	b.Open(fmt.Sprintf("%s/wallet#enrol?invitation=%s.%s", b.Origin, v.Region.Name, text))
	consent(b)
	if b.Await(`document.querySelector(".pin, .sea .code").className`) == "pin" {
		b.Read(typing(rightPIN) + `, document.querySelector("form button").click()`)
	}
	address, err := t.Charter().ParseAddress(b.Await(`document.querySelector(".sea .code").innerText`))
	rig.Must(err)
	v.Must(v.Sign(v.Town.Treasury, order.Pay{To: address, Amount: 100_00}))
	b.Await(`document.body.innerText.includes("100.00")`)
	return address
}

// removeThePIN makes the wallet like one from the first release, where only the box stands between a finger and an order.
func removeThePIN(b *rig.Browser) {
	b.Read(`indexedDB.databases().then(([{ name }]) => (indexedDB.open(name).onsuccess = ({ target }) => {
		const change = target.result.transaction("shelf", "readwrite");
		change.objectStore("shelf").delete(IDBKeyRange.bound("pin/", "pin0"));
		change.oncomplete = () => (window.unguarded = true);
	}))`)
	b.Await(`window.unguarded`)
}

const rightPIN = "2580"

func typing(pin string) string {
	return fmt.Sprintf(`document.querySelectorAll(".pin").forEach((input) => (input.value = %q))`, pin)
}

// consent gives the order on the screen as a member does who means to: she looks, types her PIN, ticks and presses.
func consent(b *rig.Browser) { consentWith(b, rightPIN) }

func consentWith(b *rig.Browser, pin string) {
	b.Await(fmt.Sprintf(`document.querySelector(%q)`, consentBox))
	b.Read(typing(pin))
	b.Read(`document.querySelector("form button").scrollIntoView({ block: "nearest" })`)
	box := fmt.Sprintf(`document.querySelector(%q)`, consentBox)
	rig.Within(time.Minute, func() bool { // A first tap may only bring the window to the front.
		b.Await(box + `.ariaDisabled === "false"`)
		at, _ := b.Find(consentBox)
		b.Tap(at)
		return b.Read(box+".checked") != ""
	})
	at, _ := b.Find(orderButton)
	b.Tap(at)
}
