package web_test

import (
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/order"
)

// canTravel lets a device be put out of an island's reach.
func (b tab) canTravel() {
	b.beforeEachPage(`{ const real = fetch;
		window.fetch = (url, options) => new URL(url, location).hostname.split(".").includes(localStorage.beyond)
			? Promise.reject(new TypeError()) : real(url, options) }`)
}

// leave opens the wallet where a region cannot be reached, or with nil where all can.
func (m member) leave(region *localnet.Region) {
	m.Helper()
	name := ""
	if region != nil {
		name = region.Name
	}
	m.await(`localStorage.beyond = %s; return true`, name)
	m.open(m.origin + "/wallet")
}

// sumsAre waits until these are all the sums on the screen, its history apart.
func (b tab) sumsAre(sums ...string) {
	b.Helper()
	b.await(`return [...document.querySelectorAll(".figure, .sum:not(.history *)")]
		.map((sum) => sum.innerText.split(" ")[0]).join() === %s`, strings.Join(sums, ","))
}

func (m member) sendAhead(amount string) {
	m.Helper()
	m.open(m.origin + "/wallet#load-purse?region=holm")
	m.fill("Amount", amount)
	m.press("Load the purse")
	m.see("On its way " + amount)
}

// traveller enrols Ada, with a purse of 40.00 on Holm.
func (w *world) traveller(t *testing.T) member {
	t.Helper()
	ada := w.enrol(t, w.skerry, "Ada")
	ada.canTravel()
	ada.loadPurse(w.holm, "40")
	ada.see("Holm Ready to spend there 40.00")
	return ada
}

// memberWithALoadAtSea enrols Ada, and cuts Skerry off before she sends 40.00 to Holm.
func (w *world) memberWithALoadAtSea(t *testing.T) member {
	t.Helper()
	ada := w.enrol(t, w.skerry, "Ada")
	w.cutOff(w.skerry)
	ada.sendAhead("40.00")
	ada.press("Close")
	return ada
}

func (m member) purseOnHolm() charter.Address {
	m.Helper()
	found := must(m.world.holm.Client().As(m.secret).FindAccounts(m.Context()))(m.T)
	return must(m.world.Charter.ParseAddress(found[0]))(m.T)
}

// purseOrders is orders for the member's purse on Holm.
func (m member) purseOrders(body order.Body) {
	m.Helper()
	must(m.world.holm.Client().As(m.secret).Send(m.Context(), m.purseOnHolm().Account, order.NewID(), body))(m.T)
}

func (m member) sendPurseHome(outcome string) {
	m.Helper()
	m.open(m.origin + "/wallet#send-home?region=holm")
	m.press("Send it home")
	m.see(outcome)
	m.press("Close")
}

func TestEachSumShowsOnceOnItsWayToAPurseAndBack(t *testing.T) {
	w := rough(t)
	ada := w.memberWithALoadAtSea(t)
	ada.see("Holm Waiting to hear", "To Holm")
	ada.sumsAre("60.00", "40.00")

	sail(t, w.skerry, w.holm) // Skerry still has it as pending.
	ada.see("Holm Ready to spend there 40.00", "Sent arrived")
	ada.sumsAre("60.00", "40.00")

	ada.sendPurseHome("On its way 40.00")
	ada.see("Holm Empty", "To Skerry, from your purse on Holm Waiting to hear 40.00")
	ada.sumsAre("60.00", "0.00", "40.00")

	sail(t, w.holm, w.skerry) // Now Holm has it as pending.
	ada.sumsAre("100.00", "0.00")
	ada.reload()
	ada.see("Holm Empty")
	ada.sumsAre("100.00", "0.00")
}

func TestALoadShowsOnceWhileItsPursesHistoryIsUnread(t *testing.T) {
	w := rough(t)
	ada := w.memberWithALoadAtSea(t)
	ada.open(ada.origin + "/wallet#contacts")
	sail(t, w.skerry, w.holm) // Skerry still has it as pending.
	ada.beforeEachPage(`{ const real = fetch;
		window.fetch = (url, options) => {
			if (!url.includes("holm.") || window.mayRead) return real(url, options);
			if (url.includes("/history")) return (window.wasAsked = true), Promise.reject(new TypeError());
			window.lookedAgain ||= window.wasAsked && url.includes("/v1/accounts?home=");
			return real(url, options);
		} }`)
	ada.open(ada.origin + "/wallet")
	ada.await(`return window.lookedAgain`) // So the purse's balance has been read.
	ada.see("To Holm")
	ada.sumsAre("60.00", "40.00")

	ada.await(`return (window.mayRead = true)`)
	ada.see("Holm Ready to spend there 40.00", "Sent arrived")
	ada.sumsAre("60.00", "40.00")
}

