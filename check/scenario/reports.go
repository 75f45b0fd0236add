package scenario

import (
	"os"
	"path/filepath"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
)

// A bookkeeper has the backups' key and a shop's, and lives in a time zone whose midnight falls within the run.
type bookkeeper struct {
	region       *rig.Region
	shop         crowd.Member
	office, till *rig.Desk
	midnight     time.Time
}

func (t *trial) newBookkeeper(r *rig.Region, untilMidnight time.Duration) *bookkeeper {
	midnight := time.Now().Add(untilMidnight).Truncate(time.Second)
	offset := int(midnight.Round(24 * time.Hour).Sub(midnight).Seconds())
	shop := t.crowd.Towns[r.ID].Rich[0]
	return &bookkeeper{r, shop, t.Office().InZone(offset), t.deskFor(shop).InZone(offset), midnight.In(time.FixedZone("", offset))}
}

// A period is one that can be asked for by some flags.
type period struct {
	record.Period
	flags []string
}

// periods returns all time and, once midnight is well past, the day on each side of it.
func (b *bookkeeper) periods() []period {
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

// takeReports makes a backup, if the faults allow, and each period's reports from it.
func (t *trial) takeReports(b *bookkeeper) {
	backup, periods := t.NewFile("backup"), b.periods()
	defer os.RemoveAll(backup)
	made := b.office.Start("backup", "make", backup, "--region", b.region.Name).Wait()
	if made.Exit != record.ExitDone {
		return
	}
	_, offset := b.midnight.Zone()
	for _, p := range periods {
		out := t.NewFile("reports")
		command := b.office.Start(append([]string{"report", backup, "-o", out}, p.flags...)...).Wait()
		if !t.Record.Expect(promise.Reports, command.Exit == record.ExitDone, "%v", command) {
			continue
		}
		report := &record.Report{Period: p.Period, Ledger: b.region.Ledger, Backup: made.Start, Offset: offset, Files: map[string]string{}}
		for _, name := range []string{"summary.csv", "balances.csv", "region.csv", "treasury.csv", "trade.csv"} {
			text, err := os.ReadFile(filepath.Join(out, name))
			rig.Must(err)
			report.Files[name] = string(text)
		}
		record.Add(t.Record, &t.Record.Reports, report)
	}
}

// takeStatement asks for the shop's, for any period and in either form.
func (t *trial) takeStatement(b *bookkeeper) {
	p := crowd.Pick(t.Rand, b.periods())
	args := []string{"statement", "--account", t.written(b.shop), "--format", crowd.Pick(t.Rand, []string{"csv", "camt.053"})}
	command := runToAnAnswer(b.till, append(args, p.flags...)...)
	record.Add(t.Record, &t.Record.Statements, &record.Statement{Period: p.Period, Account: b.shop.Address, Command: command})
}
