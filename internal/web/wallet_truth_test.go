package web_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// orders has the ledger carry out a member's order, without the wallet.
func (m member) orders(body order.Body) {
	m.Helper()
	must(m.ledger.Send(m.Context(), m.account, order.NewID(), nodetest.Dated(m.T, m.ledger, m.account, body)))(m.T)
}

func (m member) beginToAskBack(memo string) {
	m.Helper()
	m.open(fmt.Sprintf("%s/wallet#line?seq=%d", m.origin, m.lineOf(memo)))
	m.press("Paid by mistake?")
}

// requestAbroad has Ann pay Cai 30.00 on Holm, and ask for it back.
func (w *world) requestAbroad(t *testing.T) (ann, cai member) {
	t.Helper()
	ann, cai = w.enrol(t, w.skerry, "Ann"), w.enrol(t, w.holm, "Cai")
	w.pays(ann, cai, 30_00, "wool")
	ann.see("arrived")
	ann.press("Sent")
	ann.press("Paid by mistake?")
	ann.press("Send the request")
	return ann, cai
}

func (b tab) loseEveryNetwork() {
	b.beforeEachPage(`window.fetch = () => Promise.reject(new TypeError())`)
}

const withShelf = `const { shelf } = await (await import("/lib/network.js")).Network.load();`

func TestALoadAfterARecallShowsThoughThePurseWasPaidUnseen(t *testing.T) {
	w := rough(t)
	ada, cora := w.traveller(t), w.enrol(t, w.holm, "Cora")
	w.cutOff(w.skerry)
	ada.leave(w.holm)
	cora.orders(order.Pay{To: ada.purseOnHolm(), Amount: 2_00})
	ada.sendPurseHome("Asked for")
	sail(t, w.skerry, w.holm)
	ada.sendAhead("7.00")
	ada.press("Close")
	sail(t, w.skerry, w.holm)
	sail(t, w.holm, w.skerry)
	ada.see("95.00", "with what you have moved since")
	ada.sumsAre("95.00", "7.00")
}

func TestAPursesPaymentToHomeDoesNotEmptyIt(t *testing.T) {
	w := calm(t)
	ada := w.traveller(t)
	ada.leave(w.holm)
	ada.purseOrders(order.Pay{To: charter.Address{Region: w.skerry.ID, Account: ada.account}, Amount: 4_00})
	ada.sumsAre("64.00", "36.00")

	// An earlier release saved its moves with no purpose.
	ada.open(ada.origin + "/wallet#contacts")
	ada.await(withShelf+`return Boolean(await shelf.update(%s, (kept) => ({ ...kept, all: kept.all.map(({ purpose, ...move }) => move) })))`, "moves/"+ada.address)
	ada.open(ada.origin + "/wallet")
	ada.sumsAre("64.00", "36.00")
}

func TestARemovedPhoneShowsNoLoadAsOnItsWay(t *testing.T) {
	w := rough(t)
	ada := w.memberWithALoadAtSea(t)
	ada.see("To Holm")
	for _, held := range must(ada.ledger.Account(t.Context(), ada.account))(t).Keys {
		if held.Key != ada.secret.Key() {
			ada.orders(order.RevokeKey{Key: held.Key})
		}
	}
	sail(t, w.skerry, w.holm)
	sail(t, w.holm, w.skerry)
	ada.see("Set this device up again", "may no longer use it")
	ada.lacks("To Holm", "may still spend")
}

func TestSafetyShowsWhatEachAccountHasLeftAndNoOldFigure(t *testing.T) {
	w := calm(t)
	ada := w.enrol(t, w.skerry, "Ada")
	ada.orders(order.SetLimit{Daily: 50_00})
	ada.loadPurse(w.holm, "40")
	ada.open(ada.origin + "/wallet#safety")
	ada.see("Left for now 10.00", "Your purse on Holm Daily limit 50.00 KSD Left for now 50.00")
	ada.loseEveryNetwork()
	ada.reload()
	ada.see("Only Skerry knows what is left")
	ada.lacks("Left for now")
}

func TestRefundsCountAgainstTheRowThatIsAskedBack(t *testing.T) {
	w := calm(t)
	ann, bo := w.enrol(t, w.skerry, "Ann"), w.enrol(t, w.skerry, "Bo")
	ann.orders(order.PayMany{Shares: []order.Share{{To: bo.account, Amount: 40_00, Memo: "week 1"}, {To: bo.account, Amount: 40_00, Memo: "week 2"}}})
	bo.orders(order.Refund{Posting: bo.lineOf("week 1"), Amount: 15_00})
	bo.orders(order.Refund{Posting: bo.lineOf("week 2"), Amount: 40_00})
	ann.beginToAskBack("week 2")
	ann.see("That payment has been returned")
	ann.beginToAskBack("week 1")
	ann.press("Send the request")
	ann.see("Asked for 25.00 KSD back")
	bo.see("Ann asks you to return 25.00 KSD")

	// An earlier release saved a request as its bare line.
	bo.open(bo.origin + "/wallet#contacts")
	bo.await(withShelf+`return Boolean(await shelf.update(%s, (kept) => ({ ...kept, open: kept.open.map(({ purpose, about, left, ...line }) => line) })))`, "requests/"+bo.address)
	bo.open(bo.origin + "/wallet")
	bo.see("Ann asks you to return 25.00 KSD")
}

