package scenario

import (
	"cmp"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

// An accountant has the office's keys, and lives in a time zone whose midnight falls within the run.
type accountant struct {
	region   *rig.Region
	office   *rig.Desk
	midnight time.Time
	isCalm   bool // once the faults are over
}

func (t *trial) newAccountant(r *rig.Region, untilMidnight time.Duration) *accountant {
	midnight := time.Now().Add(untilMidnight).Truncate(time.Second)
	offset := int(midnight.Round(24 * time.Hour).Sub(midnight).Seconds())
	return &accountant{region: r, office: t.Office().InZone(offset), midnight: midnight.In(time.FixedZone("", offset))}
}

// A period is one that can be asked for by some flags.
type period struct {
	record.Period
	flags []string
}

// periods returns all time and, once midnight is well past, the day on each side of it.
func (b *accountant) periods() []period {
	if time.Since(b.midnight) < 5*time.Second {
		return []period{{}}
	}
	midnight, eve := charter.TimeOf(b.midnight), b.midnight.AddDate(0, 0, -1).Format(time.DateOnly)
	return []period{
		{},
		{record.Period{Until: midnight}, []string{"--from", eve, "--to", eve}},
		{record.Period{From: midnight}, []string{"--from", b.midnight.Format(time.DateOnly)}},
	}
}

// takeReports takes each period's from a backup and from the running region, as far as the faults allow.
func (t *trial) takeReports(b *accountant) {
	backup, periods := t.NewFile("backup"), b.periods()
	defer os.RemoveAll(backup)
	if made := b.office.Start("backup", "make", backup, "--region", b.region.Name).Wait(); made.Exit == record.ExitDone {
		for _, p := range periods {
			command := t.takeReport(b, p, &made, "--backup", backup)
			t.Record.Expect(promise.Reports, command.Exit == record.ExitDone, "%v", command)
		}
	}
	live := t.takeReport(b, crowd.Pick(t.Rand, periods), nil, "--region", b.region.Name)
	t.Record.Expect(promise.Reports, live.Exit == record.ExitDone || !b.isCalm, "with no fault, %v", live)
}

// takeReport puts on the record whatever files a command wrote, even if it failed. Their books were copied by one command, or if that is nil by their own.
func (t *trial) takeReport(b *accountant, p period, copied *record.Command, source ...string) record.Command {
	out := t.NewFile("reports")
	command := b.office.Start(slices.Concat([]string{"report", "region", "-o", out, "--postings"}, source, p.flags)...).Wait()
	if _, err := os.Stat(filepath.Join(out, "summary.csv")); err != nil && command.Exit != record.ExitDone {
		return command
	}
	_, offset := b.midnight.Zone()
	report := &record.Report{Period: p.Period, Ledger: b.region.Ledger, Backup: cmp.Or(copied, &command).Start, Offset: offset, Files: map[string]string{}}
	for _, name := range []string{"summary.csv", "balances.csv", "region.csv", "treasury.csv", "trade.csv", "trial-balance.csv", "postings.csv"} {
		text, err := os.ReadFile(filepath.Join(out, name))
		rig.Must(err)
		report.Files[name] = string(text)
	}
	record.Add(t.Record, &t.Record.Reports, report)
	return command
}

// addUpReports demands that the regions' totals account for just the supply, and that headquarters notices if one is missing.
func (t *trial) addUpReports() {
	var totals []string
	eve := time.Now().Add(2 * time.Second).Truncate(time.Second)
	offset := int(eve.Round(24 * time.Hour).Sub(eve).Seconds())
	office, day := t.Office().InZone(offset), eve.In(time.FixedZone("", offset)).AddDate(0, 0, -1).Format(time.DateOnly)
	t.wait(3, 3)
	for _, r := range t.Regions() {
		v := t.crowd.Visit(r)
		v.Insist(v.Sign(v.Town.Rich[0], order.Pay{To: v.Town.Closed.Address, Amount: 1})) // It moves nothing, but takes the books past the period's end.
		totals = append(totals, t.NewFile("reports"))
		succeed(office, "report", "region", "--region", r.Name, "-o", totals[len(totals)-1], "--to", day)
	}
	whole := office.Start(append([]string{"report", "network", "-o", t.NewFile("network")}, totals...)...).Wait()
	supply := decimal(crowd.Supply * charter.Amount(len(totals)))
	exact := regexp.MustCompile(`Issued +` + supply + ` KSD\nBalances +` + supply + ` KSD\n`).MatchString(strings.ReplaceAll(whole.Stdout, ",", ""))
	t.Record.Expect(promise.Reports, whole.Exit == record.ExitDone && exact, "the network's report, of a supply of %s: %v", supply, whole)
	part := office.Start("report", "network", "-o", t.NewFile("network"), totals[0]).Wait()
	t.Record.Expect(promise.Reports, part.Exit == record.ExitFailed, "the network's report, with a region missing: %v", part)
}
