package web_test

import (
	"fmt"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// giveMandate is by the year, so that no period ends during a test.
func (m member) giveMandate(payee, name, amount string) {
	m.Helper()
	m.open(fmt.Sprintf("%s/wallet#new-mandate?every=year", m.origin))
	m.fill("To", payee)
	m.fill("For", name)
	m.fill("Amount", amount)
	m.press("Review")
	m.see("Check and give")
	m.look("give")
	m.press("Give the mandate")
	m.see("Mandate given")
}

func (w *world) thisYear(t *testing.T) string {
	return order.Year.At(must(w.skerry.Client().Time(t.Context()))(t).Time).String()
}

func (b tab) previewCollection(path, name, period string) {
	b.Helper()
	b.fill("For", name)
	b.fill("Period", period)
	b.drive(b.upload, path)
	b.press("Preview the collection")
}

func TestAMemberGivesSeesAndEndsAMandateUnderWhichAnotherCollects(t *testing.T) {
	w := calm(t)
	ada, bram, year := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram"), w.thisYear(t)
	ada.giveMandate(bram.address, " Mooring  FEE", "30")

	bram.open(bram.origin + "/wallet#collect")
	bram.see("Members have given mandates for: mooring fee")
	bram.previewCollection(spreadsheet(t, ada.address+",ten\n"), "mooring fee", year)
	bram.see("ine 1")
	bram.previewCollection(spreadsheet(t, ada.address+",25\n"), "mooring fee", year)
	bram.see("Ada", "Still due 25.00 KSD in 1 row")
	bram.look("preview")
	bram.press("Collect 25.00")
	bram.see("Collected so far: 25.00 KSD in 1 row")
	bram.lacks("Collect 25.00")
	ada.has(75_00)

	ada.open(ada.origin + "/wallet#")
	ada.see("Collected under a mandate", "mooring fee "+year)
	ada.look("home")
	ada.press("Mandates")
	ada.see("Bram", "30.00 KSD a year", "Taken in all 25.00 KSD")
	ada.look("mandates")
	ada.press("End it")
	ada.press("End the mandate")
	ada.see("Mandate ended")
	ada.open(ada.origin + "/wallet#mandates")
	ada.see("Ended", "Give it again")
}

func TestNewTermsReplaceAMandateHoweverItsNameIsTyped(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.giveMandate(bram.address, "ba\u030atplass ٤", "50")
	ada.giveMandate(bram.address, "Båtplass 4", "20")
	ada.open(ada.origin + "/wallet#mandates")
	ada.see("båtplass ٤", "20.00 KSD a year")
	ada.lacks("50.00 KSD a year")
}

func TestATreasurerCollectsDuesAndSeesWhoWasShort(t *testing.T) {
	w := rough(t)
	ada, bram, year := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram"), w.thisYear(t)
	stranger, coop := w.openAccount(t, "Ann"), w.Charter.FormatAddress(charter.Address{Region: w.skerry.ID})
	ada.giveMandate(coop, "dues", "500")
	bram.giveMandate(coop, "dues", "500")

	treasurer := w.console(t, "skerry-treasurer")
	treasurer.press("Rent and dues")
	treasurer.previewCollection(spreadsheet(t, fmt.Sprintf("%s,10\n%s,400\n%s,10\n", ada.address, bram.address, stranger.address)), "dues", year)
	treasurer.press("Collect 410.00")
	treasurer.see("Collected so far: 10.00 KSD in 1 row", "The balance was too small", "No mandate")
	treasurer.look("collected")
	ada.has(90_00)
	bram.open(bram.origin + "/wallet#mandates")
	bram.see("400.00 KSD for " + year + " was not taken: your balance was too small")
}
