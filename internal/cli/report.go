package cli

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/report"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

type reportCommand struct {
	Region  reportRegionCommand  `cmd:"" help:"Audit a region's books, and write its reports for a period."`
	Network reportNetworkCommand `cmd:"" help:"Add up the regions' reports, and account for the supply."`
}

type reportRegionCommand struct {
	reportFlags
	From        office.Moment `placeholder:"DATE" help:"The first day. Default: the ledger's first."`
	To          office.Moment `placeholder:"DATE" help:"The last day. Default: as far as the books go."`
	Large       string        `placeholder:"AMOUNT" help:"List every payment of this much or more. Default: the largest 1,000."`
	DormantDays int           `default:"365" help:"How long an account must be unused to count as dormant."`
	Postings    bool          `help:"Also write every posting of the period."`
	Backup      string        `placeholder:"BACKUP" help:"Read a backup, and ask no node."`
	backupKeyFlag
}

type reportFlags struct {
	Out  string `short:"o" required:"" placeholder:"DIR" help:"A new directory for the reports."`
	Zone string `placeholder:"NAME" help:"The time zone of the days, such as Atlantic/Faroe. Default: this machine's."`
}

func (f reportFlags) zone() (*time.Location, error) {
	zone, err := time.LoadLocation(cmp.Or(f.Zone, "Local"))
	if err != nil {
		return nil, failure.Usagef("this machine knows no time zone %q", f.Zone).Hinting("name one such as UTC or Atlantic/Faroe")
	}
	return zone, nil
}

// fill gives the directory its name only once it is whole, so that part of a report never passes for all of it.
func (f reportFlags) fill(write func(dir string) error) error {
	out := filepath.Clean(f.Out)
	if _, err := os.Lstat(out); err == nil {
		return failure.Usagef("%s exists", f.Out).Hinting("name a new directory, so that no two periods' files are mixed")
	}
	dir, err := os.MkdirTemp(filepath.Dir(out), filepath.Base(out)+".unfinished-")
	if err != nil {
		return failure.Usagef("%v", err)
	}
	defer os.RemoveAll(dir)
	if err := write(dir); err != nil {
		return err
	}
	return durable.Rename(vfs.Default, dir, out)
}

func (c reportRegionCommand) Run(s *session) error {
	request, err := c.request(s)
	if err != nil {
		return err
	}
	var made *report.Report
	err = c.fill(func(dir string) (err error) {
		made, err = c.write(s, request, dir)
		return err
	})
	switch {
	case errors.Is(err, report.ErrBeyondBooks):
		return failure.Usagef("%v", err).Hinting("leave out --to for a report as far as they go")
	case errors.Is(err, report.ErrTooManyLarge):
		return failure.Usagef("%v", err).Hinting("raise --large, or shorten the period")
	case err != nil:
		return err
	}
	var p describe.Page
	p.Line("Wrote the reports of %s, %s.", s.RegionName(made.Audit.Region), made.Period())
	p.Line("Balances went from %s to %s. Open %s, or the CSV files beside it.",
		s.Money(made.Region.Opening), s.Money(made.Region.Closing()), filepath.Join(c.Out, report.PageFile))
	s.describeDeep(&p, made.Audit)
	for _, warning := range made.Warnings() {
		p.Line("%s", warning)
	}
	result := fields{
		"dir": c.Out, "from": made.From, "until": made.Until, "taken": made.Taken,
		"opening": made.Region.Opening, "closing": made.Region.Closing(), "audit": made.Audit,
	}
	if err := s.report(result, "%s", p.String()); err != nil || len(made.Audit.Findings) == 0 {
		return err
	}
	return failure.Finding
}

func (c reportRegionCommand) request(s *session) (request report.Request, err error) {
	if err := s.ReadCharter(); err != nil {
		return request, err
	}
	zone, err := c.zone()
	if err != nil {
		return request, err
	}
	request = report.Request{From: c.From.In(zone).First(), Until: c.To.In(zone).After(), Zone: zone, DormantDays: c.DormantDays}
	if c.Large != "" {
		request.Large, err = s.ParseAmount(c.Large)
		request.Large = max(request.Large, 1)
	}
	switch {
	case request.Until != 0 && request.Until <= request.From:
		return request, failure.Usagef("--to is before --from")
	case c.DormantDays < 1:
		return request, failure.Usagef("--dormant-days must be 1 or more")
	}
	return request, err
}

func (c reportRegionCommand) write(s *session, request report.Request, dir string) (*report.Report, error) {
	scratch, err := os.MkdirTemp("", "islandline-report")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	books, err := c.openBooks(s, &request, scratch)
	if err != nil {
		return nil, err
	}
	defer books.Close()
	var finish func()
	request.Progress, finish = s.Progress("Auditing and adding up")
	defer finish()
	return report.Make(s.Ctx, s.Papers.Founding, bufio.NewReaderSize(books, 1<<20), filepath.Join(scratch, "store"), request, dir, c.Postings)
}

// openBooks holds a running region's books to the statement that it signs first, as a deep audit does.
func (c reportRegionCommand) openBooks(s *session, request *report.Request, scratch string) (io.ReadCloser, error) {
	if c.Backup != "" {
		return c.opener(s).Open(c.Backup, true)
	}
	operator, err := s.keys.Officer(keyring.Operator)
	if err != nil {
		return nil, err
	}
	notices, err := noticesOf(s.Patience(), operator, nil)
	if err != nil {
		return nil, err
	}
	request.Signed = statementsOf(audit.Statements(s.Charter, notices.Notices).Regions)
	return fetchBooks(s, operator, scratch)
}
