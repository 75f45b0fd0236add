package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
)

type auditCommand struct {
	Drive string `placeholder:"DIR" xor:"from" help:"Read the statements on a drive, and ask no region."`
	// Deep finds books that add up and are wrong. It is off since it needs an operator's key, and room for two copies
	// of the ledger; checking 1.5 million lines took 1.5 s. The gain was not measured. Use it after an alarm or a
	// restore. See journal/deep-audit.md.
	Deep    bool   `xor:"from" help:"Also recompute each region that you operate from its history, and check every signature again."`
	Backup  string `placeholder:"BACKUP" xor:"from" help:"Do only that, on a backup."`
	Settled bool   `help:"Ask every region, and fail unless all answer and nothing is pending. With --drive, fail unless nothing was when its statements were made."`
	Wait    bool   `help:"Wait, for as long as --timeout, until the sums are exact, or with --settled until nothing is pending."`

	Key backupKeyFlag `embed:""`
}

func (auditCommand) Help() string {
	return "It exits 0 only if the sums are exact, and 1 if it finds something wrong, or payments that a missing volume holds up. It exits 5 if it cannot tell: " +
		"a statement is missing or stale, a region is fenced, value is stranded, or with --deep, no statement vouches for a history."
}

type auditResult struct {
	audit.Report
	Unreached  []string           `json:"unreached,omitempty"`
	Unasked    []string           `json:"unasked,omitempty"`
	Behind     []string           `json:"behind,omitempty"`
	Fenced     []string           `json:"fenced,omitempty"`
	Deep       []audit.DeepReport `json:"deep,omitempty"`
	Unfinished string             `json:"unfinished,omitempty"`
	HeldUp     []heldUp           `json:"held_up,omitempty"`

	statuses []client.Status // of the regions that were asked
}

func (r *auditResult) isHeldUp() bool {
	return slices.ContainsFunc(r.HeldUp, func(held heldUp) bool { return held.Certain })
}

func (c auditCommand) Run(s *session) error {
	if c.Backup != "" {
		return s.auditBackup(c.Backup, c.Key, false)
	}
	result, err := c.auditSupply(s)
	if err != nil {
		return err
	}
	if c.Deep {
		result.Deep, err = s.auditOperated(result.Regions)
	}
	s.Charter = result.Charter
	result.HeldUp = result.findHeldUp()

	var p describe.Page
	s.describeSupply(&p, result)
	findings := result.Findings
	for _, deep := range result.Deep {
		s.describeDeep(&p, deep)
		findings = append(findings, deep.Findings...)
	}
	s.describeFindings(&p, findings)
	switch {
	case err != nil && len(findings) == 0:
		return err
	case err != nil: // What was found must not be lost: a second run may ask a sound replica.
		result.Unfinished = err.Error()
		p.Line("The deep audit did not finish: %s", failure.Sentence(result.Unfinished))
	case len(findings) == 0:
		p.Line("%s", c.verdictOn(result))
	}
	s.report(result, "%s", p.String())
	switch {
	case len(findings) > 0, result.isHeldUp(), c.Settled && !result.Settled:
		return failure.Finding
	case !result.Exact, slices.ContainsFunc(result.Deep, unvouched):
		return failure.Status(failure.Unknown)
	}
	return nil
}

// auditSupply looks a second time if it must, since regions that trade are never
// caught at one instant. With --wait it goes on looking.
func (c auditCommand) auditSupply(s *session) (result auditResult, err error) {
	patience := s.Patience()
	first, err := c.gather(s, &result)
	if err != nil {
		return result, err
	}
	result.Report = result.qualify(audit.Statements(s.Charter, first))
	for !c.decides(result.Report) {
		later, err := c.gather(s, &result)
		if err != nil {
			return result, err
		}
		result.Report = result.qualify(audit.Statements(s.Charter, slices.Concat(first, later)))
		rechecked := result.qualify(audit.Recheck(s.Charter, first, later))
		if !c.decides(result.Report) && c.decides(rechecked) {
			result.Report = rechecked
		}
		if !c.Wait || c.decides(result.Report) {
			break
		}
		select {
		case <-patience.Done():
			return result, nil
		case <-time.After(time.Second): // as often as a region makes a statement by itself
		}
	}
	return result, nil
}

