package web_test

import (
	"encoding/csv"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/order"
)

func TestASaleIsPaidOnceRefundedAndDownloaded(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	link := till.charge("12.40", "Herring")
	other := ada.anotherTab()
	for _, scanned := range []tab{ada.tab, other} {
		scanned.open(link)
		scanned.see("Check and pay", "Bram", "Herring")
	}
	for _, scanned := range []tab{ada.tab, other} {
		scanned.press("Pay 12.40")
		scanned.see("Paid 12.40 KSD")
	}
	till.see("Paid 12.40 KSD")
	ada.has(87_60)

	till.reload()
	till.see("Paid 12.40 KSD")
	till.press("Refund")
	till.see("Was paid") // The counter has an amount too.
	till.fill("Amount", "2.40")
	till.press("Give the refund")
	till.see("Refunded 2.40 KSD")
	till.press("Close")
	till.see("10.00 KSD", "1 payment: 12.40", "Refunded: 2.40")
	ada.has(90_00)

	var got []string
	for _, row := range till.download() {
		got = append(got, strings.Join(row[2:5], " "))
	}
	want := []string{"kind amount balance", "received 100.00 100.00", "received 12.40 112.40", "refund_sent -2.40 110.00"}
	if !slices.Equal(got, want) {
		t.Errorf("the download has %q, want %q", got, want)
	}
}

// memo returns the memo of the sale on the screen.
func (b tab) memo() string { return b.await(`return document.querySelector(".sale bdi").textContent`) }

func TestATillCountsRefundsAgainstASale(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	till.charge("12.40", "Herring")
	memo, sale := till.memo(), till.await(`return location.href`)
	refund := func(amount string) {
		till.pressFirst("Refund")
		till.see("Was paid") // The counter has an amount too.
		till.fill("Amount", amount)
		till.press("Give the refund")
		till.see("Refunded " + amount)
		till.open(sale)
	}
	w.pays(ada, bram, 12_40, memo)
	w.pays(ada, bram, 12_40, memo)
	till.see("Paid 12.40 KSD", "2 payments")

	refund("12.40")
	till.see("Paid 12.40 KSD", "Refunded: 12.40")
	till.lacks("Refund the", "overpaid")
	refund("2.40")
	till.see("Partly refunded 2.40 KSD", "10.00 KSD has been kept")
	refund("10.00")
	till.see("Refunded 12.40 KSD", "Refunded: 24.80")
	till.lacks("Paid")
}

func TestATillCountsARefundThatCrossedToAnotherIsland(t *testing.T) {
	w := calm(t)
	ada, cora := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.holm, "Cora")
	till := cora.till()
	till.charge("15", "Yarn")
	sale := till.await(`return location.href`)
	w.pays(ada, cora, 15_00, till.memo())
	till.press("Refund")
	till.press("Give the refund")
	till.see("Arrived")

	till.beforeEachPage(`new MutationObserver(() => (window.saidPaid ||= document.querySelector(".sale .verdict.good")))
		.observe(document, { childList: true, subtree: true })`)
	till.open(sale)
	till.see("Refunded 15.00 KSD")
	if till.await(`return window.saidPaid ? "yes" : "no"`) == "yes" {
		t.Error("the till said Paid before it had looked up the refund")
	}
}

func TestAStallThatPaysItselfHasSoldNothing(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	link := till.charge("12.40", "Herring")
	w.pays(bram, bram, 12_40, till.memo())
	w.pays(ada, bram, 1, "a later line")
	till.see("a later line")
	till.lacks("Paid", "2 payments")
	bram.open(link)
	bram.see("That is your own account")
}

func TestATillThatHearsNothingStopsSayingLive(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	till.flakyNetwork()
	till.reload()
	till.charge("12.40", "Herring")
	till.setNetwork("silent")
	w.pays(ada, bram, 12_40, till.memo())
	till.linger(4 * time.Second) // The page's own timers fire in order, however slow the machine.
	till.lacks("Live", "Waiting for payment")
	till.see("Reconnecting", "may be missing")
	till.setNetwork("")
	till.see("Live", "Paid 12.40 KSD")
}

