package web_test

import (
	"io"
	"testing"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/internal/localnet"
)

func TestAPaymentToAnotherIslandWaitsThenArrivesOrReturns(t *testing.T) {
	w := rough(t)
	ada, cora := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.holm, "Cora")
	w.cutOff(w.skerry)

	ada.review(cora.address, "30", "wool")
	ada.see("is not paid until it arrives")
	ada.press("Pay 30.00")
	ada.see("On its way", "Waiting to hear from Holm")
	ada.lacks("Paid")

	regretted := member{tab: ada.anotherTab(), origin: ada.origin}
	regretted.review(cora.address, "5", "a mistake")
	regretted.press("Pay 5.00")
	regretted.press("Ask to cancel")
	regretted.press("Send the request")
	regretted.see("Asked to cancel", "unless it reached Holm first")
	ada.has(65_00)

	w.HealLinks()
	ada.see("Arrived 30.00 KSD")
	regretted.see("Returned 5.00 KSD", "cancelled in time", "came back to your account") // It may have repaid a debt.
	ada.press("Close")
	ada.see("70.00 KSD", "Sent arrived wool", "Sent returned a mistake")
	cora.has(130_00)
}

func TestAPayerIsToldThatACapHoldsTheirPaymentAndCanCancelIt(t *testing.T) {
	w := rough(t)
	ada, cora := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.holm, "Cora")
	check(t, w.holm.Cap(t.Context(), w.skerry, 10_00))
	defer func() { check(t, w.holm.Cap(t.Context(), w.skerry, 0)) }()
	ada.review(cora.address, "30", "wool")
	ada.press("Pay 30.00")
	ada.see("Left Skerry")
	sail(t, w.skerry, w.holm)
	sail(t, w.holm, w.skerry) // Among 40 regions, a link brings a statement only once a minute.
	ada.see("Held up", "has a cap")
	ada.press("Ask to cancel")
	ada.press("Send the request")
	ada.see("Returned 30.00 KSD")
}

func TestAMemberHasTimeToReadARequestToCancel(t *testing.T) {
	w := rough(t)
	ada, cora := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.holm, "Cora")
	w.cutOff(w.skerry)
	ada.review(cora.address, "30", "a mistake")
	ada.press("Pay 30.00")
	ada.press("Ask to cancel")
	ada.see("Holm decides")
	ada.linger(3 * time.Second)
	ada.see("Holm decides", "Send the request")
}

func TestALinkAloneDoesNotSayThatMoneyWasSent(t *testing.T) {
	ada := calm(t).enrol(t, islands(t).skerry, "Ada")
	ada.await(`window.fetch = () => Promise.reject(new TypeError());
		return (location.hash = "export?id=1-2-999999&address=" + %s)`, ada.address)
	ada.see("Asking where it has got to")
	ada.lacks("Sent")
}

func sail(t *testing.T, from, to *localnet.Region) {
	loaded := must(from.Client().As(from.Operator).LoadCargo(t.Context(), cargo.Wanted{}))(t)
	defer loaded.Close()
	delivery := must(to.Client().As(to.Operator).UnloadCargo(t.Context(), must(io.ReadAll(loaded))(t)))(t)
	if delivery.Skipped() > 0 {
		t.Logf("%s turned some cargo away: %+v", to.Name, delivery)
	}
}

func TestAPurseIsSpentAtAForeignTillWhileHomeIsDown(t *testing.T) {
	w := rough(t)
	aPurseIsSpentWhileHomeIsDown(t, w, w.enrol(t, w.skerry, "Ada"))
}

func aPurseIsSpentWhileHomeIsDown(t *testing.T, w *world, ada member) {
	cora := w.enrol(t, w.holm, "Cora")
	ada.press("Travel")
	ada.fill("Island", "holm")
	ada.fill("Amount", "40")
	ada.see("What the purse then holds") // A load may repay a debt.
	ada.press("Load the purse")
	ada.see("Arrived")
	for _, node := range w.skerry.Nodes {
		check(t, node.Kill())
	}

	till := cora.till()
	ada.open(till.charge("15", "Yarn"))
	ada.see("Where is your wallet?")
	ada.fill("I am visiting from", "skerry")
	ada.press("Continue in my wallet")
	ada.see("Cora", "Your purse on Holm")
	ada.press("Pay 15.00")
	ada.see("Paid 15.00 KSD")
	till.see("Paid 15.00 KSD")
	cora.has(115_00)

	ada.open(ada.origin + "/wallet")
	ada.see("Skerry cannot be reached", "Holm Ready to spend there 25.00")
	ada.press("Holm")
	ada.press("Send home")
	ada.press("Send it home")
	ada.see("On its way 25.00 KSD")
	check(t, w.Start(t.Context()))
	ada.see("Arrived")
	ada.has(85_00)
	ada.open(ada.origin + "/till")
	ada.press("Take payments into")
	ada.see("Live", "Takings", "No payments yet today") // Her own money is not takings.
}
