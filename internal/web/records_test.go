package web_test

import (
	"encoding/json"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
)

func TestHistoryNamesBothSidesAndAPayeeBecomesAContact(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.review(bram.address, "12.40", "herring")
	ada.see("Last known balance 100.00")
	ada.press("Pay 12.40")
	ada.see("Paid 12.40")
	ada.press("Close")
	ada.see("herring to Bram")
	ada.look("home")
	bram.see("herring from Ada")

	ada.press("Paid")
	ada.see("To Bram", "Memo herring", "Balance after 87.60 KSD")
	ada.look("details")
	ada.press("Save as a contact")
	ada.fill("Name", "<b>Fish</b>")
	ada.look("contact")
	ada.fill("PIN", "1357")
	ada.press("Save the contact")
	ada.see("That is not the PIN")
	ada.press("Save the contact")
	ada.press("Add a contact")
	ada.fill("Address", bram.address+"x")
	ada.fill("Name", "Nobody")
	ada.press("Save the contact")
	ada.await(`return document.querySelector(".complaint").innerText`)
	ada.open(ada.origin + "/wallet#contacts")
	ada.see("<b>Fish</b>")
	ada.lacks("Nobody")
	ada.look("contacts")
	ada.press("<b>Fish")
	ada.fill("Amount", "1")
	ada.look("new-payment")
	ada.press("Review")
	ada.see("To Bram", "Your contact <b>Fish</b>")

	ada.open(ada.origin + "/wallet#contacts")
	ada.press("Edit")
	ada.press("Remove the contact")
	ada.see("None yet")
}

func TestAPaymentThatIsNotConfirmedSaysWhomItIsFor(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.flakyNetwork()
	ada.review(bram.address, "3", "eggs")
	ada.see("Check and pay")
	ada.setNetwork("down")
	ada.press("Pay 3.00")
	ada.press("Close")
	ada.see("is not confirmed yet", "To Bram · eggs")
}

func TestADeviceIsKnownByItsName(t *testing.T) {
	w := calm(t)
	ada := w.enrol(t, w.skerry, "Ada")
	key := charter.NewSecret().Key().String()
	ada.open(ada.origin + "/wallet#add-device?key=" + key)
	ada.fill("Name", "Kitchen tablet")
	ada.press("Add this device")
	ada.see("Device added")
	ada.press("Close")
	ada.see("Device added Kitchen tablet")
	ada.press("Devices")
	ada.see("Kitchen tablet")
	ada.look("devices")
	ada.press("Kitchen tablet")
	ada.fill("Name", "Old tablet")
	ada.press("Save the name")
	ada.see("Old tablet", "Add a device")
	ada.open(ada.origin + "/wallet#remove-device?key=" + key)
	ada.see("Name Old tablet")
}

func TestAMemberSearchesAndTakesAStatementForAnyDates(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Zoë")
	w.pays(ada, bram, 12_40, "=herring")
	w.pays(bram, ada, 2_00, "change")
	ada.press("Search")
	ada.see("Opening balance 0.00", "Money in 102.00", "Money out 12.40", "Closing balance 89.60")
	ada.look("statement")
	rows := ada.download()
	if got := slices.Concat(column(rows, "amount"), column(rows, "memo")[1:], column(rows, "name")[2:]); !slices.Equal(got, []string{"100.00", "-12.40", "2.00", "'=herring", "change", "Zoë"}) {
		t.Errorf("the statement is %q", rows)
	}
	for words, want := range map[string]string{"HERRING 12.4": "−12.40", "zoe": "+2.00"} {
		ada.open(ada.origin + "/wallet#search")
		ada.fill("Name, memo", words)
		ada.press("Show")
		ada.see("1 line found", want)
	}

	ada.open(ada.origin + "/wallet#search?first=2100-01-01&last=2100-01-31")
	ada.see("0 lines found", "Opening balance 89.60", "Closing balance 89.60")
	ada.open(ada.origin + "/wallet#search?first=2020-01-01&last=2020-01-31")
	ada.see("0 lines found", "Closing balance 0.00")
	ada.fill("Last day", "2019-01-01")
	ada.press("Show")
	ada.see("The first day is after the last")
}

func TestRecentHistoryOpensWithNoNetwork(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrolFlier(t, "Ada"), w.enrol(t, w.skerry, "Bram")
	w.pays(bram, ada.member, 7_00, "eggs")
	ada.see("eggs from Bram")
	ada.await(`const { shelf } = await (await import("/lib/network.js")).Network.load();
		return (await shelf.get("recent/" + %s)).lines.at(-1).memo === "eggs"`, ada.address)
	ada.flightMode(true)
	ada.open(ada.origin + "/wallet")
	ada.see("cannot be reached", "As this device last saw it", "eggs from Bram")
	ada.look("offline")
	ada.press("Received\neggs")
	ada.see("From Bram", "as the device last saw it")
}

func TestTheWalletScansATillItself(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	till.onAPhone()
	till.charge("4.20", "Oars")
	ada.pointCameraAt(till)
	ada.press("Scan")
	ada.see("Check and pay", "Bram", "Oars")
	ada.await(`return camera.getTracks().every(({ readyState }) => readyState === "ended")`)
	ada.press("Pay 4.20")
	till.see("Paid 4.20")

	ada.open(ada.origin + "/wallet")
	ada.await(`return (navigator.mediaDevices.getUserMedia = () => Promise.reject(new DOMException("", "NotAllowedError")))`)
	ada.press("Scan")
	ada.see("The camera did not start", "Type it instead")
}

func TestTheWalletAndTheTillCanBeInstalled(t *testing.T) {
	for _, page := range []string{"/wallet", "/till"} {
		var app struct {
			StartURL string `json:"start_url"`
			Display  string
			Icons    []struct{ Src string }
		}
		check(t, json.Unmarshal(get(page+".webmanifest").Body.Bytes(), &app))
		if app.StartURL != page || app.Display != "standalone" || len(app.Icons) == 0 || get(app.Icons[0].Src).Header().Get("Content-Type") != "image/png" {
			t.Errorf("%s has the manifest %+v", page, app)
		}
	}
	w := calm(t)
	ada := w.enrol(t, w.skerry, "Ada")
	ada.await(`navigator.storage.persisted = async () => false; return (navigator.storage.persist = async () => true)`)
	ada.press("Safety")
	ada.see("may throw the key away")
	ada.press("Ask it to keep")
	ada.see("will keep the key")
}
