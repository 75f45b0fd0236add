package web_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

func TestASecondRegistrarOnOneBrowserActsUnderHerOwnKey(t *testing.T) {
	w := calm(t)
	una, console := w.openAccount(t, "Una"), w.console(t, "skerry-registrar-1")
	console.do(chromedp.EmulateViewport(360, 740))
	console.see("Members")
	left := console.anotherTab()
	left.open(w.front(w.skerry) + "/console#desk")
	left.see("Each search is recorded")
	console.goTo("sign-in")
	console.signIn(w.KeyFile("skerry-registrar-2"))
	console.see("Members")
	console.freeze(una)

	notes := must(w.skerry.Client().As(w.skerry.Treasurer).Notes(t.Context(), 0))(t).Notes
	freeze := notes[slices.IndexFunc(notes, func(note client.Note) bool { return note.Address == una.address && note.Errand == "frozen" })]
	if want := w.skerry.Registrars[1].Key(); freeze.By != want {
		t.Fatalf("the freeze is recorded under %s, and not %s", freeze.By, want)
	}
	for _, page := range []tab{console, left} {
		page.see("Signed in as registrar", "skerry-registrar-2")
		page.lacks("skerry-registrar-1")
	}
	console.look("signed-in")
}

func TestAThawLeavesAHandOverWaitingUntilItIsWithdrawn(t *testing.T) {
	w := calm(t)
	una, key := w.openAccount(t, "Una"), charter.NewSecret().Key()
	phone := filepath.Join(t.TempDir(), "phone.pub")
	check(t, os.WriteFile(phone, []byte(key.String()), 0o600))
	w.run(t, "account", "hand-over", "--as", "skerry-registrar-1", una.address, phone, "--heir", "Ona")
	registrar := w.skerry.Client().As(w.skerry.Registrars[1])
	first := must(order.Parse(must(registrar.Registry(t.Context(), una.account))(t).Handover.Order))(t)

	console := w.console(t, "skerry-registrar-2")
	console.do(chromedp.EmulateViewport(360, 740))
	console.see("Members")
	console.find(una.address)
	console.press("Thaw the account")
	console.see("Freeze the account", "waits for a second registrar", "The account is not frozen meanwhile")
	console.look("thawed")
	console.press("Go on with it")
	console.fill("The phone's code", "#add-device?key="+key.String())
	console.press("Take the key")
	console.see("Ona", "The account has been thawed")
	console.lacks("frozen until")

	console.find(una.address)
	console.press("Withdraw the inheritance")
	console.see("Freeze the account")
	console.lacks("waits for a second registrar")
	console.goTo("record")
	console.see("Withdrew the hand-over of Una")

	second := must(first.Order.Sign(w.skerry.Registrars[1]))(t)
	_, err := registrar.Submit(t.Context(), must(first.Order.With(first.Signers[0], second.Signers[0]))(t))
	if client.CodeOf(err) != "signature_replaced" {
		t.Errorf("countersigning what was withdrawn: %v", err)
	}
}

func TestAWithdrawalThatTheSecondSignatureOvertakesIsTooLate(t *testing.T) {
	w := calm(t)
	una, phone := w.openAccount(t, "Una"), filepath.Join(t.TempDir(), "phone.pub")
	check(t, os.WriteFile(phone, []byte(charter.NewSecret().Key().String()), 0o600))
	w.run(t, "account", "hand-over", "--as", "skerry-registrar-1", una.address, phone)
	console := w.console(t, "skerry-registrar-1")
	console.see("Members")
	console.goTo("member?address=" + una.address)
	console.holdOrders()
	console.press("Withdraw the recovery")
	console.await(`return window.isHeld`)
	w.run(t, "account", "hand-over", "--as", "skerry-registrar-2", una.address, phone)
	console.await(`release(); return true`)
	console.see("Too late")
	console.look("late")
	if must(w.skerry.Client().As(w.skerry.Registrars[0]).Registry(t.Context(), una.account))(t).HandedTo == nil {
		t.Error("the registry has forgotten the hand-over")
	}
}

func TestAnAccountThatIsFrozenAndClosedIsShownAsBoth(t *testing.T) {
	w := calm(t)
	una, console := w.enrol(t, w.skerry, "Una Twofold"), w.console(t, "skerry-registrar-1")
	console.do(chromedp.EmulateViewport(360, 740))
	w.run(t, "account", "freeze", "--as", "skerry-registrar-1", una.address)
	w.run(t, "account", "close", "--as", "skerry-registrar-1", una.address)
	console.see("Members")
	console.find("twofold")
	console.see("Frozen Closed")
	console.look("both")
	una.see("This account is closed", "This account is frozen")
	una.look("both")
}
