package web_test

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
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

func TestAnOfficerSignsInWithALockedKey(t *testing.T) {
	w := calm(t)
	console := newDevice(t)
	console.open(w.front(w.skerry) + "/console")
	console.signIn(lockedKey(t, w.skerry.Registrars[0], "cr\u00e8me "))
	console.see("is locked. Type its passphrase")
	console.fill("Its passphrase", "cr\u00e8me")
	console.press("Sign in")
	console.see("That is not the passphrase")
	console.fill("Its passphrase", "cre\u0300me ") // as another keyboard spells it
	console.press("Sign in")
	console.see("Invite a member")
}

func lockedKey(t *testing.T, secret *charter.Secret, passphrase string) (path string) {
	path = filepath.Join(t.TempDir(), "officer.key")
	check(t, must(home.KeyFile{Secret: secret}.Lock(passphrase))(t).Create(path))
	return path
}

// PowerShell's ">" writes such a file, and the command line reads it.
func TestAnOfficerSignsInWithAKeyFileInUTF16(t *testing.T) {
	w := calm(t)
	for _, ends := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		plain, path := must(os.ReadFile(w.KeyFile("skerry-registrar-1")))(t), filepath.Join(t.TempDir(), "officer.key")
		check(t, os.WriteFile(path, must(unicode.UTF16(ends, unicode.UseBOM).NewEncoder().Bytes(plain))(t), 0o600))
		console := newDevice(t)
		console.open(w.front(w.skerry) + "/console")
		console.signIn(path)
		console.see("Invite a member")
	}
}