func TestOneWrongClockLeavesTheTakingsAlone(t *testing.T) {
	w := rough(t)
	node := w.skerry.Nodes[0] // The till's own
	papers := must(home.Open(node.Home))(t)
	papers.Config.Rehearsal = true
	check(t, papers.Save())
	check(t, node.Stop())
	check(t, w.Start(t.Context()))
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	operator := node.Client().As(w.skerry.Operator)
	check(t, operator.SetClockSkew(t.Context(), 48*time.Hour))
	defer operator.SetClockSkew(t.Context(), 0)

	till := bram.till()
	till.beforeEachPage(`{ const now = Date.now; Date.now = () => now() + 400 * 864e5 }`)
	till.reload()
	till.see("Live", "Takings")
	w.pays(ada, bram, 12_40, "")
	till.see("1 payment: 12.40")
}

// download returns the rows of the file that the till offers to save.
func (b tab) download() [][]string {
	b.await(`return (URL.createObjectURL = (file) => ((window.saved = file), "#"))`)
	b.press("Download")
	return must(csv.NewReader(strings.NewReader(b.await(`return saved.text()`))).ReadAll())(b.T)
}

func TestASaleSurvivesTheLeaderKilledMidPayment(t *testing.T) {
	w := rough(t)
	leader := must(w.skerry.Leader(t.Context()))(t)
	// Both pages come from the node that will die.
	origin := w.origin(w.skerry, leader)
	ada, bram := w.enrolAt(t, w.skerry, origin, "Ada"), w.enrolAt(t, w.skerry, origin, "Bram")
	till := bram.till()
	ada.open(till.charge("20", "Lobster"))
	ada.see("Check and pay")

	// With its followers paused, the leader takes the order and cannot decide it.
	followers := slices.DeleteFunc(slices.Clone(w.skerry.Nodes), func(node *localnet.Node) bool { return node == leader })
	for _, follower := range followers {
		check(t, follower.Pause())
	}
	ada.press("Pay 20.00")
	ada.see("Not confirmed yet")
	check(t, leader.Kill())
	ada.reload()
	ada.see("20.00 KSD")
	ada.lacks("Paid", "Refused")
	till.lacks("Paid")

	for _, follower := range followers {
		check(t, follower.Resume())
	}
	ada.see("Paid 20.00 KSD")
	till.see("Paid 20.00 KSD", "Live", "1 payment: 20.00")
	ada.has(80_00)
	bram.has(120_00)
}

func TestNeitherMoneyInFlightNorTooLittleIsShownAsPaid(t *testing.T) {
	w := rough(t)
	ada, cora, dag := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.holm, "Cora"), w.enrol(t, w.holm, "Dag")
	till := cora.till()
	link := till.charge("15", "Yarn")
	w.cutOff(w.skerry)
	ada.open(strings.Replace(link, cora.origin, ada.origin, 1))
	ada.press("Pay 15.00")
	ada.see("On its way")
	dag.open(strings.Replace(link, "amount=15.00", "amount=0.15", 1))
	dag.press("Pay 0.15")
	till.see("1 payment: 0.15", "Waiting for payment")
	till.lacks("Paid")

	w.HealLinks()
	till.see("Paid 15.00 KSD")
	till.pressFirst("Refund")
	till.press("Give the refund")
	till.see("Arrived")
	till.press("Close")
	till.see("0.15 KSD", "Refunded: 15.00")
	ada.has(100_00)
}

