package report_test

import (
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/internal/report"
	"kestrelsound.coop/islandline/order"
)

const (
	start charter.Time = 1_800_000_000_000 // 2027-01-15T08:00:00Z
	day   charter.Time = 24 * 60 * 60 * 1000
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// Ada and Ben live on Skerry, and Cai on Holm, with 100 each.
type islands struct {
	*testing.T
	*ledgertest.Network
	skerry, holm  *ledgertest.Region
	ada, ben, cai ledgertest.Member
}

func newIslands(t *testing.T, network *ledgertest.Network) *islands {
	n := &islands{T: t, Network: network, skerry: network.Ledgers[0], holm: network.Ledgers[1]}
	n.ada, n.ben, n.cai = n.skerry.Member("ada", 100), n.skerry.Member("ben", 100), n.holm.Member("cai", 100)
	n.ok(n.skerry.AsTrustees(order.Issue{Number: 99, Amount: 500}))
	return n
}

func (n *islands) ok(receipt ledger.Receipt) {
	n.Helper()
	if receipt.Refusal != ledger.Accepted {
		n.Fatalf("an order got %s", receipt.Refusal.Code())
	}
}

func (n *islands) report(region *ledgertest.Region, request report.Request) *report.Report {
	if request.Zone == nil {
		request.Zone = time.UTC
	}
	return must(report.Read(n.Context(), n.Founding, region.Books, n.Now, request))
}

func (n *islands) file(made *report.Report, name string) string {
	dir := n.TempDir()
	must(0, made.Write(dir))
	return string(must(os.ReadFile(filepath.Join(dir, name))))
}

// expect compares some columns of a CSV file, given as "name,name", with rows given likewise.
func (n *islands) expect(made *report.Report, name, columns string, want ...string) {
	n.Helper()
	rows := must(csv.NewReader(strings.NewReader(strings.TrimPrefix(n.file(made, name), "\uFEFF"))).ReadAll())
	var got []string
	for _, row := range rows[1:] {
		var cells []string
		for column := range strings.SplitSeq(columns, ",") {
			cells = append(cells, row[slices.Index(rows[0], column)])
		}
		got = append(got, strings.Join(cells, ","))
	}
	if !slices.Equal(got, want) {
		n.Errorf("%s has %q, want %q", name, got, want)
	}
}

func (n *islands) refundLast(payee ledgertest.Member, amount charter.Amount) {
	n.ok(payee.Order(order.Refund{Posting: payee.Region.Books.Posted(payee.Account), Amount: amount}))
}

// restoreSkerry puts back its old books, and has the trustees correct them.
func (n *islands) restoreSkerry(backup *ledgertest.Books) {
	plan := n.putBack(backup)
	for _, reconcile := range recovery.Orders(append(plan.Corrections, plan.Unproved...), "fire") {
		n.ok(n.skerry.AsTrustees(reconcile))
	}
	n.ok(n.skerry.AsTrustees(order.Reconcile{Fence: n.skerry.Fence().Number, Reconciled: plan.Unreconciled}))
}

// restoreUncorrected has them call the books reconciled as they are.
func (n *islands) restoreUncorrected(backup *ledgertest.Books) {
	n.putBack(backup)
	n.ok(n.skerry.AsTrustees(order.Reconcile{Fence: n.skerry.Fence().Number, Reconciled: []order.Pair{{Peer: n.holm.ID, Generation: 1}}}))
}

func (n *islands) putBack(backup *ledgertest.Books) recovery.Plan {
	n.skerry.Restart(backup)
	n.skerry.PutUpFence()
	n.skerry.NumberFence(uint64(n.Now))
	restart := [][]byte{n.NewGeneration(n.skerry.ID)}
	n.skerry.Unload(restart)
	n.holm.Unload(restart)
	var held recovery.Confirmations
	must(0, errors.Join(held.Add(n.Charter, n.skerry.Confirm(n.holm)), held.Add(n.Charter, n.holm.Confirm(n.skerry))))
	return recovery.Corrections(n.Charter, n.skerry.ID, &held)
}

const beforeRestore = 15 // of the story's steps

// story has a step for each day.
func (n *islands) story() []func() {
	return []func(){
		func() { n.ok(n.ada.Pay(n.ben, 30)) },
		func() { n.refundLast(n.ben, 5) },
		func() { n.ok(n.ada.Pay(n.cai, 20)) },
		func() { n.skerry.Sail(n.holm) },
		func() { n.refundLast(n.cai, 4) },
		func() { n.ok(n.ada.Order(order.Pay{To: charter.Address{Region: n.holm.ID, Account: 99}, Amount: 7})) },
		n.Settle,
		func() {},
		func() { n.ok(n.cai.Order(order.LoadPurse{Region: n.skerry.ID, Amount: 40})) },
		n.Settle,
		func() { n.ok(n.cai.In(n.skerry).Pay(n.skerry.Treasury(), 15)) },
		func() { n.skerry.Member("dee", 0) },
		func() { n.ok(n.cai.In(n.skerry).Order(order.SendHome{Region: n.skerry.ID})) },
		n.Settle,
		func() { n.ok(n.ben.Pay(n.cai, 3)) }, // The restore strands it.
		func() {
			backup := n.skerry.Books.Clone()
			n.ok(n.ben.Pay(n.ada, 100))
			n.ok(n.ada.Pay(n.cai, n.ada.Balance()))
			n.Settle()
			n.restoreSkerry(backup)
			if owed := n.skerry.View.Debt(n.ada.Account); owed != 100 {
				n.Fatalf("Ada owes %d", owed)
			}
		},
		n.Settle,
		func() { n.ok(n.ben.Pay(n.ada, 60)) },
		func() { n.ok(n.ben.Pay(n.cai, 9)) },
		func() { n.ok(n.ben.Pay(n.ada, 45)) },
	}
}

func TestEveryPeriodAgreesWithTheBooksAndTheAuditOfItsTime(t *testing.T) {
	for level, network := range []*ledgertest.Network{ledgertest.NewAtLevel3(2), ledgertest.NewDrawing(2, 0)} {
		t.Run(fmt.Sprint("level ", level+3), func(t *testing.T) {
			n := newIslands(t, network)
			evenings := map[*ledgertest.Region][]*ledgertest.Books{}
			steps := n.story()
			for _, step := range steps {
				step()
				for _, region := range n.Ledgers {
					evenings[region] = append(evenings[region], region.Books.Clone())
				}
				n.Now += day
			}
			for region, books := range evenings {
				for last := 1; last < len(books); last++ {
					for _, first := range []int{0, last - 1} {
						made := n.report(region, report.Request{From: start + charter.Time(first+1)*day, Until: start + charter.Time(last+1)*day})
						n.compare(made, books[first], books[last])
					}
				}
			}
		})
	}
}

// compare holds a report to copies of the books from the two ends of its period.
func (n *islands) compare(made *report.Report, opening, closing *ledgertest.Books) {
	same := func(what string, got, want any) {
		if got != want {
			n.Fatalf("region %d, %s: %s is %v, want %v", made.Audit.Region, made.Period(), what, got, want)
		}
	}
	before, after := ledger.View{Reader: opening}, ledger.View{Reader: closing}
	audited := must(audit.Deep(n.Context(), n.Founding, closing))
	same("the findings", len(made.Audit.Findings)+len(audited.Findings), 0)
	same("the count of accounts", len(made.Accounts), audited.Accounts)
	same("the opening total", made.Region.Opening, before.Totals().Balances)
	same("the closing total", made.Region.Closing(), audited.Balances)
	same("the net of local payments", made.Region.Received, -made.Region.Paid)
	for _, a := range made.Accounts {
		same(a.Name+"'s opening balance", a.Opening, opening.Balance(a.ID))
		same(a.Name+"'s closing balance", a.Closing, closing.Balance(a.ID))
		same(a.Name+"'s opening debt", a.OwedBefore, before.Debt(a.ID))
		same(a.Name+"'s closing debt", a.Owes, after.Debt(a.ID))
	}
	region, treasury := made.Region.Opening, opening.Balance(charter.Treasury)
	for _, d := range made.Days {
		same("a day's opening total", d.Region.Opening, region)
		same("a day's opening treasury", d.Treasury.Opening, treasury)
		region, treasury = d.Region.Closing(), d.Treasury.Closing()
	}
	same("the last day's total", region, audited.Balances)
	same("the last day's treasury", treasury, closing.Balance(charter.Treasury))

	same("the loss", made.Loss, after.Totals().Loss)
	same("what was issued", made.Issued, after.Totals().Issued)

	trade := made.Trade[0]
	was, _ := before.Peer(trade.Peer)
	is, _ := after.Peer(trade.Peer)
	same("what is pending", trade.Pending.Sum(), is.PendingValue)
	if is.Generation == was.Generation { // The tallies begin again in each.
		same("what was exported", uint64(-trade.Exported), is.Exported.Sum-was.Exported.Sum)
		same("what was imported", uint64(trade.Imported), is.Imported.Sum-was.Imported.Sum)
		same("what was returned", uint64(trade.Returned), is.Refunded.Sum-was.Refunded.Sum)
	}
}

func TestTwoIslandsPositionsDifferByWhatTheAuditHasInFlight(t *testing.T) {
	n := newIslands(t, ledgertest.New(2))
	for i, step := range n.story() {
		step()
		audited := audit.Statements(n.Founding, append(n.skerry.Notices(), n.holm.Notices()...))
		skerry, holm := n.report(n.skerry, report.Request{}), n.report(n.holm, report.Request{})
		inFlight, balances := -skerry.Trade[0].Closing()-holm.Trade[0].Closing(), skerry.Region.Closing()+holm.Region.Closing()
		if inFlight != audited.InFlight || balances != audited.Balances || skerry.Region.Issued+holm.Region.Issued != audited.Issued {
			t.Fatalf("after step %d the reports have %d in flight and %d in balances, and the audit is %+v", i, inFlight, balances, audited)
		}
	}
}

func TestEachLargePaymentIsListedOnce(t *testing.T) {
	n := newIslands(t, ledgertest.New(2))
	for _, step := range n.story()[:beforeRestore] {
		n.Now += day
		step()
	}
	n.expect(n.report(n.skerry, report.Request{From: start + 1, Large: 5}), "large-payments.csv", "amount,kind,payer_name,payee_name",
		"0.40,moved_in,,", "0.30,paid,ada,ben", "0.25,exported,,", "0.20,exported,ada,", "0.15,paid,,Treasury", "0.07,exported,ada,", "0.05,refund_sent,ben,ada")

	n.ok(n.cai.Pay(n.skerry.Treasury(), 41))
	n.expect(n.report(n.holm, report.Request{From: start + 1, Large: 40}), "large-payments.csv", "payee",
		n.Charter.FormatAddress(n.skerry.Treasury().Address()), "own purse on "+n.Charter.Region(1).Name)
}

func TestWithNoAmountTheLargestAreListed(t *testing.T) {
	const count = 2*report.Largest + 111
	n := newIslands(t, ledgertest.New(2))
	rich := n.skerry.Member("rich", count*count)
	n.Now++
	for i := range charter.Amount(count) {
		n.ok(rich.Pay(n.ada, 1+i*1009%count))
	}
	listed := n.report(n.skerry, report.Request{From: n.Now}).Payments
	if len(listed) != report.Largest || listed[0].Amount != -count || listed[report.Largest-1].Amount != report.Largest-1-count {
		t.Errorf("%d are listed, from %d to %d", len(listed), listed[0].Amount, listed[len(listed)-1].Amount)
	}
}

func TestBeingPaidDoesNotKeepAnAccountFromBeingDormant(t *testing.T) {
	n := newIslands(t, ledgertest.New(2))
	n.Now += 10 * day
	n.ok(n.ada.Pay(n.ben, 1))
	n.skerry.Member("dee", 0)
	n.Now += 40 * day
	n.ok(n.ben.Pay(n.ada, 1))
	for days, want := range map[charter.Time][]string{29: nil, 30: {"ben"}, 39: {"ben"}, 40: {"ben", "ada", "dee"}, 50: {"ada", "dee"}} {
		n.expect(n.report(n.skerry, report.Request{Until: start + days*day + 1, DormantDays: 30}), "dormant.csv", "name", want...)
	}
}

func TestDaysAreThoseOfTheZoneThroughSummerTime(t *testing.T) {
	n := newIslands(t, ledgertest.New(2))
	at := func(text string) charter.Time { return charter.TimeOf(must(time.Parse(time.RFC3339, text))) }
	for i, when := range []string{"2027-03-27T23:59:59.999Z", "2027-03-28T00:00:00Z", "2027-03-28T22:59:59.999Z", "2027-03-28T23:00:00Z"} {
		n.Now = at(when)
		n.ok(n.ada.Pay(n.skerry.Treasury(), 1<<i))
	}
	made := n.report(n.skerry, report.Request{From: at("2027-03-26T00:00:00Z"), Zone: must(time.LoadLocation("Atlantic/Faroe"))})
	n.expect(made, "treasury.csv", "date,received,closing", "2027-03-26,0.00,5.00", "2027-03-27,0.01,5.01", "2027-03-28,0.06,5.07", "2027-03-29,0.08,5.15")
	if got := made.Period(); got != "from 2027-03-26T00:00:00Z to 2027-03-29T00:00:00+01:00" {
		t.Errorf("the period is %s", got)
	}
}

func TestAPaymentDatedInAFalseFutureCountsWhenTimeCameBack(t *testing.T) {
	n := newIslands(t, ledgertest.New(2))
	for i, days := range []charter.Time{900, 400, 1, 2, 700} {
		n.Now = start + days*day
		n.ok(n.ada.Pay(n.ben, 1<<i))
	}
	n.Now = start + 3*day
	made := n.report(n.skerry, report.Request{From: start + day})
	n.expect(made, "region.csv", "date,received", "2027-01-16,0.07", "2027-01-17,0.08", "2027-01-18,0.16")
	if warnings := made.Warnings(); len(warnings) != 1 || !strings.Contains(warnings[0], "in the future: 6.") {
		t.Errorf("it warns %q", warnings)
	}
}

func TestAnExportSettledInAFalseFutureIsNotPendingOnceTimeIsBack(t *testing.T) {
	n := newIslands(t, ledgertest.New(2))
	n.ok(n.ada.Pay(n.cai, 20))
	n.skerry.Sail(n.holm)
	n.Now = start + 400*day
	n.Settle()
	if peer, _ := n.skerry.View.Peer(n.holm.ID); peer.PendingValue != 0 {
		t.Fatal("the export was not settled")
	}
	n.Now = start + day
	n.ok(n.ada.Pay(n.ben, 1))
	n.Now = start + 3*day
	n.expect(n.report(n.skerry, report.Request{Until: start + 2*day}), "trade.csv", "pending", "0.00")
}

func TestADeliveryInAFalseFutureCountsFromWhenTimeCameBack(t *testing.T) {
	n := newIslands(t, ledgertest.New(2))
	n.ok(n.ada.Pay(n.cai, 20))
	n.Now = start + 400*day
	n.Settle()
	n.Now = start + 2*day
	n.ok(n.ada.Pay(n.ben, 1))
	n.Now = start + 10*day
	n.ok(n.ada.Pay(n.cai, 7))
	n.Now = start + 400*day // This time it is true.
	n.Settle()
	n.Now += 5 * day
	for days, want := range map[charter.Time]string{2: "0.20", 3: "0.00", 400: "0.07", 401: "0.00"} {
		n.expect(n.report(n.skerry, report.Request{Until: start + days*day}), "trade.csv", "pending", want)
	}
}

func TestAPeriodBeyondTheBackupIsRefusedAndOneBeforeTheLedgerIsEmpty(t *testing.T) {
	n := newIslands(t, ledgertest.New(2))
	for _, request := range []report.Request{{Until: n.Now + 2, Zone: time.UTC}, {From: n.Now + 1, Zone: time.UTC}} {
		if _, err := report.Read(t.Context(), n.Founding, n.skerry.Books, n.Now, request); !errors.Is(err, report.ErrBeyondBooks) {
			t.Errorf("%+v got %v", request, err)
		}
	}
	n.expect(n.report(n.skerry, report.Request{Until: start}), "balances.csv", "kind,closing", "treasury,0.00")
}

func TestNamesAndMemosStayText(t *testing.T) {
	n := newIslands(t, ledgertest.New(2))
	n.Now++
	for _, words := range []string{"=1+1", `a;"@b`, "007", "March 3", "True", "<script>x</script>", "Åse 2"} {
		n.ok(n.ada.Order(order.Pay{To: n.skerry.Member(words, 0).Address(), Amount: 1, Memo: words}))
	}
	made := n.report(n.skerry, report.Request{From: n.Now})
	for _, column := range []string{"payee_name", "memo"} {
		n.expect(made, "large-payments.csv", column, "'=1+1", `a;'"@b`, "'007", "'March 3", "'True", "<script>x</script>", "Åse 2")
	}
	if page := n.file(made, report.PageFile); strings.Contains(page, "<script") || !strings.Contains(page, "&lt;script&gt;x") {
		t.Error("the page does not show a name as text")
	}
}

func TestAReportOnBooksThatFailTheAuditSaysSo(t *testing.T) {
	n := newIslands(t, ledgertest.New(2))
	n.skerry.Books.Post(&ledger.Posting{Account: n.ada.Account, Time: n.Now, Kind: ledger.Received, Amount: 1, Balance: 101})
	made := n.report(n.skerry, report.Request{})
	if !strings.Contains(n.file(made, "summary.csv"), "DOES NOT HOLD") || !strings.Contains(n.file(made, report.PageFile), "The audit does not hold") {
		t.Error("the reports do not tell of the finding")
	}
}

func TestBooksThatHaveReopenedAreNotSoundUntilTheyAreReconciled(t *testing.T) {
	n := newIslands(t, ledgertest.New(2))
	n.skerry.PutUpFence()
	n.skerry.NumberFence(uint64(n.Now))
	n.skerry.Unload([][]byte{n.NewGeneration(n.skerry.ID)})
	n.ok(n.skerry.AsTrustees(order.Reconcile{Fence: n.skerry.Fence().Number}))
	made := n.report(n.skerry, report.Request{})
	if made.Totals().Sound || !strings.Contains(n.file(made, report.PageFile), "had not finished correcting") {
		t.Errorf("before the corrections, the report warns of %q", made.Warnings())
	}
	n.ok(n.skerry.MarkReconciled())
	if made := n.report(n.skerry, report.Request{}); !made.Totals().Sound || len(made.Warnings()) > 0 {
		t.Errorf("after them, it warns of %q", made.Warnings())
	}
}
