package web_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func (b tab) goTo(screen string) {
	b.Helper()
	b.await(`location.hash = %s; return true`, screen)
	b.reload()
}

func (b tab) reviewTreasuryPayment(to, amount, memo string) {
	b.Helper()
	b.goTo("treasury")
	b.fill("To", to)
	b.fill("Amount", amount)
	b.fill("Memo", memo)
	b.press("Review the payment")
}

// openAccount gives a member who has no browser.
func (w *world) openAccount(t *testing.T, name string) member {
	secret := charter.NewSecret()
	open := order.Open{Members: []order.Member{{Key: secret.Key(), Name: name}}}
	address := must(w.skerry.Client().As(w.skerry.Registrars[0]).Send(t.Context(), charter.Treasury, order.NewID(), open))(t).Opened
	return member{tab: tab{T: t}, address: address, account: must(w.Charter.ParseAddress(address))(t).Account, ledger: w.skerry.Client().As(secret)}
}

func TestATreasurerSeesThatAWageIsOnItsWayAndThatItCameBack(t *testing.T) {
	w := rough(t)
	ann, nobody := w.openAccount(t, "Ann"), w.Charter.FormatAddress(charter.Address{Region: w.holm.ID, Account: 999_999})
	check(t, w.skerry.Issue(t.Context(), 2*treasuryLimit))
	w.cutOff(w.skerry)
	console := w.console(t, "skerry-treasurer")
	console.see("Treasury")
	console.goTo("sign-in")
	console.signIn(w.KeyFile("skerry-registrar-1"))
	console.see("Members")

	console.previewPayroll(spreadsheet(t, fmt.Sprintf("%s,3,Peat\n%s,5,Kelp\n", ann.address, nobody)), "shore")
	console.press("Pay 2 payments")
	console.see("Paid 3.00 KSD. Sent 5.00 KSD to other islands")
	console.reviewTreasuryPayment(nobody, "5000001", "Lighthouse")
	console.press("Propose 1 payment")
	console.see("Proposed.")
	console.goTo("approvals")
	console.pressFirst("Lighthouse")
	console.press("Approve 5,000,001.00")
	console.see("Approved On its way")
	console.goTo("treasury")
	console.see("Kelp On its way")

	w.HealLinks()
	console.await(`if (document.body.innerText.match(/Lighthouse\s+Sent back[^]*Kelp\s+Sent back/)) return true;
		if (document.querySelector(".rows")) dispatchEvent(new Event("hashchange"));
		await new Promise((resolve) => setTimeout(resolve, 500))`)
	const cannotBeAskedBack = `return [...document.querySelectorAll(".row")].find((row) => row.innerText.includes("Kelp")).querySelector("a") === null`
	console.await(cannotBeAskedBack)
	console.goTo("approvals")
	console.pressFirst("Lighthouse")
	console.see("Sent back 1 payment, 5,000,001.00")

	// The money may come back just after the page has read the history.
	console.beforeEachPage(`{ const real = fetch;
		window.fetch = async (url, options) => {
			const response = await real(url, options);
			if (!response.ok || !url.includes("/history")) return response;
			const page = await response.json();
			return Response.json({ ...page, lines: page.lines.filter(({ kind }) => kind !== "returned") }, response);
		} }`)
	console.goTo("treasury")
	console.see("Kelp Sent back")
	console.await(cannotBeAskedBack)
}

func TestACorrectedRowIsDueOnceTheWrongSumHasComeBack(t *testing.T) {
	w := rough(t) // Another test's run would make its plan stale.
	ann, treasurer := w.openAccount(t, "Ann"), w.console(t, "skerry-treasurer")
	treasurer.see("Treasury")
	treasurer.previewPayroll(spreadsheet(t, ann.address+",500,Nets\n"), ann.address)
	treasurer.press("Pay 1 payment")
	treasurer.see("Paid 500.00")
	ann.orders(order.Refund{Posting: ann.lineOf("Nets"), Amount: 500_00})
	treasurer.previewPayroll(spreadsheet(t, ann.address+",50,Nets\n"), ann.address)
	treasurer.press("Pay 1 payment")
	treasurer.see("Paid 50.00")
	ann.holds(50_00)
}

