package web_test

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/order"
)

func (b tab) find(words string) {
	b.Helper()
	b.await(`location.hash = "desk"; return true`)
	b.fill("Name, member number", words)
	b.press("Find")
}

func (b tab) freeze(m member) {
	b.Helper()
	b.find(m.address)
	b.press("Freeze the account")
	b.see("Frozen")
}

// aimAt shows a phone's code to the camera.
func (b tab) aimAt(phone tab) {
	b.Helper()
	phone.await(`document.querySelector(".qr").scrollIntoView({ block: "center" }); return true`)
	b.pointCameraAt(phone)
}

func (w *world) newPhone(t *testing.T) tab {
	phone := w.newDevice(t)
	phone.open(w.front(w.skerry) + "/wallet#recover")
	phone.see("Check code")
	return phone
}

var rollSize = flag.Int("members", 5000, "how many members the offices' tests bring in, search among and pay")

// enlist opens accounts, each with a card.
func (w *world) enlist(t *testing.T, region *localnet.Region, count int) (accounts []charter.AccountID) {
	registrar := region.Client().As(region.Registrars[0])
	for from := 0; from < count; from += order.MaxList {
		var open order.Open
		var filed order.FileCards
		for i := from; i < min(count, from+order.MaxList); i++ {
			open.Members = append(open.Members, order.Member{Key: charter.Key{1, byte(i), byte(i >> 8), byte(i >> 16)}, Name: fmt.Sprint("Åse Isbister", i)})
		}
		first := must(w.Charter.ParseAddress(must(registrar.Send(t.Context(), charter.Treasury, order.NewID(), open))(t).Opened))(t).Account
		for i := range open.Members {
			accounts = append(accounts, first+charter.AccountID(i))
			filed.Cards = append(filed.Cards, order.Card{Account: first + charter.AccountID(i), Number: fmt.Sprint("R", from+i), Phone: fmt.Sprintf("01595 %06d", from+i)})
		}
		must(registrar.Send(t.Context(), charter.Treasury, order.NewID(), filed))(t)
	}
	return accounts
}

func TestALostPhoneIsFrozenAndRecoveredByTwoRegistrarsDuringASplit(t *testing.T) {
	w := rough(t)
	ase, bo := w.enrol(t, w.skerry, "Åse Sørlie <b>"), w.enrol(t, w.skerry, "Bo")
	w.enlist(t, w.skerry, *rollSize)
	w.cutOff(w.skerry)
	first, second := w.console(t, "skerry-registrar-1"), w.console(t, "skerry-registrar-2")
	first.press("Members")
	first.find("ase")
	first.see("These are 50.")
	first.find("sorlie ase")
	first.press("Åse Sørlie <b>")
	first.fill("Member number", "M-0042")
	first.fill("Phone", "12")
	first.press("Save the card")
	first.see("at least 6 digits")
	first.fill("Phone", "+44 7700 900123")
	first.press("Save the card")
	first.see("Saved.")

	began := time.Now()
	first.find("07700 900123")
	first.see("1 member found", "No. M-0042")
	found := time.Since(began)
	first.press("Åse")
	first.press("Freeze the account")
	first.see("Frozen")
	t.Logf("among %d members, she is found in %v, and her account frozen in %v", *rollSize, found, time.Since(began))
	first.look("member")
	ase.see("Account frozen")

	phone, stranger := w.newPhone(t), w.newPhone(t)
	first.aimAt(phone)
	first.press("Recover to a new phone")
	first.press("Sign as the first registrar")
	first.see("You have signed")

	second.see("Members")
	second.find("m42")
	second.press("Åse")
	second.press("Go on with it")
	second.fill("The phone's code", stranger.scan())
	second.press("Take the key")
	second.see("not the phone that the first registrar scanned")
	second.fill("The phone's code", phone.await(`return document.querySelector("#key").innerText`))
	second.press("Take the key")
	second.see("does not match the checksum")
	phone.lacks("Is this your account?")
	second.aimAt(phone)
	second.await(`dispatchEvent(new Event("hashchange")); return true`)
	second.press("Sign as the second registrar")
	second.see("It is still frozen")
	second.press("Back to the member")
	second.press("Thaw the account")
	second.see("Freeze the account")
	ase.see("has been removed")
	phone.press("Yes, use this account")
	ase.tab = phone
	ase.see("100.00 KSD")
	ase.review(bo.address, "5", "")
	ase.press("Pay")
	bo.see("105.00 KSD")
}

func TestARegistrarGivesAStatementAndTheMemberIsTold(t *testing.T) {
	w := calm(t)
	ann, bo := w.enrol(t, w.skerry, "Ann"), w.enrol(t, w.skerry, "Bo")
	w.pays(ann, bo, 12_40, "fish")
	registrar := w.console(t, "skerry-registrar-1")
	registrar.see("Members")
	registrar.find(strings.ToUpper(ann.address))
	registrar.press("Statement")
	registrar.fill("Reason", "For her tax return")
	registrar.press("Show the statement")
	registrar.see("Opening balance 0.00", "Money in 100.00", "Money out 12.40", "Closing balance 87.60", "fish")
	registrar.look("statement")
	ann.see("Statement read by a registrar", "For her tax return")

	treasurer := w.console(t, "skerry-treasurer")
	treasurer.press("Registrars' record")
	treasurer.see("Read a statement: For her tax return", "Searched for: "+ann.address)
	treasurer.await(`location.hash = "desk"; return true`)
	treasurer.see("This needs a registrar's key")
}

