package web_test

import (
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func TestAPurseIsReadyToSpendOnlyWhileItsIslandSaysSo(t *testing.T) {
	w := calm(t)
	ada := w.enrol(t, w.skerry, "Ada")
	ada.flakyNetwork()
	ada.loadPurse(w.holm, "40")
	ada.see("Holm Ready to spend there 40.00")
	ada.setNetwork("silent")
	ada.see("Holm As of")
	ada.reload()
	ada.see("Holm Ready to spend there 40.00")
	ada.await(`const read = Response.prototype.json;
		return (Response.prototype.json = function () { return read.call(this).then((answer) => ({ ...answer, fenced: true })) })`)
	ada.see("Holm Cannot be spent just now")
	ada.reload()

	registrar := w.skerry.Client().As(w.skerry.Registrars[0])
	must(registrar.Send(t.Context(), charter.Treasury, order.NewID(), order.Freeze{Account: ada.account, Frozen: true}))(t)
	ada.see("Holm Frozen 40.00")
}

func TestAPurseThatHasArrivedIsNotSaidToBeOnItsWay(t *testing.T) {
	w := rough(t)
	ada := w.enrol(t, w.skerry, "Ada")
	ada.loadPurse(w.holm, "40")
	w.cutOff(w.skerry) // So Holm does not hear of the tablet's key.
	tablet := ada.anotherDevice()
	tablet.see("Sent arrived", "Holm Nothing there for this device")
}

func TestAnOfflineBalanceIsNoOlderThanTheDevicesLastPayment(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.review(bram.address, "10", "")
	ada.press("Pay 10.00")
	ada.see("Paid 10.00 KSD")
	ada.beforeEachPage(`window.fetch = () => Promise.reject(new TypeError())`)
	ada.open(ada.origin + "/wallet")
	ada.see("As of", "cannot be reached")
	ada.lacks("100.00 KSD")
	ada.see("90.00 KSD")
}

func TestAPurseIsSpentThoughHomeHasNotHeardOfItsIslandsRestore(t *testing.T) {
	w := calm(t)
	ada, cora := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.holm, "Cora")
	ada.loadPurse(w.holm, "40")
	// Home's charter gives Holm another generation than Holm's own does, and Holm turns that one away.
	ada.beforeEachPage(`{ const real = fetch;
		window.fetch = async (url, options = {}) => {
			if (options.body?.slice(-101, -97).join() === "0,0,0,7")
				return Response.json({ answer: "not_now", code: "before_restore", detail: "restored" }, { status: 409 });
			const response = await real(url, options);
			if (!url.includes("/v1/charter") || url.includes("holm")) return response;
			const charter = await response.json();
			charter.regions[1].generation = 7;
			return Response.json(charter);
		} }`)
	ada.await(`localStorage.removeItem("charter"); return true`)
	ada.review(cora.address, "15", "yarn")
	ada.see("Your purse on Holm")
	ada.press("Pay 15.00")
	ada.see("Paid 15.00 KSD")
	cora.has(115_00)
}

func TestAPaymentCanBeCalledOffOnceItsPurseIsReplaced(t *testing.T) {
	w := calm(t)
	ada, cora := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.holm, "Cora")
	ada.loadPurse(w.holm, "40")
	ada.flakyNetwork()
	ada.review(cora.address, "10", "")
	ada.see("From Your purse on Holm") // Home is offered until Holm answers.
	id := ada.confirmUnheard("down").ID
	ada.press("Close")
	ada.see("is not confirmed yet")
	for range 9 {
		key := charter.NewSecret().Key()
		must(ada.ledger.Send(t.Context(), ada.account, order.NewID(), order.AddKey{Key: key}))(t)
		must(ada.ledger.Send(t.Context(), ada.account, order.NewID(), order.RevokeKey{Key: key}))(t)
	}
	for must(ada.ledger.Account(t.Context(), ada.account))(t).Balance != 100_00 { // The purse sends all home as it is replaced.
		time.Sleep(100 * time.Millisecond)
	}
	ada.setNetwork("")
	ending := ada.await(`const { attempt, outcome } = await import("/lib/attempt.js"), { inconclusive } = await import("/lib/problem.js");
		const network = await (await import("/lib/network.js")).Network.load(), { key } = await network.shelf.get("holder/wallet");
		const entry = (await network.shelf.under("order/")).find(({ id }) => id === %s), purse = { ...network.locate(entry.address), key };
		const reply = await attempt(purse, entry, "cancelling");
		return !inconclusive(reply) && outcome(reply, true).state + ", by " + reply.code`, id.String())
	if state, code, _ := strings.Cut(ending, ", "); state != "refused" {
		t.Errorf("the cancellation leaves the payment unknown, %s", code)
	}
}
