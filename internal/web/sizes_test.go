package web_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/order"
)

// grouped formats numbers as the pages do.
func grouped(format string, operands ...any) string {
	return message.NewPrinter(language.English).Sprintf(format, operands...)
}

func cents(amount int) string { return grouped("%d.%02d", amount/100, amount%100) }

// measure logs what a step costs. Browsers round the size of their heap, and refresh it seldom, so Chromium itself is asked.
func (w *world) measure(b tab, name string, step func()) {
	b.Helper()
	began := time.Now()
	step()
	took := time.Since(began).Round(10 * time.Millisecond)
	heap := must(chromedp.Call(b.ctx, runtime.GetHeapUsage, struct{}{}))(b.T)
	var peak uint64
	for _, node := range w.skerry.Nodes {
		if process, err := procfs.NewProc(node.PID()); err == nil {
			peak = max(peak, must(process.NewStatus())(b.T).VmHWM)
		}
	}
	b.Logf("%s, at %d members: %v; the page's heap is %.0f MB, and its elements take %.0f MB; the largest peak of a node is %d MB",
		name, *rollSize, took, heap.UsedSize/1e6, heap.EmbedderHeapUsedSize/1e6, peak/1e6)
}

// cutShort presses a button, of whose orders only the first arrives. No answer comes.
func (b tab) cutShort(label string) {
	b.Helper()
	b.await(findControl+`return Boolean(control)`, label)
	b.await(`const real = fetch; let first;
		window.fetch = async (url, options) => {
			if (!url.includes("/v1/orders")) return real(url, options);
			first ??= options.body;
			if (options.body === first && (await real(url, options)).ok) window.arrived = true;
			return new Promise(() => {});
		};
		return true`)
	b.press(label)
	b.await(`return window.arrived`)
}

func (w *world) treasury(t *testing.T) charter.Amount {
	return must(w.skerry.Client().As(w.skerry.Treasurer).Account(t.Context(), charter.Treasury))(t).Balance
}

// dividend enlists members, and returns the rows that pay each a cent.
func (w *world) dividend(t *testing.T, region *localnet.Region, count int) string {
	var rows []byte
	for _, account := range w.enlist(t, region, count) {
		rows = fmt.Appendf(rows, "%s,0.01\n", w.Charter.FormatAddress(charter.Address{Region: region.ID, Account: account}))
	}
	return string(rows)
}

func TestEveryMemberIsPaidADividendOnce(t *testing.T) {
	w := rough(t)
	check(t, w.skerry.Issue(t.Context(), charter.Amount(*rollSize)))
	rows := w.dividend(t, w.skerry, *rollSize)
	w.cutOff(w.skerry)
	file, treasurer := spreadsheet(t, rows), w.console(t, "skerry-treasurer")
	treasurer.see("Treasury")
	left := w.treasury(t) - charter.Amount(*rollSize)
	all := grouped("%d payments, %s", *rollSize, cents(*rollSize))

	w.measure(treasurer, "a payroll's preview", func() {
		treasurer.previewPayroll(file, "dividend")
		treasurer.see("Due " + all)
	})
	treasurer.cutShort("Pay " + all)
	treasurer.previewPayroll(file, "dividend")
	treasurer.see("Already paid or proposed")
	w.measure(treasurer, "paying the rest", func() {
		treasurer.press("Pay the remaining")
		treasurer.see("Paid " + all)
	})
	if got := w.treasury(t); got != left {
		t.Fatalf("the treasury has %d, want %d", got, left)
	}
}

func TestALargePayrollForTwoIslandsIsApprovedDuringASplit(t *testing.T) {
	w, abroad := rough(t), *rollSize/30
	ann, cai := w.enrol(t, w.skerry, "Ann"), w.enrol(t, w.holm, "Cai")
	rows := w.dividend(t, w.skerry, *rollSize) + w.dividend(t, w.holm, abroad)
	file := spreadsheet(t, fmt.Sprintf("%s%s,%d\n%s,0.01\n", rows, ann.address, treasuryLimit/100, cai.address))
	total := int(treasuryLimit) + *rollSize + abroad + 1
	check(t, w.skerry.Issue(t.Context(), charter.Amount(total)))
	w.cutOff(w.skerry)
	treasurer, registrar := w.console(t, "skerry-treasurer"), w.console(t, "skerry-registrar-2")
	treasurer.see("Treasury")
	registrar.see("Approvals")
	left := w.treasury(t) - charter.Amount(total)

	w.measure(treasurer, "previewing and proposing", func() {
		treasurer.previewPayroll(file, "bonus")
		treasurer.press(grouped("Propose %d payments, %s", *rollSize+abroad+2, cents(total)))
		treasurer.see("Proposed.")
	})
	ann.holds(100_00)
	w.measure(registrar, "approving every part", func() {
		for parts := 0; ; parts++ {
			registrar.await(`location.hash = "approvals"; return true`)
			if registrar.await(`return /Nothing is waiting|Waiting for a second/.exec(`+pageText+`)`) == "Nothing is waiting" {
				t.Logf("%d parts, with %d rows abroad", parts, abroad+1)
				return
			}
			registrar.pressFirst("wages.csv bonus")
			registrar.press("Approve ")
			registrar.see("Approved")
		}
	})
	w.measure(treasurer, "reading each row's state", func() {
		treasurer.press("Check the rows again")
		treasurer.see(grouped("Paid %d payments", *rollSize+1), grouped("On its way %d payments", abroad+1))
	})
	ann.holds(100_00 + treasuryLimit)
	if got := w.treasury(t); got != left {
		t.Fatalf("the treasury has %d, want %d", got, left)
	}
	w.HealLinks()
	cai.see("100.01 KSD")
}

