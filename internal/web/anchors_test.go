package web_test

import (
	"context"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

func TestAPurseFromBeforeTheSwitchIsSpentUntilALoadReplacesIt(t *testing.T) {
	w, ada, cora := withOldPurse(t)
	spend := func(amount string) {
		t.Helper()
		ada.review(cora.address, amount, "")
		ada.see("From Your purse on Holm")
		ada.press("Pay " + amount)
		ada.see("Paid " + amount)
		ada.press("Close")
	}
	spend("15.00")
	ada.see(oldPurseRow + "25.00")
	ada.await(`return JSON.parse(localStorage.charter).level`)

	w.cutOff(w.skerry)
	ada.press("Travel")
	ada.see("Whatever the old one holds comes home")
	ada.sendAhead("10.00")
	ada.press("Close")
	ada.sumsAre("50.00", "25.00", "10.00")
	// Purses are now slow to read, so the page is drawn between finding the new one and reading it.
	ada.await(`const ask = fetch;
		window.fetch = async (url, ...rest) => {
			const answer = await ask(url, ...rest);
			if (/accounts\/holm-[^/]*$/.test(new URL(url, location).pathname)) await new Promise((done) => setTimeout(done, 1500));
			return answer;
		};
		return true`)
	sail(t, w.skerry, w.holm)
	ada.see("Holm Ready to spend there 10.00", "Earlier purse on Holm Coming home")
	ada.sumsAre("50.00", "10.00", "25.00")
	spend("4.00")
	ada.sumsAre("50.00", "6.00", "25.00")
	w.HealLinks()
	ada.sumsAre("75.00", "6.00")

	ada.canTravel()
	ada.leave(w.holm)
	ada.see("Holm As of")
	ada.sumsAre("75.00", "6.00")
}

// withOldPurse returns a network at level 3, in which Ada has 40.00 on Holm in a purse of level 1.
func withOldPurse(t *testing.T) (w *world, ada, cora member) {
	w = must(newWorldOf(islands(t).Binary))(t)
	t.Cleanup(func() { w.Close() })
	ada, cora = w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.holm, "Cora")
	ada.loadPurse(w.holm, "40")
	ada.open("about:blank")
	w.switchToTheFloor(t)
	w.restart(t, w.skerry.Nodes, w.holm.Nodes)
	ada.takeTodaysPages(ada.origin, "/wallet")
	ada.see(oldPurseRow + "40.00")
	return w, ada, cora
}

const oldPurseRow = "Holm Ready to spend there An old kind of purse. The next upgrade sends it home, so load a new one before you travel "

func TestTheWalletFollowsAnOldPurseThatTheSwitchSendsHome(t *testing.T) {
	w, ada, cora := withOldPurse(t)
	w.cutOff(w.skerry)
	w.switchTo(t, charter.NewestLevel)
	ada.see("Holm Ready to spend there Being replaced. It stops paying when Holm hears from Skerry")
	ada.review(cora.address, "15.00", "")
	ada.press("Pay 15.00")
	ada.see("Paid 15.00")
	ada.press("Close")
	ada.sumsAre("60.00", "25.00")

	sail(t, w.skerry, w.holm)
	ada.see("Holm Empty 0.00", "Earlier purse on Holm Coming home")
	ada.sumsAre("60.00", "0.00", "25.00")
	w.HealLinks()
	ada.sumsAre("85.00", "0.00")
}

func TestATravellerWhoCannotReachHomeSeesHerOldPurseGoThere(t *testing.T) {
	w, ada, _ := withOldPurse(t)
	ada.canTravel()
	ada.leave(w.skerry)
	ada.see(oldPurseRow + "40.00")
	w.cutOff(w.skerry)
	w.switchTo(t, charter.NewestLevel)
	nodetest.Eventually(t, "a boat to retire the purse", func(ctx context.Context) bool {
		sail(t, w.skerry, w.holm)
		old, err := w.holm.Client().As(w.holm.Operator).OldPurses(ctx)
		return err == nil && len(old) == 0
	})
	ada.see("Holm Empty 0.00", "Earlier purse on Holm Coming home")
	ada.sumsAre("60.00", "0.00", "40.00")
}

// Here Holm's answers are made to name another anchor, as they would for a purse that a thief had made up.
func TestAPurseThatHomeDisownsIsNeitherCountedNorOffered(t *testing.T) {
	w := calm(t)
	ada, cora := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.holm, "Cora")
	ada.loadPurse(w.holm, "40")
	ada.beforeEachPage(`{ const read = Response.prototype.json;
		Response.prototype.json = function () { return read.call(this).then((answer) => (answer.home ? { ...answer, anchor: "ab".repeat(16) } : answer)) } }`)
	ada.reload()
	ada.see("Holm Not confirmed by Skerry")
	ada.sumsAre("60.00")
	ada.open(ada.linkToPay(cora.address))
	ada.see("From Your account on Skerry", "is not confirmed by Skerry")
	ada.open(ada.linkToPay(cora.address) + "&from=holm")
	ada.see("From Your account on Skerry")
}
