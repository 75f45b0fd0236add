package web_test

import (
	"fmt"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sheet/roll"
)

func (b tab) previewRoll(path string) {
	b.Helper()
	b.await(`location.hash = "roll"; return true`)
	b.reload()
	b.see("Preview the file")
	b.drive(b.upload, path)
	b.press("Preview the file")
}

func TestMembersAreBroughtInAndOneClaimsHerAccountDuringASplit(t *testing.T) {
	w := rough(t)
	check(t, w.skerry.Issue(t.Context(), charter.Amount(*rollSize)+12_50))
	w.cutOff(w.skerry)
	rows := []byte("Member no;Name;Balance;Phone;Address\n")
	for i := range *rollSize {
		rows = fmt.Appendf(rows, "K-%d;Kirsten Tait%d;0,01;01806 %06d;%d Harbour Road\n", i, i, i, i)
	}
	with := func(last string) string { return spreadsheet(t, string(rows)+last) }
	file := with("L-6;Per;-4,00\nL-7;Liv Øye <b>;12,50;;1 Quay, Skerry\n")
	first, second, treasurer := w.console(t, "skerry-registrar-1"), w.console(t, "skerry-registrar-2"), w.console(t, "skerry-treasurer")
	for _, officer := range []tab{first, second, treasurer} {
		officer.press("Bring in members")
	}
	left := w.treasury(t) - charter.Amount(*rollSize) - 12_50

	first.previewRoll(with("k0;Liv;1\nL-8;Per;lots\n"))
	first.see("2 faults", "has the same member number", "is not an amount")
	first.lacks("These are the members")
	first.look("faults")
	all := grouped("%d members, %s", *rollSize+2, cents(*rollSize+12_50))
	funded := grouped("%d members, %s", *rollSize+1, cents(*rollSize+12_50))
	w.measure(first, "a roll's preview", func() {
		first.previewRoll(file)
		first.see("To be opened "+all, "L-6, Per, owes 4.00 KSD")
	})
	first.cutShort("Open ")
	w.measure(first, "opening the rest", func() {
		first.previewRoll(file)
		first.press("Open ")
		first.see("The accounts are open", "To be funded "+funded)
	})

	w.measure(treasurer, "proposing", func() {
		treasurer.previewRoll(file)
		treasurer.press("Propose ")
		treasurer.see("Proposed.", "Awaiting approval "+funded)
	})
	treasurer.press("Approve ")
	treasurer.see("This key proposed the balances")
	second.previewRoll(with("L-6;Per;-4,00\nL-7;Liv Øye <b>;1,25\n"))
	second.see("has proposed 12.50 KSD")
	second.press("Approve ")
	second.see("does not agree with this file")
	second.previewRoll(with("L-6;Per;-4,00\nL-7;Liv Øye <b>;12,50;555123\n"))
	second.see("File 1 card")
	second.previewRoll(file)
	w.measure(second, "approving", func() {
		second.press("Approve ")
		second.see("The balances are paid", "To be sent a letter "+all)
	})
	if got := w.treasury(t); got != left {
		t.Fatalf("the treasury has %d, want %d", got, left)
	}

	second.previewRoll(with("L-6;Per;-4,00\nL-7;Liv Øye <b>;12,50\nL-9;Dag;1\n"))
	second.press("Prepare the letters")
	second.see("This left out 1 row", "L-9, Dag, is left out")
	second.previewRoll(file)
	second.stopSeeing("This left out")
	w.measure(second, "preparing the letters", func() {
		second.press("Prepare the letters")
		second.see(grouped("%d letters", *rollSize+2))
	})
	w.measure(second, "a ream of letters", func() {
		second.press("Show these")
		second.see("Kirsten Tait0 ", "Print these")
	})
	lost, secret := second.replaceLetter("l7"), second.replaceLetter("l7")
	second.see("Liv Øye <b>", "Opening balance 12.50 KSD")
	second.look("letter")
	address := second.onLetter("Account")
	parsed := must(w.Charter.ParseAddress(address))(t)
	if want, _ := roll.NewPress(w.skerry.Registrars[1], w.Charter.Network, w.skerry.ID).Secret(parsed, 0, 2); secret != want {
		t.Errorf("the console prints the secret %s, and the command line %s", secret, want)
	}

	thief := w.claimingPhone(t, address, lost)
	thief.see("Check code")
	first.acceptClaim(thief, "not made with the account's latest letter")
	phone := w.claimingPhone(t, address, "0000-0000-0000-0000-zzzz-z")
	phone.see("The secret is 20 letters and digits")
	phone.fill("Secret", strings.ToUpper(secret))
	phone.press("Continue")
	phone.see("Check code")
	phone.reload()
	phone.see("Waiting for a registrar")
	phone.look("claim")
	second.acceptClaim(phone, "another registrar must")
	phone.lacks("Is this your account?")
	w.measure(first, "a claim", func() { first.acceptClaim(phone, "That phone now has the account of Liv Øye") })
	phone.press("Yes, use this account")
	phone.see("12.50 KSD")
	first.aimAt(thief)
	first.press("Next member")
	first.see("already has another key")
}

func (b tab) onLetter(term string) string {
	return b.await(`return [...document.querySelectorAll(".letter dt")].find((dt) => dt.textContent === %s)?.nextElementSibling.textContent`, term)
}

// replaceLetter returns the new one's secret.
func (b tab) replaceLetter(number string) string {
	b.Helper()
	b.fill("Member number", number)
	b.press("Prepare the letters")
	b.stopSeeing("Print these")
	b.see("1 letter")
	b.press("Show these")
	return b.onLetter("Secret")
}

func (w *world) claimingPhone(t *testing.T, address, secret string) tab {
	phone := w.newDevice(t)
	phone.open(w.front(w.skerry) + "/wallet")
	phone.press("I have a letter")
	phone.fill("Account", address)
	phone.fill("Secret", secret)
	phone.press("Continue")
	return phone
}

func (b tab) acceptClaim(phone tab, outcome string) {
	b.Helper()
	b.goTo("desk")
	b.aimAt(phone)
	b.press("Accept a claim")
	b.see("Member number L-7")
	b.look("accept")
	b.press("Give her the account")
	b.see(outcome)
}