func TestAnHeirWithAWalletOfHerOwnIsHandedAnAccountAndEmptiesIt(t *testing.T) {
	w := calm(t)
	late, heir := w.enrol(t, w.skerry, "Old Magnus"), w.enrol(t, w.skerry, "Ona")
	heir.await(`location.hash = "devices"; return true`)
	heir.press("I have inherited")
	heir.press("Show the registrars")
	heir.see("Check code")

	first, second := w.console(t, "skerry-registrar-1"), w.console(t, "skerry-registrar-2")
	first.see("Members")
	first.find("old magnus")
	first.press("Old Magnus")
	first.aimAt(heir.tab)
	first.press("Hand to an heir")
	first.fill("The heir's name", "Ona Magnusdottir")
	first.press("Sign as the first registrar")
	first.see("You have signed")
	late.see("Account frozen")

	second.see("Members")
	second.find(late.address)
	second.aimAt(heir.tab)
	second.press("Go on with it")
	second.see("Ona Magnusdottir")
	second.press("Sign as the second registrar")
	second.press("Back to the member")
	second.see("Closed to payments")
	second.lacks("Frozen")
	late.see("has been removed")

	heir.press("Yes, use this account")
	heir.see("Old Magnus", "100.00 KSD")
	heir.review(heir.address, "100", "estate")
	heir.press("Pay")
	heir.see("Paid")
	heir.holds(200_00)
	heir.await(`location.hash = "devices"; return true`)
	heir.press("Go back to " + heir.address)
	heir.see("200.00 KSD")
}

func TestAnInvitationIsFoundInTheListAndWithdrawn(t *testing.T) {
	w := calm(t)
	astray, used := w.invite(t, w.skerry, "Zoë Astray"), w.enrol(t, w.skerry, "Zoe Arrived")
	registrar := w.console(t, "skerry-registrar-1")
	registrar.press("Members")
	registrar.press("Invitations")
	registrar.fill("Find by name", "zoe a")
	registrar.await(`return document.querySelector("[type=search]").dispatchEvent(new Event("input"))`)
	registrar.see("2 invitations", "Zoë Astray Open", "Zoe Arrived Used", used.address)
	registrar.look("invitations")
	registrar.press("Withdraw")
	registrar.see("Zoë Astray Ended")

	finder := w.newDevice(t)
	finder.open(w.front(w.skerry) + astray)
	finder.press("Open my account")
	finder.see("been withdrawn")
}

func aForgottenFreezeIsListed(t *testing.T, w *world, backup, restore func()) {
	early, late := w.enrol(t, w.skerry, "Early"), w.enrol(t, w.skerry, "Late")
	early.open("about:blank")
	late.open("about:blank")
	registrar := w.console(t, "skerry-registrar-1")
	registrar.see("Members")
	registrar.freeze(early)
	backup()
	registrar.freeze(late)
	restore()

	// A region that has just been restored may be busy for longer than one request lasts.
	busy := registrar.anotherTab()
	busy.beforeEachPage(`{ const real = fetch;
		const turnAway = async () => Response.json({ answer: "busy", code: "busy", detail: "it is busy" }, { status: 503 });
		window.fetch = (url, options) => (url.includes("/registry/") && !window.calm ? turnAway() : real(url, options)) }`)
	busy.open(w.front(w.skerry) + "/console#desk")
	busy.see("Skerry is not answering")
	busy.await(`return (window.calm = true)`)
	busy.see("forgotten the freeze of " + late.address)
	busy.lacks("not answering")

	registrar.open(w.front(w.skerry) + "/console")
	registrar.see("1 forgotten")
	registrar.press("Members")
	registrar.see("forgotten the freeze of " + late.address)
	registrar.lacks(early.address)
	registrar.press(late.address)
	registrar.press("Freeze the account")
	registrar.see("Frozen")
	registrar.await(`const network = await (await import("/lib/network.js")).Network.load();
		const keys = await (await import("/console/officers.js")).officerKeys(network);
		return (await (await import("/console/desk-orders.js")).forgotten({ network, keys })).length === 0`)
}

func anUnconfirmedFreezeIsKept(t *testing.T, w *world, backup, restore func()) {
	robbed := w.enrol(t, w.skerry, "Robbed")
	robbed.open("about:blank")
	registrar := w.console(t, "skerry-registrar-1")
	registrar.see("Members")
	backup()
	registrar.find(robbed.address)
	registrar.see("Save the card")
	registrar.await(`const real = fetch;
		const withhold = () => Response.json({ answer: "unknown", code: "not_copied", detail: "the order is in force, but a restore may undo it" }, { status: 504 });
		window.fetch = async (url, options) => { const reply = await real(url, options); return url.includes("/v1/orders") && reply.ok ? withhold() : reply };
		return true`)
	registrar.press("Freeze the account")
	registrar.see("safe to try again", "is in force")
	restore()

	later := registrar.anotherTab()
	later.open(w.front(w.skerry) + "/console#desk")
	later.see("forgotten the freeze of " + robbed.address)
}

func TestAFreezeThatTheFollowerLacksIsNotShownAsDone(t *testing.T) {
	w := calm(t)
	una, console := w.openAccount(t, "Una"), w.console(t, "skerry-registrar-1")
	console.see("Members")
	console.freeze(una)
	console.see("before you thaw it")
	console.lacks("a restore may undo it")
	console.await(`const real = fetch;
		window.fetch = async (url, options) => {
			const reply = await real(url, options);
			if (!url.includes("/v1/copied") || !reply.ok) return reply;
			return new Response(JSON.stringify({ ...(await reply.json()), awaited: true }), { headers: reply.headers });
		};
		dispatchEvent(new Event("hashchange"));
		return true`)
	console.see("before you thaw it", "a restore may undo it")
	console.await(`location.hash = %s; return true`, "second-registrar?address="+una.address)
	console.see("Nothing waits for a second registrar", "a restore may undo it")
}
