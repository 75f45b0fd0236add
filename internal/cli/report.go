package cli

import (
	"bufio"
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"time"

	"kestrelsound.coop/islandline/internal/report"
)

type reportCommand struct {
	Backup      string `arg:"" help:"A backup, or a copy of the follower's directory."`
	Out         string `short:"o" required:"" placeholder:"DIR" help:"A new directory for the reports."`
	From        moment `placeholder:"DATE" help:"The first day. Default: the ledger's first."`
	To          moment `placeholder:"DATE" help:"The last day. Default: as far as the backup goes."`
	Zone        string `placeholder:"NAME" help:"The time zone of the days, such as Atlantic/Faroe. Default: this machine's."`
	Large       string `placeholder:"AMOUNT" help:"List every payment of this much or more. Default: the largest 1,000."`
	DormantDays int    `default:"365" help:"How long an account must be unused to count as dormant."`
	backupKeyFlag
}

func (c reportCommand) Run(s *session) (err error) {
	request, err := c.request(s)
	if err != nil {
		return err
	}
	if err := os.Mkdir(c.Out, 0o700); err != nil {
		return usagef("%v", err).hinting("name a new directory, so that no two periods' files are mixed")
	}
	made, err := c.read(s, request)
	if err == nil {
		err = made.Write(c.Out)
	}
	if err != nil {
		os.RemoveAll(c.Out)
		return err
	}
	var p page
	p.line("Wrote the reports of %s, %s.", s.regionName(made.Audit.Region), made.Period())
	p.line("Balances went from %s to %s. Open %s, or the CSV files beside it.",
		s.money(made.Region.Opening), s.money(made.Region.Closing()), filepath.Join(c.Out, report.PageFile))
	p.line("The whole backup was audited:")
	s.describeDeep(&p, made.Audit)
	s.describeFindings(&p, made.Audit.Findings)
	result := fields{
		"dir": c.Out, "from": made.From, "until": made.Until, "taken": made.Taken,
		"opening": made.Region.Opening, "closing": made.Region.Closing(), "audit": made.Audit,
	}
	if err := s.report(result, "%s", p.String()); err != nil || len(made.Audit.Findings) == 0 {
		return err
	}
	return errFinding
}

func (c reportCommand) request(s *session) (request report.Request, err error) {
	if err := s.readCharter(); err != nil {
		return request, err
	}
	zone, err := time.LoadLocation(cmp.Or(c.Zone, "Local"))
	if err != nil {
		return request, usagef("this machine knows no time zone %q", c.Zone).hinting("name one such as UTC or Atlantic/Faroe")
	}
	request = report.Request{From: c.From.in(zone).first(), Until: c.To.in(zone).after(), Zone: zone, DormantDays: c.DormantDays}
	if c.Large != "" {
		request.Large, err = s.parseAmount(c.Large)
		request.Large = max(request.Large, 1)
	}
	switch {
	case request.Until != 0 && request.Until <= request.From:
		return request, usagef("--to is before --from")
	case c.DormantDays < 1:
		return request, usagef("--dormant-days must be 1 or more")
	}
	return request, err
}

// in returns the same date in another zone. A time has its own offset.
func (m moment) in(zone *time.Location) moment {
	if m.isDay {
		date := time.Date(m.start.Year(), m.start.Month(), m.start.Day(), 0, 0, 0, 0, time.UTC)
		m.start, m.end = startOfDay(date, zone), startOfDay(date.AddDate(0, 0, 1), zone)
	}
	return m
}

func (c reportCommand) read(s *session, request report.Request) (*report.Report, error) {
	backup, err := c.open(s, c.Backup, true)
	if err != nil {
		return nil, err
	}
	defer backup.Close()
	scratch, err := os.MkdirTemp("", "islandline-report")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	made, err := report.Backup(s.ctx, s.papers.Founding, bufio.NewReaderSize(backup, 1<<20), scratch, request)
	switch {
	case errors.Is(err, report.ErrBeyondBackup):
		return nil, usagef("%v", err).hinting("use a newer backup, or leave out --to for a report as far as this one goes")
	case errors.Is(err, report.ErrTooManyLarge):
		return nil, usagef("%v", err).hinting("raise --large, or shorten the period")
	}
	return made, err
}