func TestAHostileMemoStaysText(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "<i>Ada</i>"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	memos := map[string]string{ // and how each must appear in the download
		`<img src=x onerror=alert(1)><script>alert(1)</script>`: `<img src=x onerror=alert(1)><script>alert(1)</script>`,
		`=HYPERLINK("http://x","y")`:                            `'=HYPERLINK("http://x","y")`,
		` @SUM(A1)`:                                             `' @SUM(A1)`,
		`-1;+cmd|' /C calc'!A0`:                                 `'-1;'+cmd|' /C calc'!A0`,
		`007`:                                                   `'007`,
		`1/2`:                                                   `'1/2`,
		`March 3`:                                               `'March 3`,
		`1042`:                                                  `1042`,
		`2 oars`:                                                `2 oars`,
		`a",=1+1`:                                               `a",=1+1`,
	}
	for memo := range memos {
		pay := order.Pay{To: must(w.Charter.ParseAddress(bram.address))(t), Amount: 1, Memo: memo}
		must(ada.ledger.Send(t.Context(), ada.account, order.NewID(), pay))(t)
	}
	for memo := range memos {
		bram.see(memo)
		till.see(memo)
	}
	for _, page := range []tab{ada.tab, bram.tab, till} {
		page.await(`return !document.querySelector("main :is(img, script, i)")`)
	}
	rows := till.download()
	for _, want := range memos {
		if !slices.ContainsFunc(rows, func(row []string) bool { return row[7] == want }) {
			t.Errorf("no memo in the download is %q: %q", want, rows)
		}
	}
}

