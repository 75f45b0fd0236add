package web_test

import (
	"strings"
	"testing"
)

// A handset is the demo's plain phone. Each of its buttons loads a new page.
type handset struct{ tab }

// press waits for that page, which may have the same controls as this one.
func (h handset) press(label string) {
	h.Helper()
	h.await(`return (window.pressed = true)`)
	h.tab.press(label)
	h.await(`return !window.pressed && document.readyState === "complete"`)
}

func (h handset) answer(question, input string) {
	h.Helper()
	h.see(question)
	h.look("question")
	h.await(`return (document.querySelector("[name=input]").value = %s)`, input)
	h.press("Send")
}

// choose dials, gives the PIN, and types the number that begins a line of the menu.
func (h handset) choose(line string) {
	h.Helper()
	h.press("Dial")
	h.answer("Enter your PIN", thePIN)
	h.answer(line, line[:1])
}

func TestTheDemosHandsetShowsABalancePaysAndListsThePayment(t *testing.T) {
	links := calm(t).startDemo(t, "1")
	baker := newDevice(t)
	baker.open(links["wallet"])
	baker.see("The baker", "1,000.00 KSD")
	address := baker.await(`return document.querySelector(".sea .code").innerText`)

	phone := handset{newDevice(t)}
	phone.open(links["plain phone"])
	phone.press("Register it")
	code := phone.await(`return document.querySelector(".card .code").innerText`)
	phone.press("Dial")
	phone.answer("Enter the starting code", code)
	phone.answer("Choose a PIN", thePIN)
	phone.answer("Enter the new PIN again", thePIN)
	phone.see("Your PIN is set")

	phone.choose("2 Pay")
	phone.answer("Enter the account's number", strings.Split(address, "-")[1])
	phone.answer("Enter the amount in KSD", "12.40")
	phone.answer("Pay 12.40 KSD to The baker "+address+"? 1 Pay", "1")
	phone.see("Paid 12.40 KSD to The baker")
	phone.look("paid")
	baker.see("1,012.40 KSD", "The netmender")

	phone.choose("1 Balance")
	phone.see("Balance 987.60 KSD", "Daily limit left")
	phone.look("balance")
	phone.choose("3 Last payments")
	phone.see("-12.40 "+address, "+1000.00 Treasury")
}
