package web_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func TestSigningOutOfOneTabSignsOutOfAll(t *testing.T) {
	w := calm(t)
	console := w.console(t, "skerry-registrar-1")
	console.see("Invite a member")
	watching, asleep := console.anotherTab(), console.anotherTab()
	watching.open(w.front(w.skerry) + "/console")
	watching.fill("Name", " \u200b")
	watching.press("Make an invitation")
	watching.see("Give the member's name")
	// A browser may run no timer of a tab that is hidden.
	asleep.beforeEachPage(`window.setTimeout = () => {}`)
	asleep.open(w.front(w.skerry) + "/console")
	asleep.fill("Name", "Mallory")

	console.press("Sign out")
	console.see("Your key file")
	watching.see("Your key file")
	asleep.press("Make an invitation")
	asleep.see("Your key file")
}

func TestTheConsoleNamesTheCapThatHoldsAnImport(t *testing.T) {
	w := rough(t)
	console := w.console(t, "skerry-operator")
	check(t, w.skerry.Cap(t.Context(), w.holm, 10_00))
	defer func() { check(t, w.skerry.Cap(t.Context(), w.holm, 0)) }()
	pay := order.Pay{To: charter.Address{Region: w.skerry.ID}, Amount: 30_00}
	must(w.holm.Client().As(w.holm.Treasurer).Send(t.Context(), charter.Treasury, order.NewID(), pay))(t)
	console.see("1 to go held by a cap", "The cap of 10.00 KSD on inflow from Holm holds 1 payment")
	console.lacks("waiting for a link or boat")
}

func TestTheConsoleSaysAsOfWhenMoneyIsInFlightToUs(t *testing.T) {
	w := calm(t)
	console := w.console(t, "skerry-operator")
	check(t, w.skerry.Client().PostNotice(t.Context(), must(w.holm.Client().As(w.holm.Operator).Statement(t.Context()))(t)))
	const inFlight = `return [...document.querySelectorAll("[aria-label='Table of links'] tr")]
		.find((row) => row.cells[0].innerText === %s).cells[5].innerText.match(%s)`
	console.await(inFlight, "Holm", `^[\d,.]+\s+as of .* ago$`)
	console.await(inFlight, "Voe", "^Unknown$")
}
