package web_test

import (
	"encoding/hex"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/order"
)

// snapshotSkerry copies the nodes' homes, and returns a function that puts the copies back.
func (w *world) snapshotSkerry(t *testing.T) (rollBack func()) {
	copies := t.TempDir()
	check(t, w.skerry.KillAll())
	for _, node := range w.skerry.Nodes {
		must(exec.Command("cp", "-a", node.Home, copies).Output())(t)
	}
	check(t, w.Start(t.Context()))
	return func() {
		check(t, w.skerry.KillAll())
		for _, node := range w.skerry.Nodes {
			check(t, os.RemoveAll(node.Home))
			check(t, os.RemoveAll(node.RunDir()))
			check(t, os.Rename(filepath.Join(copies, filepath.Base(node.Home)), node.Home))
		}
		check(t, w.Start(t.Context()))
	}
}

// correctSkerry takes the first round of the recovery loop.
func (w *world) correctSkerry(t *testing.T) {
	t.Helper()
	var confirmations []string
	for _, region := range []*localnet.Region{w.skerry, w.holm} {
		witness := w.newDevice(t)
		for _, node := range region.Nodes {
			witness.open(w.origin(region, node) + "/")
			witness.await(`return (await (await fetch("/v1/charter")).json()).regions[0].generation`)
		}
		file := filepath.Join(t.TempDir(), "confirmation")
		w.run(t, "confirm", "--region", region.Name, "--timeout", patience.String(), "-o", file)
		confirmations = append(confirmations, file)
	}
	draft := filepath.Join(t.TempDir(), "draft")
	// It exits 0 only in the round that finds nothing left to do.
	out, _ := w.command(append([]string{"corrections", "skerry", "--reason", "fire", "-o", draft}, confirmations...)...)
	if _, err := os.Stat(draft); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	w.approve(t, draft)
}

func (b tab) closeDay(origin, sales, title string) {
	b.Helper()
	b.open(origin + "/till#close")
	b.see("Close it now", sales)
	b.press("Close it now")
	b.see(title)
}

// keepsClosingsAsOfOld leaves of a till's closings only what the last release saved.
func (b tab) keepsClosingsAsOfOld(stall member) {
	b.Helper()
	b.await(withShelf+`return Boolean(await shelf.update(%s, (all) => all.map(({ bounds, since, time, totals }) => ({ bounds, since, time, totals }))))`, "closings/"+stall.address)
}

