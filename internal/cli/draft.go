package cli

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/signing"
	"kestrelsound.coop/islandline/order"
)

// What several people must sign is drafted into a file, which goes from one
// signer's machine to the next and is then submitted.

type draftFlags struct {
	Out string `short:"o" required:"" placeholder:"FILE" help:"Where to write the draft."`
}

func (f draftFlags) write(s *session, region charter.RegionID, body order.Body) error {
	unsigned, err := s.outbox.Draft(region, body)
	if err != nil {
		return err
	}
	return f.writeDocument(s, office.EncodeOrder(unsigned), s.describe.Draft(unsigned.Order))
}

func (f draftFlags) writeDocument(s *session, document []byte, meaning string) error {
	if err := signing.CreateDraft(f.Out, document); err != nil {
		return err
	}
	return f.reportDraft(s, meaning)
}

func (f draftFlags) reportDraft(s *session, meaning string) error {
	return s.report(fields{"file": f.Out, "meaning": meaning},
		"%s\nIt has no force yet. Each signer runs \"islandline sign %s\".", meaning, f.Out)
}

type issueCommand struct {
	Into   string     `arg:"" name:"region" help:"The region whose treasury receives it."`
	Amount string     `arg:""`
	Number uint64     `required:"" help:"1 for the region's first issue, and so on; status shows the next."`
	Draft  draftFlags `embed:""`
}

func (c issueCommand) Run(s *session) error {
	region, err := s.ParseRegion(c.Into)
	if err != nil {
		return err
	}
	amount, err := s.ParseAmount(c.Amount)
	if err != nil {
		return err
	}
	return c.Draft.write(s, region.ID, order.Issue{Number: c.Number, Amount: amount})
}

// A cap bounds what one captured region can mint in another, in place of the charter's cap. See journal/caps.md.
type capCommand struct {
	In     string       `arg:"" name:"region" help:"The region to protect."`
	Source string       `arg:"" help:"The region whose inflow is bounded."`
	Amount string       `arg:"" help:"The most net inflow, counted afresh from now. 0 leaves only the charter's cap."`
	Last   replacesFlag `embed:""`
	Draft  draftFlags   `embed:""`
}

func (c capCommand) Run(s *session) error {
	region, err := s.ParseRegion(c.In)
	if err != nil {
		return err
	}
	source, err := s.ParseRegion(c.Source)
	if err != nil {
		return err
	}
	amount, err := s.ParseAmount(c.Amount)
	if err != nil {
		return err
	}
	return c.Draft.write(s, region.ID, c.Last.fillDraft(s, region.ID, order.SetCap{Source: source.ID, Cap: amount}))
}