func TestAMistakeBeyondABalanceOrALimitGetsTrueAdvice(t *testing.T) {
	w := calm(t)
	ann, bo := w.enrol(t, w.skerry, "Ann"), w.enrol(t, w.skerry, "Bo")
	bo.orders(order.SetLimit{Daily: 30_00})
	w.pays(ann, bo, 100_00, "all")
	ann.beginToAskBack("all")
	ann.see("A request costs 0.01 KSD. You have 0.00 KSD here")
	w.treasuryPays(ann, 1, "a cent")
	ann.beginToAskBack("all")
	ann.press("Send the request")
	bo.press("See the request")
	bo.see("You can return 30.00 KSD of the 100.00 KSD now")
	bo.press("Return that part")
	bo.see("Returned 30.00")
	bo.press("Close")
	bo.see("asks you to return 70.00")
}

func TestARequestAbroadNamesTheSumThatItAsksFor(t *testing.T) {
	w := calm(t)
	ann, _ := w.requestAbroad(t)
	ann.see("Arrived Your request for the return of a payment of 30.00 KSD")
	ann.lacks("Ask for it back")
}

func TestWithNoNetworkAWalletShowsFiftyLinesAndAPaymentAbroad(t *testing.T) {
	w := calm(t)
	ann, cai := w.enrol(t, w.skerry, "Ann"), w.enrol(t, w.holm, "Cai")
	ann.open("about:blank")
	ann.orders(order.PayMany{Shares: slices.Repeat([]order.Share{{To: charter.Treasury, Amount: 1}}, 60)})
	w.pays(ann, cai, 30_00, "wool")
	ann.open(ann.origin + "/wallet")
	ann.await(withShelf+`return (await shelf.get(%s))?.lines.length === 50`, "recent/"+ann.address)
	ann.loseEveryNetwork()
	ann.reload()
	ann.await(`return document.querySelectorAll(".history li").length === 50`)
	ann.press("Sent")
	ann.see("Between islands", "30.00 KSD", cai.address)
}

func TestASearchSaysWhatItLeftOutAndWhatHasNotArrived(t *testing.T) {
	w := rough(t)
	ada := w.enrol(t, w.skerry, "Ada")
	ada.orders(order.Pay{To: charter.Address{Region: w.holm.ID, Account: 9_999_999}, Amount: 12_40})
	ada.see("Sent returned")
	w.cutOff(w.skerry)
	ada.sendAhead("12.40")
	ada.open(ada.origin + "/wallet#search?q=12,40")
	ada.see("3 lines found", "Sent returned", "Sent waiting to hear", "Your purse on Holm was not searched", "only if this device knows the name")
}

func TestAStatementIsNotShownUnderOtherDates(t *testing.T) {
	w := calm(t)
	ada := w.enrol(t, w.skerry, "Ada")
	ada.press("Search")
	ada.see("Download as CSV")
	ada.await(`const day = document.querySelector("[name=first]"); day.value = "2020-01-01"; return day.dispatchEvent(new Event("input", { bubbles: true }))`)
	ada.lacks("Download as CSV", "Closing balance")
}

func TestANewContactRenamesNoOldOne(t *testing.T) {
	w := calm(t)
	ada := w.enrol(t, w.skerry, "Ada")
	for _, try := range [][2]string{{"Mother", "Add a contact"}, {"Plumber", "already saved as Mother"}} {
		ada.open(ada.origin + "/wallet#contact")
		ada.fill("Address", ada.address)
		ada.fill("Name", try[0])
		ada.press("Save the contact")
		ada.see(try[1])
	}
}

func TestAnInvitationIsTakenAsTheCommandLinePrintsIt(t *testing.T) {
	w := calm(t)
	_, invitation, _ := strings.Cut(w.invite(t, w.skerry, "Ada"), "invitation=")
	phone := w.newDevice(t)
	phone.open(w.front(w.skerry) + "/wallet#enrol")
	phone.fill("Invitation", "islandline enrol "+invitation)
	phone.await(findControl+pressAtOnce, "Open my account")
	phone.see("Ada 0.00 KSD")
}

func TestAWalletPaysAfterTheBrowserHasClosedItsStorage(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.beforeEachPage(`{ const open = indexedDB.open.bind(indexedDB); window.opened = [];
		indexedDB.open = (name) => { const request = open(name); opened.push(request); return request } }`)
	ada.open(ada.origin + "/wallet")
	ada.review(bram.address, "5", "")
	ada.see("Check and pay")
	ada.await(`for (const { result } of opened) result.close(); return opened.length > 0`)
	ada.press("Pay 5.00")
	ada.see("Paid 5.00 KSD")
}
