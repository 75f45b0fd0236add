package cli

import (
	"strings"

	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/officers"
	"kestrelsound.coop/islandline/order"
)

type officerCommand struct {
	List      listOfficersCommand `cmd:"" help:"Show the region's officers, and who is suspended."`
	Suspend   suspendCommand      `cmd:"" help:"Stop an officer's key until the trustees decide. Two registrars or treasurers each run this."`
	Reinstate reinstateCommand    `cmd:"" help:"Draft the trustees' order that ends a suspension."`
}

type listOfficersCommand struct{}

func (listOfficersCommand) Run(s *session) error {
	by, err := s.keys.Officer(keyring.AnyOffice)
	if err != nil {
		return err
	}
	all, _, err := officers.Roster(s.Office, by)
	if err != nil {
		return err
	}
	var p describe.Page
	for _, officer := range all {
		p.Line("%s\t%s\t%s", strings.Join(officer.Offices, ", "), officer.Key, officers.Standing(officer))
	}
	return s.report(fields{"officers": all}, "%s", &p)
}

type suspendCommand struct {
	Officer string `arg:"" help:"An office that has one holder, such as treasurer; the first 8 digits of a key; or a .pub file."`
	Yes     bool   `short:"y" help:"Do not ask."`
}

func (c suspendCommand) Run(s *session) error {
	by, err := s.keys.Officer(approver)
	if err != nil {
		return err
	}
	officer, err := officers.Lookup(s.Office, s.keys, by, c.Officer)
	if err != nil {
		return err
	}
	if officer.SuspendedAt == 0 && !c.Yes && !s.confirm("Only the trustees can undo a suspension, and until they decide you can sign no other.\nSuspend the "+officers.Name(officer)+"?") {
		return failure.Newf("nothing was asked for")
	}
	if officer, err = officers.Suspend(s.outbox, by, officer); err != nil {
		return err
	}
	return s.report(officer, "%s", officers.Outcome(officer))
}

type reinstateCommand struct {
	In      string     `arg:"" name:"region"`
	Officer string     `arg:"" help:"As for suspend."`
	Number  uint32     `required:"" help:"That of the suspension, which its alarm gives: 1 for a key's first."`
	Draft   draftFlags `embed:""`
}

func (c reinstateCommand) Run(s *session) error {
	region, err := s.ParseRegion(c.In)
	if err != nil {
		return err
	}
	key, err := officers.Find(s.keys, region, c.Officer)
	if err != nil {
		return err
	}
	return c.Draft.write(s, region.ID, order.Reinstate{Officer: key, Number: c.Number})
}