// inviteMany leaves invitations open, to names that begin with a word and end with a number.
func (w *world) inviteMany(t *testing.T, word string, count int) {
	registrar := w.skerry.Client().As(w.skerry.Registrars[0])
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(64)
	for i := range count {
		group.Go(func() error {
			_, err := registrar.Send(ctx, charter.Treasury, order.NewID(), order.Invite{Invitation: charter.NewSecret().Key(), Name: fmt.Sprintf("%s %07d", word, i)})
			return err
		})
	}
	check(t, group.Wait())
}

func TestTheDailyJobsAreDoneAmongAllTheMembersDuringASplit(t *testing.T) {
	w := rough(t)
	ann, bo := w.enrol(t, w.skerry, "Ann"), w.enrol(t, w.skerry, "Bo")
	bo.open("about:blank")
	w.enlist(t, w.skerry, *rollSize)
	w.inviteMany(t, ann.address, *rollSize/4)
	// Her mistake lies behind nearly as many lines as a page will read, at the largest size.
	w.pays(ann, bo, 40_00, "rent")
	lines := min(*rollSize/6, 49_900)
	for shares := range slices.Chunk(slices.Repeat([]order.Share{{To: bo.account, Amount: 1, Memo: "a sweet"}}, lines), order.MaxList) {
		must(w.skerry.Client().As(w.skerry.Treasurer).Send(t.Context(), charter.Treasury, order.NewID(), order.PayMany{Shares: shares}))(t)
	}
	w.cutOff(w.skerry)

	operator := w.console(t, "skerry-operator")
	w.measure(operator, "the operator's view", func() {
		operator.seeRegions(`^Skerry \d+ s ago \d+ s ago 5 of 5 (?!Out of reach|Asking)`, "Voe Never")
	})
	operator.open("about:blank")

	w.measure(ann.tab, "asking a payment back", func() {
		ann.press("Paid")
		ann.press("Paid by mistake?")
		ann.press("Send the request")
		ann.await(`return document.querySelector(".verdict.good")`)
	})
	w.measure(bo.tab, grouped("returning it from behind %d lines", lines), func() {
		bo.open(bo.origin + "/wallet")
		bo.press("See the request")
		bo.press("Return it")
		bo.await(`return document.querySelector(".verdict.good")`)
	})
	ann.holds(99_99)

	first, second := w.console(t, "skerry-registrar-1"), w.console(t, "skerry-registrar-2")
	first.press("Members")
	second.press("Members")
	w.measure(first, "a search that every member matches", func() {
		first.find("isbister")
		first.see("These are 50.")
	})

	heir := w.newPhone(t)
	w.measure(second, "handing an account to an heir", func() {
		first.find(ann.address)
		first.aimAt(heir)
		first.press("Hand to an heir")
		first.fill("The heir's name", "Ona")
		first.press("Sign as the first registrar")
		first.see("You have signed")
		second.find(ann.address)
		second.aimAt(heir)
		second.press("Go on with it")
		second.press("Sign as the second registrar")
		heir.press("Yes, use this account")
		heir.see("99.99 KSD")
	})

	w.measure(first, grouped("listing %d invitations", *rollSize/4), func() {
		first.await(`location.hash = "invitations"; return true`)
		first.see("These are the first 100.")
	})
	w.measure(first, "finding one and withdrawing it", func() {
		for _, search := range [][2]string{{"", grouped(" %d invitations.", *rollSize/4)}, {" 0000007", " 1 invitation."}} {
			first.fill("Find by name", ann.address+search[0])
			first.await(`return document.querySelector("[type=search]").dispatchEvent(new Event("input"))`)
			first.see(search[1])
		}
		first.press("Withdraw")
		first.see("0000007 Ended")
	})

	second.goTo("statement?address=" + bo.address)
	second.fill("First day", "2020-01-01")
	second.fill("Reason", "For his books")
	w.measure(second, grouped("a statement of %d lines", lines), func() {
		second.press("Show the statement")
		second.see("Money out 40.00", "Closing balance "+cents(100_01+lines))
	})
}
