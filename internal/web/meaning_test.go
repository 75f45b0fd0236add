package web_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func TestALoadShowsOnceThoughItsIslandGoesOutOfReachBeforeItsHistoryIsRead(t *testing.T) {
	w := rough(t)
	ada := w.memberWithALoadAtSea(t)
	ada.open(ada.origin + "/wallet#contacts")
	sail(t, w.skerry, w.holm) // Skerry still has it as pending.
	ada.beforeEachPage(`{ const real = fetch;
		window.fetch = (url, options) => {
			if (!url.includes("holm.") || window.isNear) return real(url, options);
			window.isGone ||= url.includes("/history");
			return window.isGone ? Promise.reject(new TypeError()) : real(url, options);
		} }`)
	ada.open(ada.origin + "/wallet")
	ada.see("To Holm", "Holm Out of reach. What is on its way may have arrived")
	ada.sumsAre("60.00", "40.00")

	ada.await(`return (window.isNear = true)`)
	ada.see("Holm Ready to spend there 40.00", "Sent arrived")
	ada.sumsAre("60.00", "40.00")
}

func TestAStatementTellsAPursesLoadFromAPaymentToItsIslandsTreasury(t *testing.T) {
	w := calm(t)
	ada := w.enrol(t, w.skerry, "Ada")
	treasury := charter.Address{Region: w.holm.ID}
	ada.orders(order.LoadPurse{Region: w.holm.ID, Amount: 40_00})
	ada.orders(order.Pay{To: treasury, Amount: 1_00})
	ada.open(ada.origin + "/wallet#search?first=2020-01-01")
	ada.see("Closing balance 59.00")
	rows := ada.download()
	party := slices.Index(rows[0], "counterparty")
	if load, dues := rows[len(rows)-2][party], rows[len(rows)-1][party]; load != "purse on holm" || dues != w.Charter.FormatAddress(treasury) {
		t.Errorf("the load went to %q, and the dues to %q", load, dues)
	}
}

func TestARemovedDeviceDoesNotCallARefundedSalePaid(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	link := bram.till().charge("12.40", "Herring")
	ada.open(link)
	ada.press("Pay 12.40")
	ada.see("Paid 12.40 KSD")
	bram.orders(order.Refund{Posting: bram.newestLine(), Amount: 12_40})
	// Its receipt is read just before it is removed, and its history just after.
	ada.beforeEachPage(`{ const real = fetch;
		window.fetch = (url, options) => url.includes("/history?")
			? Promise.resolve(Response.json({ answer: "not_now", code: "forbidden", detail: "removed" }, { status: 403 })) : real(url, options) }`)
	ada.open("about:blank")
	ada.open(link)
	ada.see("cannot see whether the shop has given that back")
	ada.lacks("Paid 12.40")
}

func TestARemovedDevicesReceiptOfASaleHasAFinalWord(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.open(bram.till().charge("12.40", "Herring"))
	ada.press("Pay 12.40")
	ada.see("Paid 12.40 KSD")
	ada.beforeEachPage(`{ const real = fetch;
		window.fetch = (url, options) => url.includes("/v1/accounts/") && /\/(history\?|orders\/)/.test(url)
			? Promise.resolve(Response.json({ answer: "not_now", code: "forbidden", detail: "removed" }, { status: 403 })) : real(url, options) }`)
	ada.reload()
	ada.see("cannot see whether the shop has given that back")
}

func TestATillCountsItsReferencesAcrossReloads(t *testing.T) {
	w := calm(t)
	bram := w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	till.beforeEachPage(fmt.Sprintf(`Date.now = () => %d`, time.Now().UnixMilli()))
	var references []uint32
	for range 3 {
		till.open("about:blank")
		till.open(bram.origin + "/till")
		till.charge("1", "Bait")
		_, digits, _ := strings.Cut(till.memo(), "#")
		references = append(references, uint32(must(strconv.ParseUint(digits, 16, 32))(t)))
	}
	if references[1] != references[0]+1 || references[2] != references[0]+2 {
		t.Errorf("the references are %x", references)
	}
}

func TestAnAdjustmentThatBringsARefundBackLowersWhatIsShownAsRefunded(t *testing.T) {
	w := calm(t)
	bram := w.enrol(t, w.skerry, "Bram")
	got := bram.await(`return (async () => {
		const [{ readReport }, { refundsOf }, { standingIn }] = await Promise.all(["/till/report.js", "/wallet/sale.js", "/lib/mistakes.js"].map((file) => import(file)));
		const accountWith = (lines) => ({ address: "own", ask: async (path) => ({ lines: lines.filter(({ seq }) => !(seq >= new URLSearchParams(path).get("before") && path.includes("before="))).toReversed() }) });
		const numbered = (...lines) => lines.map((line, i) => ({ seq: i + 1, time: 1, balance: 0, counterparty: "holm-7-abcd", ...line }));
		const about = { payment: "2-1-0" };
		const stalls = numbered(
			{ kind: "imported", purpose: "payment", amount: 15, export: about.payment },
			{ kind: "exported", purpose: "refund", amount: -10, refunds: 1 },
			{ kind: "corrected", purpose: "refund", amount: -10, about, corrects: { export: "1-2-0", counterparty: "holm-7-abcd" } },
			{ kind: "refund_received", purpose: "adjustment", amount: 10, about });
		const buyers = numbered(
			{ kind: "exported", purpose: "payment", amount: -15, export: about.payment },
			{ kind: "refund_received", purpose: "refund", amount: 10, about },
			{ kind: "refund_received", purpose: "refund", amount: 10, about },
			{ kind: "exported", purpose: "adjustment", amount: -10, about });
		const report = await readReport({ account: accountWith(stalls), items: { recall() {} }, isSale: ({ purpose }) => purpose === "payment" }, {});
		const { left } = standingIn(stalls, { party: "holm-7-abcd", amount: 15, reference: about.payment }, "payee");
		return [report.givenBack(1), await refundsOf(accountWith(buyers), { time: 1, export: about.payment }), left].join();
	})()`)
	if got != "10,10,5" {
		t.Errorf("the till and the wallet have this refunded, and this left: %s", got)
	}
}
