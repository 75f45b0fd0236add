package web_test

import (
	"fmt"
	"testing"

	"kestrelsound.coop/islandline/charter"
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
	file := with("L-7;Liv Øye <b>;12,50;;1 Quay, Skerry\n")
	first, second, treasurer := w.console(t, "skerry-registrar-1"), w.console(t, "skerry-registrar-2"), w.console(t, "skerry-treasurer")
	for _, officer := range []tab{first, second, treasurer} {
		officer.press("Bring in members")
	}
	left := w.treasury(t) - charter.Amount(*rollSize) - 12_50

	first.previewRoll(with("k0;Liv;1\nL-8;Per;lots\n"))
	first.see("2 faults", "has the same member number", "is not an amount")
	first.lacks("These are the members")
	first.look("faults")
	all := grouped("%d members, %s", *rollSize+1, cents(*rollSize+12_50))
	w.measure(first, "a roll's preview", func() {
		first.previewRoll(file)
		first.see("To be opened or updated " + all)
	})
	first.cutShort("Open ")
	w.measure(first, "opening the rest", func() {
		first.previewRoll(file)
		first.press("Open ")
		first.see("The accounts are open", "To be funded "+all)
	})

	w.measure(treasurer, "proposing", func() {
		treasurer.previewRoll(file)
		treasurer.press("Propose ")
		treasurer.see("Proposed.", "Awaiting approval "+all)
	})
	treasurer.press("Approve ")
	treasurer.see("This key proposed the balances")
	second.previewRoll(with("L-7;Liv Øye <b>;1,25\n"))
	second.see("has proposed 12.50 KSD")
	second.press("Approve ")
	second.see("does not agree with this file")
	second.previewRoll(file)
	second.cutShort("Approve ")
	w.measure(second, "approving the rest", func() {
		second.previewRoll(file)
		second.see("Awaiting approval", "Ready to be claimed")
		second.press("Approve ")
		second.see("The balances are paid", "Ready to be claimed "+all)
	})
	if got := w.treasury(t); got != left {
		t.Fatalf("the treasury has %d, want %d", got, left)
	}

	w.measure(second, "the letters", func() {
		second.press("Show the letters")
		second.see(grouped("%d letters", *rollSize+1), "Kirsten Tait0 ")
	})
	second.fill(grouped("%d letters", *rollSize+1), fmt.Sprint(*rollSize/500*500))
	second.await(`return document.querySelector("[name=from]").dispatchEvent(new Event("change", { bubbles: true }))`)
	second.see("Liv Øye <b>")
	second.fill("Member number", "l7")
	second.press("Show the letters")
	second.stopSeeing(grouped("%d letters", *rollSize+1))
	second.see("1 letter", "Liv Øye <b>", "Opening balance 12.50 KSD")
	second.look("letter")

	phone := w.newDevice(t)
	phone.open(w.front(w.skerry) + "/wallet")
	phone.press("I have a letter")
	phone.see("Check code")
	phone.look("claim")
	first.find("L7")
	first.press("Liv Øye")
	first.see("Not claimed yet")
	first.aimAt(phone)
	first.press("Hand to its member")
	first.press("Sign as the first registrar")
	first.see("You have signed")
	phone.lacks("Is this your account?")
	second.find("liv oye")
	second.press("Liv Øye")
	second.aimAt(phone)
	second.press("Go on with it")
	second.press("Sign as the second registrar")
	phone.press("Yes, use this account")
	phone.see("12.50 KSD")
}
