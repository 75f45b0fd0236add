package web_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// treasuryLimit is more than all the other tests spend together.
const treasuryLimit charter.Amount = 5_000_000_00

func (b tab) previewPayroll(path, run string) {
	b.Helper()
	b.await(`location.hash = "treasury"; return true`)
	b.reload()
	b.fill("Name of the run", run)
	b.drive(b.upload, path)
	b.press("Preview the payroll")
}

func spreadsheet(t *testing.T, rows string) string {
	path := filepath.Join(t.TempDir(), "wages.csv")
	check(t, os.WriteFile(path, []byte(rows), 0o600))
	return path
}

func (m member) holds(want charter.Amount) {
	m.Helper()
	if got := must(m.ledger.Account(m.Context(), m.account))(m.T).Balance; got != want {
		m.Fatalf("the ledger has %d in the account, want %d", got, want)
	}
}

func TestSpendingAboveTheLimitWaitsForASecondOfficerEvenInASplit(t *testing.T) {
	w := rough(t)
	ann, cai := w.enrol(t, w.skerry, "Ann"), w.enrol(t, w.holm, "Cai")
	check(t, w.skerry.Issue(t.Context(), 2*treasuryLimit))
	w.cutOff(w.skerry)
	treasurer, registrar := w.console(t, "skerry-treasurer"), w.console(t, "skerry-registrar-2")

	treasurer.press("Treasury")
	treasurer.see("5,000,000.00 KSD a day")
	treasurer.fill("To", ann.address)
	treasurer.fill("Amount", "7000000")
	treasurer.fill("Memo", "a yacht")
	treasurer.press("Review the payment")
	treasurer.see("Ann", "must approve")
	treasurer.press("Propose 1 payment")
	treasurer.see("Proposed.", "Awaits approval")

	registrar.reload()
	registrar.see("1 waiting")
	registrar.press("Approvals")
	registrar.press("a yacht")
	registrar.see("Ann", "7,000,000.00")
	registrar.press("Decline")
	registrar.see("Declined")
	registrar.lacks("Approve 7")

	file := spreadsheet(t, fmt.Sprintf("Name;Address;Amount;Memo\nAnne;%s;6.000.000,00;Harbour\nCai;%s;5,00;Rope\n", ann.address, cai.address))
	treasurer.previewPayroll(file, "works")
	treasurer.see("listed as Anne")
	treasurer.press("Propose 2 payments, 6,000,005.00")
	treasurer.see("Awaits approval 2 payments")
	treasurer.await(`location.hash = "approvals"; return true`)
	treasurer.pressFirst("wages.csv")
	treasurer.see("You made this proposal")
	treasurer.lacks("Approve 6")
	ann.holds(100_00)

	registrar.await(`location.hash = "approvals"; return true`)
	registrar.pressFirst("wages.csv")
	registrar.see("Ann", "6,000,000.00", "Waiting 2 payments, 6,000,005.00", "cannot be checked from here")
	registrar.look("approval")
	registrar.press("Approve 6,000,005.00")
	registrar.see("Approved 2 payments")
	ann.holds(6_000_100_00)
	treasurer.previewPayroll(file, "works")
	treasurer.see("Paid 1 payment", "On its way 1 payment")
	w.HealLinks()
	cai.see("105.00 KSD")
}

func TestAPayrollThatIsCutShortIsResumedAndPaysEachRowOnce(t *testing.T) {
	w := rough(t)
	ann, cai := w.enrol(t, w.skerry, "Ann"), w.enrol(t, w.holm, "Cai")
	w.cutOff(w.skerry)
	var rows strings.Builder
	for i := range 2200 {
		payee := map[bool]string{true: ann.address, false: cai.address}[i < 2100]
		fmt.Fprintf(&rows, "%s,0.01,Piece %d\n", payee, i)
	}
	file, treasurer := spreadsheet(t, rows.String()), w.console(t, "skerry-treasurer")
	treasurer.see("Treasury")

	treasurer.previewPayroll(spreadsheet(t, ann.address+",x\n"+cai.address+",0\n"), "May")
	treasurer.see(`Line 1: "x" is not an amount`, `line 2: "0" is nothing to pay`)

	// Two of the three orders arrive, and the second's answer is lost. Then the tab is closed.
	treasurer.previewPayroll(file, "May")
	treasurer.see("Due 2,200 payments, 22.00")
	treasurer.look("payroll")
	treasurer.await(`const real = fetch, orders = new Set(); window.arrived = 0;
		window.fetch = async (url, options) => {
			if (!url.includes("/v1/orders")) return real(url, options);
			if (orders.has(options.body)) return new Promise(() => {}); // A hedge is no new order.
			const isHeard = orders.add(options.body).size <= 1;
			const response = orders.size <= 2 && (await untilTaken(real)(url, { ...options, signal: null }));
			window.arrived += Boolean(response);
			return isHeard ? response : new Promise(() => {});
		};
		return true`)
	treasurer.press("Pay 2,200 payments")
	treasurer.await(`return window.arrived === 2`)
	treasurer.previewPayroll(file, "May")
	treasurer.see("Already paid or proposed")
	treasurer.press("Pay the remaining")
	treasurer.see("Paid 2,100 payments, 21.00", "On its way 100 payments, 1.00")
	treasurer.lacks("Due")
	ann.holds(121_00)

	if said, err := w.command("payroll", "--as", "skerry-treasurer", "--yes", "--run", "May", file); err == nil || !strings.Contains(string(said), "already paid 2200") {
		t.Errorf("the command line says %s", said)
	}
	w.HealLinks()
	cai.see("101.00 KSD")
}

