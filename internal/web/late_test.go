package web_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func TestAWalletDoesNotOfferToCallOffALimitThatOnlyAwaitsTheFollower(t *testing.T) {
	w := calm(t)
	ada := w.enrol(t, w.skerry, "Ada")
	ada.open(ada.origin + "/wallet#limit")
	ada.fill("Daily limit", "20")
	ada.await(`const real = fetch;
		window.isAway = true;
		window.fetch = async (url, options) => {
			const reply = await real(url, options);
			if (!reply.ok || !window.isAway || !url.includes("/orders") || !options?.body) return reply;
			return Response.json({ answer: "unknown", code: "not_copied", detail: "the follower is away" }, { status: 504 });
		};
		return true`)
	ada.press("Set the limit")
	ada.see("The island has applied it")
	ada.lacks("Call it off")
	ada.await(`window.isAway = false; return true`)
	ada.see("Limit set")
}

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

func TestAnInheritanceBeginsThoughTheFollowerLacksItsFreeze(t *testing.T) {
	w := calm(t)
	late, heir := w.openAccount(t, "Old Ivar"), w.enrol(t, w.skerry, "Liv")
	heir.await(`location.hash = "devices"; return true`)
	heir.press("I have inherited")
	heir.press("Show the registrars")
	heir.see("Check code")

	console := w.console(t, "skerry-registrar-1")
	console.see("Members")
	console.await(`location.hash = %s; return true`, "member?address="+late.address)
	console.see("Save the card")
	console.await(`const real = fetch;
		let isWithheld = false;
		window.fetch = async (url, options) => {
			const reply = await real(url, options);
			if (!reply.ok) return reply;
			if (url.includes("/v1/copied")) return new Response(JSON.stringify({ copied: false, awaited: true }), { headers: reply.headers });
			if (isWithheld || !url.includes("/v1/orders")) return reply;
			isWithheld = true;
			return Response.json({ answer: "unknown", code: "not_copied", detail: "the order is in force" }, { status: 504 });
		};
		return true`)
	console.aimAt(heir.tab)
	console.press("Hand to an heir")
	console.fill("The heir's name", "Liv Ivarsdottir")
	console.press("Sign as the first registrar")
	console.see("You have signed", "a restore may undo it")
}