func TestAPreviewOnAPhoneKeepsNamesWholeAndSaysWhatWasDeclined(t *testing.T) {
	w := rough(t)
	ann, treasurer := w.openAccount(t, "Margarethe Isbister"), w.console(t, "skerry-treasurer")
	check(t, w.skerry.Issue(t.Context(), 2*treasuryLimit))
	treasurer.see("Treasury")
	treasurer.do(chromedp.EmulateViewport(360, 700))
	treasurer.reviewTreasuryPayment(ann.address, "5000002", "Observatory")
	treasurer.press("Propose 1 payment")
	treasurer.see("Proposed.")
	treasurer.goTo("approvals")
	treasurer.pressFirst("Observatory")
	treasurer.press("Withdraw for good")
	treasurer.see("Declined")
	treasurer.reviewTreasuryPayment(ann.address, "5000002", "Observatory")
	treasurer.see("Due 1 payment")
	if lines := treasurer.await(`return document.querySelector(".payments bdi").getClientRects().length`); lines != "1" && lines != "2" {
		t.Errorf("a name of two words takes %s lines", lines)
	}
	treasurer.see("Declined before, in proposal")
}

func TestTheAlarmsTileCountsTheAlarmsOnScreen(t *testing.T) {
	w := rough(t)
	console := w.console(t, "skerry-operator")
	const agrees = `const text = document.body.innerText.replace(/\s+/g, " ");
		return %s.every((code) => text.includes("Alarm " + code)) && text.includes("Alarms " + text.match(/ Alarm \w+, on /g).length + " ")`
	aside := filepath.Join(w.skerry.Nodes[0].DataDir(), "set-aside-1")
	check(t, os.Mkdir(aside, 0o700))
	defer os.Remove(aside)
	console.see("nodes up")
	check(t, w.skerry.Nodes[4].Kill())
	console.await(agrees, []string{"store_set_aside", "node_down"})
	check(t, w.skerry.Nodes[3].Kill())
	check(t, w.skerry.Nodes[2].Kill())
	console.await(agrees, []string{"region_down"})
}

func TestALinkThatIsUpShowsTheAgeOfItsLastMessage(t *testing.T) {
	console := calm(t).console(t, "skerry-operator")
	console.see("Links")
	got := console.await(`const { peers } = await import("/console/panels.js");
		const age = (state) => peers({ peers: [{ title: "Holm", state, last_heard: 1000 }], status: { time: 181_000 } }).rows[1].cells[2].textContent;
		return age("linked") + ", " + age("apart")`)
	if got != "3 min ago, 3 min ago" {
		t.Errorf("just before a cut and just after, the table says %s", got)
	}
}

func TestTheDemosConsoleKeepsAnotherOfficersKey(t *testing.T) {
	w := calm(t)
	console := w.console(t, "skerry-registrar-2")
	console.see("Members")
	got := console.await(`const { here, shelf } = await (await import("/lib/network.js")).Network.load();
		const demo = { regions: [{ name: "skerry", operator: %s, registrar: %s, treasurer: %s }] };
		const { all } = await (await import("/console/officers.js")).officerKeys({ demo, here, shelf });
		return all.filter(({ id }) => here.registrars.includes(id)).length`, w.skerry.Operator, w.skerry.Registrars[0], w.skerry.Treasurer)
	if got != "2" {
		t.Errorf("the console can sign for %s registrars", got)
	}
}

func TestAFinishedRecoveryIsShownAsFinishedAndIsWholeInTheRecord(t *testing.T) {
	w := calm(t)
	una, console := w.openAccount(t, "Una"), w.console(t, "skerry-registrar-1")
	console.see("Members")
	console.freeze(una)
	console.see("before you thaw it")
	phone := filepath.Join(t.TempDir(), "phone.pub")
	check(t, os.WriteFile(phone, []byte(charter.NewSecret().Key().String()), 0o600))
	for _, registrar := range []string{"skerry-registrar-1", "skerry-registrar-2"} {
		w.run(t, "account", "hand-over", "--as", registrar, una.address, phone)
	}
	console.reload()
	console.see("It has been recovered since it was frozen")
	console.lacks("before you thaw it")
	console.press("Thaw the account")
	console.see("Freeze the account")
	console.goTo("record")
	console.see("Froze Una "+una.address, "Began a recovery Una "+una.address, "Gave a new key to Una "+una.address, " and registrar ", "Thawed Una "+una.address)
}

func TestAskBackOpensTheRowThatWasChosenAmongEqualOnes(t *testing.T) {
	w := rough(t) // Another test's run would make its plan stale.
	ann, treasurer := w.openAccount(t, "Ann"), w.console(t, "skerry-treasurer")
	w.run(t, "payroll", "--as", "skerry-treasurer", "--yes", "--run", ann.address, spreadsheet(t, fmt.Sprintf("%s,4,Creels\n%[1]s,4,Floats\n", ann.address)))
	treasurer.press("Treasury")
	treasurer.await(`return [...document.querySelectorAll(".row")].find((row) => row.innerText.includes("Creels")).querySelector("a").click() ?? true`)
	treasurer.see("Send the request", ann.address)
	treasurer.lacks("Floats")
	treasurer.see("Creels")
}