func TestATypedPaymentOfTheSameSumIsPaidOnlyIfTheTreasurerSaysSo(t *testing.T) {
	w := calm(t)
	ann, treasurer := w.enrol(t, w.skerry, "Ann"), w.console(t, "skerry-treasurer")
	review := func(memo string) {
		treasurer.await(`location.hash = "treasury"; return true`)
		treasurer.reload()
		treasurer.fill("To", ann.address)
		treasurer.fill("Amount", "7")
		treasurer.fill("Memo", memo)
		treasurer.press("Review the payment")
	}
	treasurer.see("Treasury")
	review("rope")
	treasurer.press("Pay 1 payment")
	treasurer.see("Paid 7.00")
	review("more rope")
	treasurer.see("May have been paid", "Earlier: 7.00")
	treasurer.lacks("Pay 1 payment")
	treasurer.press("It is the same payment: skip")
	treasurer.see("Skipped")
	treasurer.lacks("Pay 1 payment")
	treasurer.press("Check the rows again")
	treasurer.press("It is a second payment: count as due")
	treasurer.press("Pay 1 payment")
	treasurer.see("Paid 7.00")
	ann.holds(114_00)
	review("more rope")
	treasurer.see("May have been paid", "“more rope”")
	treasurer.lacks("Pay 1 payment")
	treasurer.press("It is a second payment: count as due")
	treasurer.press("Pay 1 payment")
	treasurer.see("Paid 7.00")
	ann.holds(121_00)
}

func TestAMistakenPaymentIsAskedBackAndReturned(t *testing.T) {
	w := calm(t)
	ann, bo := w.enrol(t, w.skerry, "Ann"), w.enrol(t, w.skerry, "Bo")
	w.pays(ann, bo, 1, "Paid by mistake. Please return 77.00 KSD. Ref "+order.NewID().String())
	w.pays(ann, bo, 40_00, "rent")
	bo.open("about:blank")
	ann.press("Paid\nrent")
	ann.press("Paid by mistake?")
	ann.press("Send the request")
	ann.see("Asked")
	for range 20 { // More than a feed begins with.
		w.treasuryPays(bo, 1, "later")
	}

	bo.open(bo.origin + "/wallet")
	bo.see("Ann asks you to return 40.00 KSD")
	bo.lacks("asks you to return 77.00")
	bo.press("See the request")
	bo.see("rent")
	bo.look("give-back")
	bo.press("Return it")
	bo.see("Returned")
	bo.press("Close")
	bo.see("Refund given")
	bo.stopSeeing("asks you to return")
	ann.holds(99_98)
}

func TestAPaymentToAnotherIslandIsAskedBackAndThePayeeMayKeepIt(t *testing.T) {
	w := calm(t)
	ann, cai := w.requestAbroad(t)
	cai.press("See the request")
	cai.press("Keep it")
	cai.see("130.01 KSD")
	cai.lacks("asks you to return")

	cai.orders(order.Refund{Posting: cai.lineOf("wool"), Amount: 10_00})
	cai.see("120.01 KSD")
	cai.pressFirst("Received")
	cai.press("See the request")
	cai.see("20.00 KSD")
	cai.press("Return it")
	ann.open(ann.origin + "/wallet")
	ann.see("99.99 KSD")
}

// lineOf returns the number of the first line with a memo.
func (m member) lineOf(memo string) uint64 {
	lines := must(m.ledger.History(m.Context(), m.account, client.HistoryQuery{}))(m.T).Lines
	return lines[slices.IndexFunc(lines, func(line client.Line) bool { return line.Memo == memo })].Seq
}

func TestATreasuryAsksForAPaymentBackAndReturnsOne(t *testing.T) {
	w := calm(t)
	ann, treasurer := w.enrol(t, w.holm, "Ann"), w.newDevice(t)
	w.run(t, "pay", "--as", "holm-treasurer", ann.address, "12", "--memo", "wrong Ann")
	treasurer.open(w.front(w.holm) + "/console")
	treasurer.signIn(w.KeyFile("holm-treasurer"))
	treasurer.press("Treasury")
	treasurer.await(`return [...document.querySelectorAll(".row")].find((row) => row.innerText.includes("wrong Ann")).querySelector("a").click() ?? true`)
	treasurer.press("Send the request")
	ann.press("See the request")
	ann.press("Return it")
	ann.see("Returned")
	ann.press("Close")
	ann.see("100.01 KSD")

	must(ann.ledger.Send(t.Context(), ann.account, order.NewID(), order.Pay{To: charter.Address{Region: w.holm.ID}, Amount: 9_00}))(t)
	ann.press("Paid")
	ann.press("Paid by mistake?")
	ann.press("Send the request")
	ann.see("Asked")
	treasurer.await(`location.hash = "treasury"; return true`)
	treasurer.see("Ann asks for 9.00 KSD back")
	treasurer.press("See the request")
	treasurer.press("Return it")
	treasurer.see("Returned.")
	ann.holds(100_00)
}

func TestTheMemoOfAReturnDoesNotMakeACentOne(t *testing.T) {
	w := calm(t)
	left := w.enrol(t, w.skerry, "Ann").await(`const { claimOn, returnMemo, standingIn } = await import("/lib/mistakes.js");
		const payment = { seq: 1, kind: "paid", purpose: "payment", amount: -120, counterparty: "bo", order: "ab" }, claim = claimOn(payment);
		const refund = (amount, memo) => ({ seq: 2, kind: "refund_received", amount, counterparty: "bo", memo, purpose: memo ? "return" : "refund", about: { payment: "ab", amount: 120 } });
		const left = (...refunds) => standingIn([payment, ...refunds], claim, "payer").left;
		return [left(refund(1, returnMemo(claim))), left(refund(50), refund(70, returnMemo(claim)))].join()`)
	if left != "119,0" {
		t.Errorf("a cent, and a return of the rest after a refund, leave %s", left)
	}
}
