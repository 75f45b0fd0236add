package report_test

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/report"
	"kestrelsound.coop/islandline/order"
)

// totals gives each region's, as they come back from their files.
func (n *islands) totals(request report.Request) (all []report.Totals) {
	for _, region := range n.Ledgers {
		all = append(all, must(report.ReadTotals([]byte(n.file(n.report(region, request), report.TotalsFile)))))
	}
	return all
}

func TestTheNetworksReportOfAnyPastDayIsTheAuditOfThatDay(t *testing.T) {
	n := newIslands(t, ledgertest.New(2))
	var audits []audit.Report
	for _, step := range n.story() {
		step()
		audits = append(audits, audit.Statements(n.Founding, append(n.skerry.Notices(), n.holm.Notices()...)))
		n.Now += day
	}
	for i, audited := range audits {
		sum := must(report.Sum(n.Charter, time.UTC, n.totals(report.Request{Until: start + charter.Time(i+1)*day})))
		if len(sum.Faults) > 0 || sum.Difference() != 0 || sum.ByHand != 0 ||
			sum.Issued != audited.Issued || sum.Balances != audited.Balances || sum.InFlight != audited.InFlight || sum.Loss != audited.Loss {
			t.Errorf("after step %d the reports come to %+v, and the audit is %+v", i, sum, audited)
		}
	}
}

func TestMoneyInFlightIsSortedByAge(t *testing.T) {
	n := newIslands(t, ledgertest.New(2))
	for i, days := range []charter.Time{0, 20, 85, 99, 100} {
		n.Now = start + days*day
		n.ok(n.ada.Pay(n.cai, 1<<i))
		if i == 0 {
			n.skerry.Sail(n.holm) // Skerry does not hear that it came.
		}
	}
	n.Now += day
	n.Settle()
	request := report.Request{Until: start + 100*day + 1}
	const ages = "pending,under_1_day,1_to_7_days,7_to_30_days,30_to_90_days,over_90_days"
	n.expect(n.report(n.skerry, request), "in-flight.csv", ages, "0.31,0.16,0.08,0.04,0.02,0.01")
	n.expect(n.report(n.skerry, report.Request{}), "in-flight.csv", ages)

	dir := t.TempDir()
	must(0, must(report.Sum(n.Charter, time.UTC, n.totals(request))).Write(dir))
	if got := string(must(os.ReadFile(filepath.Join(dir, "in-flight.csv")))); !strings.HasSuffix(got, ",0.30,0.31,0.16,0.08,0.04,0.02,0.01\n") {
		t.Errorf("the network has %q", got)
	}
}

func TestTheTrialBalanceSaysWhereTheMoneyCameFromAndWhereItIs(t *testing.T) {
	n := newIslands(t, ledgertest.New(2))
	n.ok(n.ada.Pay(n.cai, 70))
	n.ok(n.cai.Order(order.LoadPurse{Region: n.skerry.ID, Amount: 40}))
	n.Settle()
	n.ok(n.skerry.AsTrustees(n.skerry.View.Replacing(order.Reconcile{Loss: 9, Corrections: []order.Correction{{Account: n.ben.Account, Amount: -9}}, Reason: "burnt"})))
	n.expect(n.report(n.skerry, report.Request{}), "trial-balance.csv", "account,debit,credit",
		"Issued here,7.00,0.00", "Net position with "+n.Charter.Region(n.holm.ID).Name+",0.00,0.30", "Booked by hand,0.00,0.00", "Booked as lost,0.00,0.09",
		"Treasury,0.00,5.00", "Members,0.00,1.21", "Visitors' purses,0.00,0.40", "Total,7.00,7.00")
}