// qualify takes from a report what statements alone cannot show. A region that did not answer
// for itself may have sent any amount since its last one, for as long as it has been cut off.
// So may one that answered with a statement which its books have left behind.
func (r *auditResult) qualify(report audit.Report) audit.Report {
	for _, region := range report.Regions {
		if slices.Contains(r.Fenced, region.Name) {
			report.NoteRestored(region.ID)
		}
	}
	if len(r.silent()) > 0 {
		report.Settled = false
	}
	return report
}

// silent names the regions that gave no current statement themselves.
func (r *auditResult) silent() []string { return slices.Concat(r.Unreached, r.Unasked, r.Behind) }

func (c auditCommand) decides(report audit.Report) bool {
	return len(report.Findings) > 0 || report.Settled || report.Exact && !c.Settled
}

// gather has each region that this machine operates make a fresh statement, and
// takes all the notices that they hold. With no such key, it asks every region.
func (c auditCommand) gather(s *session, result *auditResult) (notices [][]byte, err error) {
	if c.Drive != "" {
		opened, err := s.openDrive(driveArgument{c.Drive})
		if err != nil {
			return nil, err
		} else if opened.Blank() {
			return nil, failure.Newf("%s", s.blank(opened, driveArgument{c.Drive}))
		}
		notices, skipped := opened.Notices()
		if skipped.TooOld > 0 {
			return nil, failure.Newf(olderDrive, c.Drive)
		}
		return notices, nil
	}
	asked, err := c.whomToAsk(s)
	if err != nil {
		return nil, err
	}
	officer := s.keys.AnyOfficer()
	ctx := s.Patience()
	defer s.Working("Asking for statements")()
	held := make([]client.Notices, len(asked))
	failures := make([]error, len(asked))
	result.statuses = make([]client.Status, len(asked))
	var asking sync.WaitGroup
	for i, region := range asked {
		asking.Go(func() {
			held[i], failures[i] = noticesOf(ctx, region, officer)
			if failures[i] == nil {
				result.statuses[i], failures[i] = region.Client.Status(ctx)
			}
		})
	}
	asking.Wait()
	result.Unreached = nil
	result.Unasked = nil
	result.Behind = nil
	result.Fenced = nil
	for _, region := range s.Charter.Regions {
		if !slices.ContainsFunc(asked, func(a *keyring.Actor) bool { return a.Region.ID == region.ID }) {
			result.Unasked = append(result.Unasked, region.Name)
		}
	}
	for i, failure := range failures {
		if failure != nil {
			result.Unreached = append(result.Unreached, asked[i].Region.Name)
		} else if held[i].Behind {
			result.Behind = append(result.Behind, asked[i].Region.Name)
		}
		notices = append(notices, held[i].Notices...)
		// A restored region's statements may agree with all the others', and yet be of books that no longer exist.
		if result.statuses[i].Fenced != "" {
			result.Fenced = append(result.Fenced, asked[i].Region.Name)
		}
	}
	if len(result.Unreached) == len(asked) {
		return nil, failures[0]
	}
	return notices, nil
}

// whomToAsk is every region under --settled, whichever --region names: as its operator
// if we hold that key, and otherwise as any officer.
func (c auditCommand) whomToAsk(s *session) ([]*keyring.Actor, error) {
	asked, err := s.keys.Watchers(keyring.Operator)
	if err != nil || !c.Settled {
		return asked, err
	}
	defer func(named string) { s.Region = named }(s.Region)
	asked = nil
	for _, region := range s.Charter.Regions {
		s.Region = region.Name
		one, err := s.keys.Watchers(keyring.Operator)
		if err != nil {
			return nil, err
		}
		asked = append(asked, one...)
	}
	return asked, nil
}

