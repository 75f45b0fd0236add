package web_test

import (
	"bytes"
	"encoding/csv"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/report"
)

func TestTheConsoleShowsReportsDuringASplit(t *testing.T) {
	w := rough(t)
	const name = "<b>Ann</b>"
	ann, cai := w.enrol(t, w.skerry, name), w.enrol(t, w.holm, "Cai")
	check(t, w.skerry.Issue(t.Context(), 123_45))
	w.cutOff(w.skerry)
	w.treasuryPays(ann, 23_45, "wages")
	w.pays(ann, cai, 12_34, "<i>rope</i>")
	paid := must(ann.ledger.History(t.Context(), ann.account, client.HistoryQuery{NewestFirst: true, Limit: 1}))(t).Lines[0].Time
	treasurer, operator := w.console(t, "skerry-treasurer"), w.console(t, "skerry-operator")

	zone := must(time.LoadLocation(treasurer.await(`return Intl.DateTimeFormat().resolvedOptions().timeZone`)))(t)
	stream := must(w.skerry.Client().As(w.skerry.Operator).Backup(t.Context()))(t)
	defer stream.Close()
	backup := must(io.ReadAll(stream))(t)
	reportFrom := func(from charter.Time) (dir string) {
		dir = t.TempDir()
		request := report.Request{From: from, Zone: zone, DormantDays: 365}
		must(report.Make(t.Context(), w.Charter, bytes.NewReader(backup), t.TempDir(), request, dir, false))(t)
		return dir
	}

	treasurer.press("Reports")
	treasurer.press("Show the treasury")
	treasurer.see("Closing balance", "Balance at the end of each day", zone.String())
	file := string(must(os.ReadFile(filepath.Join(reportFrom(0), "treasury.csv")))(t))
	want := must(csv.NewReader(strings.NewReader(strings.TrimPrefix(file, "\uFEFF"))).ReadAll())(t)
	if got := treasurer.download(); !slices.EqualFunc(got, want, slices.Equal) {
		t.Errorf("the console has %q, and the backup %q", got, want)
	}
	treasurer.look("treasury-report")
	treasurer.fill("First day", "2020-02-28")
	treasurer.fill("Last day", "2020-03-01")
	treasurer.press("Show the treasury")
	treasurer.see("From 2020-02-28 to 2020-03-01 23:59:59 UTC", "2020-02-29", "Closing balance 0.00")

	dir := reportFrom(paid)
	operator.press("Reports")
	operator.see("The file report.json")
	operator.lacks("Show the treasury")
	operator.drive(operator.upload, filepath.Join(dir, "trade.csv"))
	operator.press("Open the reports")
	operator.see("trade.csv is not a report")
	operator.drive(operator.upload, filepath.Join(dir, report.ConsoleFile))
	operator.press("Open the reports")
	operator.see("Trial balance", "Money in flight, by age", "Accounts by closing balance", "Net position", "Dormant accounts", "Debts", name, "<i>rope</i>", "-12.34")
	operator.look("reports")
}