func TestReportsThatDoNotAccountForTheSupplySayWhy(t *testing.T) {
	n := newIslands(t, ledgertest.New(2))
	backup := n.skerry.Books.Clone()
	n.ok(n.ada.Pay(n.cai, 20))
	n.Settle()
	whole := n.totals(report.Request{})
	n.skerry.Restart(backup)
	forgetful := n.totals(report.Request{})
	n.skerry.Books.Post(&ledger.Posting{Account: n.ada.Account, Time: n.Now, Kind: ledger.Issued, Amount: 20, Balance: 120})
	unsound := n.totals(report.Request{})[0]
	deaf := whole[1]
	deaf.Trade = nil

	for want, all := range map[string][]report.Totals{
		"There is no report from":         whole[:1],
		"had credited 0.20 KSD more than": forgetful,
		"held 0.20 KSD as delivered":      {whole[0], deaf},
		"failed their audit":              {unsound, whole[1]},
	} {
		if faults := must(report.Sum(n.Charter, time.UTC, all)).Faults; !strings.Contains(fmt.Sprint(faults), want) {
			t.Errorf("the faults are %q, and none says %q", faults, want)
		}
	}
}

func TestAPeriodThatEndsBetweenAForgottenPaymentAndItsCorrectionAddsUp(t *testing.T) {
	for want, pay := range map[charter.Amount]func(*islands) ledger.Receipt{
		-20: func(n *islands) ledger.Receipt { return n.ada.Pay(n.cai, 20) },
		20:  func(n *islands) ledger.Receipt { return n.cai.Pay(n.ada, 20) },
	} {
		n := newIslands(t, ledgertest.New(2))
		backup := n.skerry.Books.Clone()
		n.Now += day
		n.ok(pay(n))
		n.Settle()
		n.Now += day
		n.ok(pay(n)) // This one is of the next period, and excuses nothing in this.
		n.Settle()
		n.restoreSkerry(backup)
		n.Settle()

		period := report.Request{Until: start + 2*day}
		sum := must(report.Sum(n.Charter, time.UTC, n.totals(period)))
		if len(sum.Faults) > 0 || sum.CorrectedSince != want {
			t.Errorf("%d is said to be corrected since, and not %d, with the faults %q", sum.CorrectedSince, want, sum.Faults)
		}
		if warnings := n.report(n.skerry, period).Warnings(); !strings.Contains(fmt.Sprint(warnings), "corrected since: 1.") {
			t.Errorf("the restored region warns of %q", warnings)
		}
		if warnings := n.report(n.skerry, report.Request{Until: start + day}).Warnings(); len(warnings) > 0 {
			t.Errorf("for an earlier period, it warns of %q", warnings)
		}
	}
}