// noticesOf does without a fresh statement if the region will make none, as a
// fenced one will not. The audit shows the age of the one that it uses.
func noticesOf(ctx context.Context, region *keyring.Actor, officer *charter.Secret) (client.Notices, error) {
	operated := region.Key.Secret != nil
	reader := region.Client
	if !operated && officer != nil {
		reader = reader.As(officer)
	}
	held, err := reader.HeldNotices(ctx)
	if held.Withheld {
		return held, failure.Usagef("%s shows its statements only to officers and trustees", region.Region.Name).
			Hinting("audit with the key of one, or with --drive")
	}
	if err == nil && operated {
		if fresh, err := region.Statement(ctx); err == nil && len(fresh) > 0 {
			held.Notices = append(held.Notices, fresh)
			held.Behind = false
		}
	}
	return held, err
}

func (s *session) describeSupply(p *describe.Page, result auditResult) {
	p.Line("REGION\tISSUED\tBALANCES\tPENDING\tSTATEMENT")
	for _, region := range result.Regions {
		if region.Missing {
			p.Line("%s\t\t\t\tmissing", region.Name)
		} else {
			p.Line("%s\t%s\t%s\t%s\t%s", region.Name, s.Money(region.Issued), s.Money(region.Balances), s.Money(region.Pending), s.ageOf(region))
		}
	}
	if len(result.Flights) > 0 {
		p.Line("\nIN FLIGHT FROM\tTO\tEXPORTS\tVALUE")
	}
	for _, flight := range result.Flights {
		p.Line("%s\t%s\t%d\t%s", s.RegionName(flight.Source), s.RegionName(flight.Destination), flight.Count, s.Money(flight.Value))
	}
	if slices.ContainsFunc(result.Flights, func(flight audit.Flight) bool { return flight.Value < 0 }) {
		p.Line("A negative value was sent after its source's statement, and a later one covers it.")
	}
	p.Line("\nIssued\t%s\nBalances\t%s\nIn flight\t%s", s.Money(result.Issued), s.Money(result.Balances), s.Money(result.InFlight))
	if result.Loss != 0 {
		p.Line("Booked as lost\t%s", s.Money(result.Loss))
	}
	p.Line("Difference\t%s\n", s.Money(result.Difference))
	for _, name := range result.Unreached {
		p.Line("No answer from %s.", name)
	}
	for _, held := range result.HeldUp {
		p.Line("HELD UP in %s: %s.", held.Region, held.Detail)
	}
	if result.Skipped > 0 {
		p.Line("Not signed by anyone in the charter, and left out: %s.", describe.Count(result.Skipped, "notice"))
	}
}

func (s *session) ageOf(region audit.Region) string {
	switch {
	case region.Stale:
		return describe.When(region.Made) + ", stale"
	case region.Stranded != 0:
		return fmt.Sprintf("%s, with %s stranded", describe.When(region.Made), s.Money(region.Stranded))
	}
	return describe.When(region.Made)
}

func (s *session) describeFindings(p *describe.Page, findings []audit.Finding) {
	if len(findings) > 0 {
		p.Line("The audit does not balance:")
	}
	for _, finding := range findings {
		p.Line("  %s%s (%s)", s.prefixOf(finding.Region), finding.Text, finding.Code)
	}
}

func (s *session) prefixOf(region charter.RegionID) string {
	if region == 0 {
		return ""
	}
	return s.RegionName(region) + ": "
}

func (c auditCommand) verdictOn(result auditResult) string {
	pending := slices.ContainsFunc(result.Regions, func(region audit.Region) bool { return region.Pending != 0 })
	switch {
	case len(result.Fenced) > 0:
		return fmt.Sprintf("The audit CANNOT TELL: %s is fenced, after a restore from a backup or after a long outage, so its statement may be of books that no longer exist.", result.Fenced[0])
	case result.isHeldUp():
		return "Some payments CANNOT SETTLE until a missing volume is back. Refund none of them by hand."
	case result.Settled && c.Drive != "":
		return "The audit balances, and nothing was pending when these statements were made."
	case result.Settled:
		return "The audit balances, and everything is settled."
	case result.Exact && !pending && len(result.silent()) > 0:
		return fmt.Sprintf("The audit balances, as of these statements. It has not seen what %s may have sent since.", strings.Join(result.silent(), " or "))
	case result.Exact:
		return "The audit balances. Some exports are still pending."
	}
	return "The audit CANNOT TELL: the sums are not exact while a statement is missing or stale, or value is stranded. " +
		"Run it with --wait, or again after the next boat."
}