func TestARecallIsShownAndItsSumIsCountedOnceWithTheIslandOutOfReach(t *testing.T) {
	w := rough(t)
	ada := w.traveller(t)
	w.cutOff(w.skerry)
	ada.leave(w.holm)
	ada.sendPurseHome("Asked for")
	ada.see("Holm As of", "Asked home")
	ada.sumsAre("60.00", "40.00")

	// She spends some from another device, and her wallet is shut while a screenful of lines goes by.
	ada.open("about:blank")
	ada.purseOrders(order.Pay{To: charter.Address{Region: w.holm.ID}, Amount: 15_00})
	sail(t, w.skerry, w.holm)
	sail(t, w.holm, w.skerry)
	for range 20 {
		ada.orders(order.Pay{To: charter.Address{Region: w.skerry.ID}, Amount: 5})
	}
	ada.open(ada.origin + "/wallet")
	ada.see("Holm Came home")
	ada.sumsAre("84.00", "0.00")
	ada.lacks("Asked home")
	ada.press("Holm")
	ada.see("Travel purse 0.00 KSD")
}

func TestALoadIsShownThoughOnlyHomeCanSayThatItArrived(t *testing.T) {
	w := calm(t)
	ada := w.enrol(t, w.skerry, "Ada")
	ada.canTravel()
	ada.leave(w.holm)
	ada.loadPurse(w.holm, "40")
	// A payment to Holm's treasury names the same account as a load does.
	ada.orders(order.Pay{To: charter.Address{Region: w.holm.ID}, Amount: 1_00})
	ada.see("Holm Arrived", "59.00")
	ada.sumsAre("59.00", "40.00")

	ada.leave(nil)
	ada.see("Holm Ready to spend there 40.00")
	ada.leave(w.holm)
	ada.loadPurse(w.holm, "9")
	ada.see("with what you have moved since")
	ada.sumsAre("50.00", "49.00")
}

func TestATravellersHomeBalanceCountsWhatHerPurseHasHeardSince(t *testing.T) {
	w := calm(t)
	ada := w.traveller(t)
	ada.leave(w.skerry)
	ada.orders(order.LoadPurse{Region: w.holm.ID, Amount: 10_00})
	ada.sumsAre("50.00", "50.00")
	ada.sendPurseHome("Arrived")
	ada.see("Skerry cannot be reached", "Holm Empty")
	ada.sumsAre("100.00", "0.00")
}

func TestHomePaysWhatAPurseCannot(t *testing.T) {
	w := calm(t)
	ada, cora := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.holm, "Cora")
	ada.loadPurse(w.holm, "10")
	ada.review(cora.address, "15", "")
	ada.see("From Your account on Skerry", "Your purse on Holm has only 10.00 KSD")
	ada.review(cora.address, "10", "")
	ada.see("From Your purse on Holm")
	ada.press("Pay 10.00")
	ada.see("Paid 10.00")

	till := cora.till()
	ada.open(strings.Replace(till.charge("15", "Yarn"), cora.origin, ada.origin, 1))
	ada.see("From Your account on Skerry", "Your purse on Holm is empty")
	ada.stopSeeing("has not said whether")
	ada.press("Pay 15.00")
	ada.see("Arrived 15.00")
	till.see("Paid 15.00")
	ada.has(75_00)

	ada.loadPurse(w.holm, "20")
	w.register(t, w.holm, order.Freeze{Account: ada.purseOnHolm().Account, Frozen: true})
	ada.review(cora.address, "5", "")
	ada.see("From Your account on Skerry", "Your purse on Holm is frozen")
}

// register gives a registrar's order.
func (w *world) register(t *testing.T, region *localnet.Region, body order.Body) {
	t.Helper()
	must(region.Client().As(region.Registrars[0]).Send(t.Context(), charter.Treasury, order.NewID(), body))(t)
}

// The recall still empties the purse, so she must not set out counting on both sums.
func TestARecallIsShownThoughALoadFollowsIt(t *testing.T) {
	w := rough(t)
	ada := w.traveller(t)
	w.cutOff(w.skerry)
	ada.leave(w.holm)
	ada.sendPurseHome("Asked for")
	ada.sendAhead("7.00")
	ada.press("Close")
	ada.sumsAre("53.00", "40.00", "7.00")
	ada.see("History", "Sent on its way", "Asked home")

	sail(t, w.skerry, w.holm)
	sail(t, w.holm, w.skerry)
	ada.sumsAre("93.00", "7.00")
	ada.lacks("Asked home")
}
