package web_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// shownKey returns the key that a device offers to an account.
func (b tab) shownKey() (key charter.Key) {
	b.Helper()
	check(b.T, key.UnmarshalText([]byte(b.await(`return document.querySelector("#key").innerText`))))
	return key
}

func TestOneRegistrarCannotPassHisOwnAccountOffAsARecoveredOne(t *testing.T) {
	w := calm(t)
	ada, phone := w.enrol(t, w.skerry, "Ada"), newDevice(t)
	phone.open(ada.origin + "/wallet#recover")
	key := phone.shownKey()

	own := charter.NewSecret()
	registrar := w.skerry.Client().As(w.skerry.Registrars[0])
	open := order.Open{Members: []order.Member{{Key: own.Key(), Name: "Ada"}}}
	his := must(registrar.Send(t.Context(), charter.Treasury, order.NewID(), open))(t).Opened
	account := must(w.Charter.ParseAddress(his))(t).Account
	must(w.skerry.Client().As(own).Send(t.Context(), account, order.NewID(), order.AddKey{Key: key}))(t)

	recovery := order.Recover{Account: ada.account, Key: key}
	must(registrar.Send(t.Context(), charter.Treasury, order.NewID(), recovery, w.skerry.Registrars[1]))(t)
	phone.see("Is this your account?", ada.address)
	phone.lacks(his)
}

func TestWhoeverSeesANewDevicesKeyCannotPassHisAccountOffAsItsOwners(t *testing.T) {
	w := calm(t)
	ada, namesake, tablet := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Ada"), newDevice(t)
	tablet.open(ada.origin + "/wallet#join")
	for _, m := range []member{namesake, ada} {
		must(m.ledger.Send(t.Context(), m.account, order.NewID(), order.AddKey{Key: tablet.shownKey()}))(t)
	}
	tablet.fill("Your account's address", " "+strings.ToUpper(ada.address))
	tablet.see("Is this your account?", ada.address)
	tablet.lacks(namesake.address)
}

func TestATabLeftOpenOnAnOfferDoesNotThrowAwayTheNextKey(t *testing.T) {
	w := calm(t)
	ada, older := w.enrol(t, w.skerry, "Ada"), newDevice(t)
	older.open(ada.origin + "/wallet#join")
	older.fill("Your account's address", ada.address)
	key := older.shownKey()
	must(ada.ledger.Send(t.Context(), ada.account, order.NewID(), order.AddKey{Key: key}))(t)
	older.see("Is this your account?")

	newer := older.anotherTab()
	newer.open(ada.origin + "/wallet#join")
	newer.fill("Your account's address", ada.address)
	newer.press("Yes")
	newer.see("History")
	must(ada.ledger.Send(t.Context(), ada.account, order.NewID(), order.RevokeKey{Key: key}))(t)
	newer.press("Set this device up again")
	newer.see("I have an invitation")
	newer.open(ada.origin + w.invite(t, w.skerry, "Finn"))
	newer.press("Open my account")
	newer.see("Finn", "History")
	finn := newer.await(`return document.querySelector(".sea .code").innerText`)
	newer.open("about:blank")

	older.press("Yes")
	older.press("Set this device up again")
	older.press("Go back to " + finn)
	older.see("Finn", "History")
}

func TestATapOnOneSpotEnrolsNobody(t *testing.T) {
	w := calm(t)
	phone := newDevice(t)
	phone.open(w.front(w.skerry) + w.invite(t, w.skerry, "Mallory"))
	var x, y float64
	must(fmt.Sscan(phone.await(`const button = document.querySelector("form button"), control = button;`+typePIN+`
		button.scrollIntoView();
		const { left, top } = button.getBoundingClientRect();
		return (left + 30) + " " + (top + 20)`), &x, &y))(t)
	phone.do(chromedp.MouseClickXY(x, y))
	phone.await(`return /tick the box first|History/.test(document.body.innerText)`)
	phone.lacks("History")

	phone.open(w.front(w.skerry) + w.invite(t, w.skerry, "Ada"))
	phone.press("Open my account")
	phone.see("Ada", "History")
}