func TestReportsThatDoNotBelongTogetherAreRefused(t *testing.T) {
	n := newIslands(t, ledgertest.New(2))
	all := n.totals(report.Request{})
	foreign, unknown := all[1], all[1]
	foreign.Network[0]++
	unknown.Region = 77
	for want, other := range map[string]report.Totals{
		"two reports of": all[0], "another network": foreign, "charter lacks": unknown, "and that of": n.totals(report.Request{From: start})[1],
	} {
		if _, err := report.Sum(n.Charter, time.UTC, []report.Totals{all[0], other}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	made := n.report(n.skerry, report.Request{})
	for _, text := range []string{"", "{}", n.file(made, report.ConsoleFile), strings.Replace(n.file(made, report.TotalsFile), `"Members":200`, `"Members":201`, 1)} {
		if _, err := report.ReadTotals([]byte(text)); err == nil {
			t.Errorf("%.60q was taken for totals", text)
		}
	}
}

func TestEveryPostingOfThePeriodIsExportedOnce(t *testing.T) {
	n := newIslands(t, ledgertest.New(2))
	n.ok(n.skerry.AsRegistrars(order.FileCards{Cards: []order.Card{{Account: n.ada.Account, Number: "007"}}}))
	for _, step := range n.story() {
		n.Now += day
		step()
	}
	exports := map[string]string{}
	for _, region := range n.Ledgers {
		var file bytes.Buffer
		request := report.Request{From: start + 2*day, Until: start + 19*day, Postings: &file}
		n.report(region, request)
		var got, want []string
		for _, row := range must(csv.NewReader(&file).ReadAll())[1:] {
			got = append(got, strings.Join([]string{row[1], row[3], row[4], row[5], row[6]}, " "))
			if isAda := row[1] == n.Charter.FormatAddress(n.ada.Address()); isAda != (row[2] == "'007") {
				t.Errorf("%q has the wrong member number", row)
			}
			exports[row[9]] += row[5]
		}
		for event := range region.Books.History() {
			if line := event.Posting; event.Order == nil && line.Amount != 0 && request.From <= line.Time && line.Time < request.Until {
				address := n.Charter.FormatAddress(charter.Address{Region: region.ID, Account: line.Account})
				want = append(want, fmt.Sprint(address, " ", line.Seq, " ", line.Kind, " ", n.Charter.Currency.Number(line.Amount), " ", n.Charter.Currency.Number(line.Balance)))
			}
		}
		if len(want) == 0 || !slices.Equal(got, want) {
			t.Errorf("region %d exports %q, and has %q", region.ID, got, want)
		}
	}
	if first := n.Charter.Region(1).Name + "/" + n.Charter.Region(2).Name + "/0"; exports[first] != "-0.200.20" {
		t.Errorf("the two ends of %s are not joined: %q", first, exports)
	}
	n.expect(n.report(n.skerry, report.Request{Until: start + day}), "balances.csv", "name,member_number", "Treasury,", "ada,'007", "ben,")
}

func TestNoPostingCallsAPursesLoadAPaymentToATreasury(t *testing.T) {
	n := newIslands(t, ledgertest.New(2))
	n.Now += day
	n.ok(n.cai.Order(order.LoadPurse{Region: n.skerry.ID, Amount: 40}))
	n.ok(n.cai.Pay(n.skerry.Treasury(), 41))
	var file bytes.Buffer
	n.report(n.holm, report.Request{From: start + day, Postings: &file})
	var with []string
	for _, row := range must(csv.NewReader(&file).ReadAll())[1:] {
		with = append(with, row[7])
	}
	if want := []string{"own purse on " + n.Charter.Region(1).Name, n.Charter.FormatAddress(n.skerry.Treasury().Address())}; !slices.Equal(with, want) {
		t.Errorf("they are with %q, and not %q", with, want)
	}
}

// An export is at sea throughout, so that neither sum can hide in what is pending.
func TestTheNetworksDifferenceIsTheAuditsWhateverWasBookedByHand(t *testing.T) {
	n := newIslands(t, ledgertest.New(2))
	book := func(r order.Reconcile) { n.ok(n.skerry.AsTrustees(n.skerry.View.Replacing(r))) }
	wantDifference := func(want charter.Amount) {
		t.Helper()
		n.ok(n.ben.Pay(n.cai, 30))
		sum := must(report.Sum(n.Charter, time.UTC, n.totals(report.Request{})))
		n.Settle()
		audited := audit.Statements(n.Founding, append(n.skerry.Notices(), n.holm.Notices()...))
		if sum.Difference() != want || audited.Difference != want || sum.InFlight != 30 || (len(sum.Faults) == 0) != (want == 0) {
			t.Errorf("want a difference of %d. The audit has %d, and the reports %d, with %d in flight and the faults %q", want, audited.Difference, sum.Difference(), sum.InFlight, sum.Faults)
		}
	}
	backup := n.skerry.Books.Clone()
	n.ok(n.ada.Pay(n.cai, 20))
	n.Settle()
	n.restoreUncorrected(backup)
	wantDifference(-20)
	book(order.Reconcile{Loss: -20, Reason: "held twice"})
	wantDifference(0)
	book(order.Reconcile{Corrections: []order.Correction{{Account: n.ada.Account, Amount: -2}, {Account: n.ben.Account, Amount: 9}}, Reason: "a slip"})
	wantDifference(-7)
}