func TestAMemoDoesNotReverseTheSumRefundedBesideIt(t *testing.T) {
	w := calm(t)
	mallory, bram := w.enrol(t, w.skerry, "Mallory"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	w.pays(mallory, bram, 95_00, "Oars\u2069\u202e") // It closes the isolate that it is put in, and turns the rest round.
	till.press("Refund")
	till.see("Was paid") // The counter has an amount too.
	till.fill("Amount", "90.10")
	till.press("Give the refund")
	till.see("Refunded")
	till.press("Close")
	till.see("90.10 refunded")
	seen := till.await(`const text = document.querySelector(".row .badge").firstChild, range = new Range();
		const left = (i) => (range.setStart(text, i), range.setEnd(text, i + 1), range.getBoundingClientRect().left);
		return [...text.data].map((sign, i) => [left(i), sign]).sort((a, b) => a[0] - b[0]).map(([, sign]) => sign).join("")`)
	if seen != "90.10 refunded" {
		t.Errorf("from left to right the till shows %q", seen)
	}
}

// daysPass has each later page of a till work out its midnight two days late, as it would once they had passed.
func (b tab) daysPass() {
	b.beforeEachPage(`{ const setHours = Date.prototype.setHours;
		Date.prototype.setHours = function (...time) { return setHours.apply(this, time) + 2 * 864e5 } }`)
}

func TestATillReloadedAfterMidnightKnowsThatItsSaleIsPaid(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	till.charge("12.40", "Herring")
	w.pays(ada, bram, 12_40, till.memo())
	for range 2 * client.Screenful {
		w.pays(ada, bram, 1, "")
	}
	till.daysPass()
	till.beforeEachPage(`new MutationObserver(() => (window.saidWaiting ||= document.body?.innerText.includes("Waiting for payment")))
		.observe(document, { childList: true, subtree: true })`)
	till.reload()
	till.see("Live", "No payments yet today")
	till.await(`return window.saidWaiting || document.querySelector(".sale .verdict.good")`)
	if till.await(`return window.saidWaiting ? "yes" : "no"`) == "yes" {
		t.Errorf("the till waited for a payment that it has had:\n%s", till.text())
	}
}

func TestATillDoesNotCallASaleRefundedBeforeItHasReadAllItsPayments(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	till.charge("5", "Oars")
	memo, sale := till.memo(), till.await(`return location.href`)
	w.pays(ada, bram, 5_00, memo)
	for range client.Screenful {
		w.pays(ada, bram, 1, "")
	}
	w.pays(ada, bram, 5_00, memo)
	till.see(payments(client.Screenful + 2))
	till.pressFirst("Refund")
	till.press("Give the refund")
	till.see("Refunded 5.00")

	till.beforeEachPage(`{ const real = fetch, released = new Promise((resolve) => (window.release = resolve));
		window.fetch = async (url, options) => (url.includes("/history") && (await released), real(url, options)) }`)
	till.open(sale)
	if said := till.await(`return document.querySelector(".sale .verdict").innerText`); !strings.Contains(said, "Checking") {
		t.Errorf("with the first payment unread, the till says %q", said)
	}
	till.await(`release(); return true`)
	till.see("Paid 5.00")
}

func TestATillThatHasLostItsFeedDoesNotCallASaleRefunded(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	till.flakyNetwork()
	till.reload()
	till.charge("5", "Oars")
	memo, sale := till.memo(), till.await(`return location.href`)
	w.pays(ada, bram, 5_00, memo)
	till.see("Paid 5.00")
	till.press("Refund")
	till.press("Give the refund")
	till.see("Refunded 5.00")
	till.open(sale)
	till.see("Refunded 5.00")

	till.setNetwork("down")
	w.pays(ada, bram, 5_00, memo)
	till.see("Reconnecting")
	till.lacks("Refunded 5.00")
	till.setNetwork("")
	till.see("Paid 5.00")
}

// The feed here stays live and holds its lines back, as does that of a node which has just lost its region.
func TestATillAsksTheRegionBeforeItCallsASaleRefunded(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	till.beforeEachPage(`{ const real = fetch;
		window.fetch = async (url, options) => {
			if (url.includes("/live") && window.holding) throw new TypeError();
			const response = await real(url, options);
			if (!url.includes("/live")) return response;
			const held = [];
			return new Response(response.body.pipeThrough(new TransformStream({
				start: (out) => url.includes("standby") || (window.breakFeed = () => out.error(new TypeError())),
				transform(piece, out) {
					held.push(piece);
					if (window.holding) out.enqueue(new TextEncoder().encode(":\n\n"));
					else for (const piece of held.splice(0)) out.enqueue(piece);
				},
			})), response);
		} }`)
	till.reload()
	till.charge("5", "Oars")
	memo, sale := till.memo(), till.await(`return location.hash`)
	paysAndIsRefunded := func() {
		till.await(`window.holding = false; return true`)
		till.see("Paid 5.00")
		till.press("Refund")
		till.press("Give the refund")
		till.see("Refunded 5.00")
		till.await(`return (location.hash = %s)`, sale)
		till.see("Refunded 5.00", "Takings")
	}
	w.pays(ada, bram, 5_00, memo)
	paysAndIsRefunded()
	if !strings.Contains(till.text(), "As the ledger stood at") {
		t.Error("the till does not say when the sale stood refunded")
	}

	till.press("Next sale")
	till.see("New sale")
	till.await(`return (window.holding = true)`)
	w.pays(ada, bram, 5_00, memo)
	till.await(`return (location.hash = %s)`, sale)
	till.await(`return document.querySelector(".sale")`)
	till.linger(time.Second)
	if strings.Contains(till.text(), "Refunded 5.00") {
		t.Error("a screen that was opened after the second payment calls the sale refunded")
	}

	paysAndIsRefunded()
	said := till.await(`window.holding = true; breakFeed();
		await new Promise((resolve) => setTimeout(resolve, 500));
		return ` + pageText)
	if strings.Contains(said, "Refunded 5.00") {
		t.Error("a till that knows its feed to be broken calls the sale refunded")
	}
}

// The correction that makes a forgotten payment good has its amount, and not its memo. Here a payment's line is made to look like one.
func TestATillDoesNotWaitForASaleThatACorrectionMayHavePaid(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	till.charge("20", "Oars")
	till.await(`const parse = JSON.parse;
		return (JSON.parse = (text) => {
			const data = parse(text);
			if (data?.memo !== "a correction") return data;
			window.corrected = true;
			return { ...data, kind: "corrected" };
		})`)
	w.pays(ada, bram, 20_00, "a correction")
	till.await(`return window.corrected`)
	till.lacks("Waiting for payment")
	till.see("It may be for this sale")
	till.press("Back to the till")
	// A till's idea of the region's time lags by as long as its last answer took to come.
	till.await(`const { Clock } = await import("/lib/clock.js");
		const now = Clock.prototype.now;
		return (Clock.prototype.now = function () { return now.call(this) - 60e3 })`)
	till.charge("20", "More oars")
}

// Payments' lines are made to look like a sale's import, the credit of its forgotten twin, and the adjustment that returns the import.
func TestATillDoesNotCallASaleRefundedWhoseDuplicateAnAdjustmentReturned(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	till.charge("20", "Oars")
	till.await(`const parse = JSON.parse;
		Response.prototype.json = async function () { return JSON.parse(await this.text()) };
		return (JSON.parse = (text) => parse(text, (_, line) => {
			if (line?.memo === "twin") return { ...line, kind: "corrected", corrects: { export: "3-1-0", counterparty: line.counterparty } };
			if (line?.memo === "adjusted") return { ...line, kind: "exported", purpose: "adjustment", amount: -line.amount, about: { payment: "2-1-0" } };
			return line?.memo?.startsWith("#") && line.seq ? { ...line, kind: "imported", export: "2-1-0" } : line;
		}))`)
	w.pays(ada, bram, 20_00, till.memo()[strings.Index(till.memo(), "#"):])
	w.pays(ada, bram, 20_00, "twin")
	till.see("Paid 20.00 KSD")
	w.pays(ada, bram, 20_00, "adjusted")
	if said := till.await(`return document.querySelector(".sale").innerText.match(/Refunded|May be paid by a correction/)?.[0]`); said == "Refunded" {
		t.Error("the till calls the sale refunded, though the stall has kept its price")
	}
}

// The correction that charges a forgotten refund does not name its payment. Here a payment's line is made to look like one.
func TestATillDoesNotCallASalePaidThatACorrectionMayHaveTakenBack(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	till.charge("20", "Oars")
	till.await(`const parse = JSON.parse;
		return (JSON.parse = (text) => {
			const data = parse(text);
			if (!/^(export|repaid) /.test(data?.memo)) return data;
			window.corrected = true;
			return { ...data, kind: "corrected", purpose: data.memo.startsWith("export") ? "refund" : "correction", amount: -data.amount };
		})`)
	w.pays(ada, bram, 20_00, till.memo())
	w.pays(ada, bram, 5_00, ledger.RepaymentMemo)
	till.await(`return window.corrected`)
	till.see("Paid 20.00 KSD")
	w.pays(ada, bram, 20_00, order.ExportCorrection{Remedy: order.ChargePayer, Peer: 2}.Memo(1))
	till.see("May have been taken back", "Corrections have charged 20.00 KSD today")
	till.lacks("Paid")

	till.press("Next sale")
	till.charge("20", "More oars")
	w.pays(ada, bram, 20_00, till.memo())
	till.see("Paid 20.00 KSD")
}

func TestAnOpenTillStartsAfreshOnceItsNewestLineIsGone(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	w.pays(ada, bram, 1_00, "kept")
	// The first feed has one line more than the region, as if it had been read before a rollback.
	till.beforeEachPage(`{ const real = fetch;
		window.fetch = async (url, options) => {
			const response = await real(url, options);
			if (!url.includes("/live?quiet")) return response;
			window.rolledBack ||= url.includes("after=");
			if (window.rolledBack || !response.ok) return response;
			let text = "", last;
			for await (const piece of response.body.pipeThrough(new TextDecoderStream()))
				if ((last = /data: (.*"kept".*)\n\n/.exec((text += piece)))) break;
			const line = JSON.parse(last[1]), lost = { ...line, seq: line.seq + 1, memo: "lost" };
			return new Response(text.slice(0, last.index) + last[0] + "data: " + JSON.stringify(lost) + "\n\n:\n\n", response);
		} }`)
	till.reload()
	till.await(`return window.rolledBack`)
	till.see("Live", "1 payment: 1.00")
	w.pays(ada, bram, 4_00, "new")
	till.see("2 payments: 5.00")
}