// These share a world, since no other test could share one that forgets.
func TestATillKnowsLostLinesFromThoseThatTookTheirNumbers(t *testing.T) {
	w := must(newWorld())(t)
	t.Cleanup(func() { w.Close() })
	t.Run("after a rollback", func(t *testing.T) {
		ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
		till := bram.till()
		dag := w.enrol(t, w.skerry, "Dag")
		oldTill := dag.till()
		w.pays(ada, bram, 1_00, "tar")
		rollBack := w.snapshotSkerry(t)
		w.pays(ada, dag, 2_00, "nets")
		oldTill.closeDay(dag.origin, "1 payment 2.00", "Closing 1")
		oldTill.keepsClosingsAsOfOld(dag)
		oldTill.closeDay(dag.origin, "0 payments 0.00", "Closing 2")
		oldTill.keepsClosingsAsOfOld(dag)
		w.pays(ada, bram, 5_00, "oars")
		till.closeDay(bram.origin, "2 payments 6.00", "Closing 1")
		till.press("Back to the till")
		for _, page := range []tab{till, bram.tab} {
			page.see("oars")
			page.setHidden(true)
		}
		rollBack()
		w.pays(ada, bram, 5_00, "rope")
		for _, page := range []tab{till, bram.tab} {
			page.setHidden(false)
			page.see("rope")
			page.lacks("oars")
		}
		till.closeDay(bram.origin, "1 payment 5.00", "Closing 2")
		till.open(bram.origin + "/till#closing?number=1")
		till.press("Download")
		till.see("A restore has forgotten")

		w.pays(ada, dag, 3_00, "hooks")
		oldTill.closeDay(dag.origin, "1 payment 3.00", "Closing 3")
	})
	t.Run("refund forms and requests after a rollback", func(t *testing.T) {
		ada, bram, dag := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram"), w.enrol(t, w.skerry, "Dag")
		paysByMistake := func(payer member) {
			id := order.NewID()
			must(payer.ledger.Send(t.Context(), payer.account, id, order.Pay{To: must(w.Charter.ParseAddress(bram.address))(t), Amount: 5_00}))(t)
			w.pays(payer, bram, 1, "Paid by mistake. Please return 5.00 KSD. Ref "+id.String())
		}
		till := bram.till()
		rollBack := w.snapshotSkerry(t)
		paysByMistake(ada)
		till.press("Refund")
		till.see("Was paid", ada.address)
		bram.see("Ada asks you to return")
		bram.press("See the request")
		bram.see("Paid you", ada.address)
		rollBack()
		paysByMistake(dag)
		for button, page := range map[string]tab{"Give the refund": till, "Return it": bram.tab} {
			page.press(button)
			page.see("no longer has that payment")
		}
		dag.has(94_99)
		bram.open(bram.origin + "/wallet")
		bram.see("Dag asks you to return")
		bram.lacks("Ada asks")
	})
	t.Run("the console's return and a signed refund after a rollback", func(t *testing.T) {
		ada, bram, dag := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram"), w.enrol(t, w.skerry, "Dag")
		paysBoth := func(payer member) {
			w.pays(payer, bram, 3_00, "oars")
			treasury, id := charter.Address{Region: w.skerry.ID}, order.NewID()
			must(payer.ledger.Send(t.Context(), payer.account, id, order.Pay{To: treasury, Amount: 5_00}))(t)
			payer.orders(order.Pay{To: treasury, Amount: 1, Memo: "Paid by mistake. Please return 5.00 KSD. Ref " + id.String()})
		}
		till := bram.till()
		rollBack := w.snapshotSkerry(t)
		paysBoth(ada)
		console := w.console(t, "skerry-treasurer")
		console.press("Treasury")
		console.press("See the request")
		console.see("Return it", ada.address)
		till.press("Refund")
		till.see("Was paid", ada.address)
		till.await(`const real = fetch;
			return (window.fetch = (url, options) => url.includes("/v1/orders") ? ((window.sent ??= options.body), Promise.reject(new TypeError())) : real(url, options))`)
		till.press("Give the refund")
		inDoubt := must(hex.DecodeString(till.await(`return window.sent && (await import("/lib/bytes.js")).toHex(sent)`)))(t)
		rollBack()
		paysBoth(dag)
		refund := must(order.Parse(inDoubt))(t).Order
		refund.NotAfter, refund.Era = 0, 0 // A slow rollback would outlast it.
		if _, err := bram.ledger.Submit(t.Context(), must(refund.Sign(bram.secret))(t)); client.CodeOf(err) != "not_refundable" {
			t.Errorf("the till's refund was answered with %v", err)
		}
		console.press("Return it")
		console.see("no longer has that payment")
		dag.has(91_99)
	})
	t.Run("after wrong clocks and a restore", func(t *testing.T) {
		ada, bram, cai := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram"), w.enrol(t, w.holm, "Cai")
		till := bram.till()
		w.pays(ada, bram, 1_00, "tar")
		till.closeDay(bram.origin, "1 payment 1.00", "Closing 1")
		dag := w.enrol(t, w.skerry, "Dag")
		oldTill := dag.till()
		w.run(t, "backup", "make", "--allow-own-disk", "--region", "skerry", "backup")
		w.pays(cai, dag, 4_00, "yarn")
		oldTill.see("yarn")
		oldTill.closeDay(dag.origin, "1 payment 4.00", "Closing 1")
		oldTill.keepsClosingsAsOfOld(dag)
		oldTill.open("about:blank")
		cai.review(bram.address, "7", "wool")
		cai.press("Pay 7.00")
		cai.see("Arrived")
		w.restartWithClocks(t, w.skerry, 400*24*time.Hour)
		w.pays(ada, bram, 3_00, "oars")
		till.closeDay(bram.origin, "Closing balance 111.00", "Closing 2")
		ada.open("about:blank")
		w.restartWithClocks(t, w.skerry, 0)
		fence := w.restoreSkerry(t, "backup")
		w.decree(t, "amend", "skerry", "--restart", "--fence", fence, "--destroyed")
		w.decree(t, "reconcile", "skerry", "--fence", fence)
		ada.review(bram.address, "5", "rope")
		ada.press("Pay 5.00")
		ada.see("Paid 5.00")
		till.closeDay(bram.origin, "1 payment 5.00", "Closing 3")

		ada.review(dag.address, "1", "bun")
		ada.press("Pay 1.00")
		ada.see("Paid 1.00")
		w.correctSkerry(t)
		till.press("Back to the till")
		till.see("3 payments: 13.00", cai.address)
		till.pressFirst("Refund")
		till.see("Was paid 7.00", "Address "+cai.address)

		// The wool was closed before it was forgotten.
		till.closeDay(bram.origin, "0 payments 0.00", "Closing 4")
		till.downloadAddsUpTo(0)
		oldTill.closeDay(dag.origin, "1 payment 1.00 KSD Refunded 0.00 KSD Takings 1.00 KSD Other money in or out 4.00", "Closing 2")
	})
}

// A feed that opens far behind repeats no line. Here the first feed is made to say what a lost history said.
func TestATillThatIsFarBehindFindsThatItsNewestLineIsNowAnother(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	till.await(`const parse = JSON.parse;
		return (JSON.parse = (text) => {
			const data = parse(text);
			return data?.memo === "oars" && !window.rolledBack ? { ...data, amount: 900 } : data;
		})`)
	w.pays(ada, bram, 5_00, "oars")
	till.see("1 payment: 9.00")
	till.setHidden(true)
	till.await(`return (window.rolledBack = true)`)
	w.handIn(t, w.flood(bram, 300))
	till.setHidden(false)
	till.see("301 payments: 8.00")
}

func TestAFirstClosingAfterMidnightHasTheEveningsSales(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	w.pays(ada, bram, 12_40, "herring")
	till.endDay(bram)
	till.reload()
	till.closeDay(bram.origin, "1 payment 12.40", "Closing 1")
	till.closeDay(bram.origin, "0 payments 0.00", "Closing 2")
}

func TestATillThatIsNewTodayDoesNotCloseYesterdaysSales(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	w.pays(ada, bram, 12_40, "herring")
	till := bram.anotherTab()
	till.endDay(bram)
	w.pays(ada, bram, 2_00, "bun")
	till.open(bram.origin + "/till")
	till.press("Take payments into")
	till.see("Live", "bun")
	till.closeDay(bram.origin, "1 payment 2.00", "Closing 1")
}

func TestAFirstClosingLeavesOutTheDaysBeforeYesterday(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	w.pays(ada, bram, 12_40, "herring")
	till.daysPass()
	till.reload()
	till.closeDay(bram.origin, "0 payments 0.00", "Closing 1")
	w.pays(ada, bram, 2_00, "bun")
	till.closeDay(bram.origin, "1 payment 2.00", "Closing 2")
}
