package web_test

import "testing"

func TestHistoryAndTakingsShowNamesAndAContactCanBePaid(t *testing.T) {
	w := calm(t)
	ada, bram, cora := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram Isbister"), w.enrol(t, w.holm, "Cora")
	w.pays(ada, bram, 3_00, "from her other device")
	ada.see("· Bram Isbister")
	w.pays(cora, ada, 2_00, "wool")
	ada.press("Received\nwool")
	ada.press("Save as a contact")
	ada.see("Give the contact a name")
	ada.fill("Your name for them", "Aunt Cora")
	ada.press("Save as a contact")
	ada.press("Aunt Cora")
	ada.press("Pay")
	ada.fill("Amount", "1")
	ada.press("Review")
	ada.see("Your contact Aunt Cora", cora.address, "The name cannot be checked")
	ada.open(ada.origin + "/wallet")
	ada.see("· Aunt Cora")
	bram.till().see("from her other device", "· Ada")
}

func TestAPhoneWithNoNetworkShowsItsRecentHistory(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	w.pays(bram, ada, 2_00, "eggs")
	ada.see("Received eggs")
	ada.await(`const { shelf } = await (await import("/lib/network.js")).Network.load();
		return (await shelf.get("summary/" + %s)).lines.at(-1).memo === "eggs"`, ada.address)
	ada.flakyNetwork()
	ada.beforeEachPage(`window.network = "down"`)
	for range 2 {
		ada.reload()
		ada.see("cannot be reached", "102.00 KSD", "As of", "Received eggs", "· Bram")
	}
}
