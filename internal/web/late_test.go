package web_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func TestAWalletsLimitDoesNotUndoOneThatItHasNotShown(t *testing.T) {
	w := calm(t)
	ada := w.enrol(t, w.skerry, "Ada")
	ada.open(ada.origin + "/wallet#limit")
	ada.fill("Daily limit", "900")
	must(w.skerry.Client().As(w.skerry.Registrars[0]).Send(t.Context(), charter.Treasury, order.NewID(), order.GrantLimit{Account: ada.account, Daily: 20_00}))(t)
	ada.press("Set the limit")
	ada.see("Refused", "a later order")
	if limit := must(ada.ledger.Account(t.Context(), ada.account))(t).Limit; limit.Daily != 20_00 || limit.Raise != nil {
		t.Errorf("the limit is %+v", limit)
	}
}

// holdOrders has a member's page in the console set `isHeld` at its next order, and send nothing until `release()`.
func (b tab) holdOrders() {
	b.Helper()
	b.see("Save the card") // Reading the card is an order too, which must not be the one held.
	b.await(`const real = fetch, released = new Promise((resolve) => (window.release = resolve));
		window.fetch = async (url, options) => {
			if (url.includes("/v1/orders")) await ((window.isHeld = true), released);
			return real(url, options);
		};
		return true`)
}

func TestAConsolesFreezeThatIsHeldUpDoesNotUndoAThaw(t *testing.T) {
	w := calm(t)
	una, console := w.openAccount(t, "Una"), w.console(t, "skerry-registrar-1")
	console.see("Members")
	console.await(`location.hash = %s; return true`, "member?address="+una.address)
	console.holdOrders()
	console.press("Freeze the account")
	console.await(`return window.isHeld`)
	desk := w.skerry.Client().As(w.skerry.Registrars[1])
	must(desk.Send(t.Context(), charter.Treasury, order.NewID(), order.Freeze{Account: una.account}))(t)
	console.await(`release(); return true`)
	console.see("a later order")
	if must(desk.Registry(t.Context(), una.account))(t).Frozen {
		t.Error("the account is frozen")
	}
}
