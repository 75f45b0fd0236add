package cli

import (
	"errors"
	"io/fs"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/sys/durable"
	"kestrelsound.coop/islandline/order"
)

// What several people must sign is drafted into a file, which goes from one
// signer's machine to the next and is then submitted.

// draftLife leaves time for boats to take a draft to each signer and back. After
// it, one that was signed and then thought better of is harmless.
const draftLife = 90 * 24 * time.Hour

type draftFlags struct {
	Out string `short:"o" required:"" placeholder:"FILE" help:"Where to write the draft."`
}

func (f draftFlags) write(s *session, region charter.RegionID, body order.Body) error {
	unsigned, err := s.draftOrder(region, body)
	if err != nil {
		return err
	}
	return f.writeDocument(s, office.EncodeOrder(unsigned), s.describe.Draft(unsigned.Order))
}

func (s *session) draftOrder(region charter.RegionID, body order.Body) (*order.Signed, error) {
	draft := order.Order{Network: s.Charter.Network, Region: region, Account: charter.Treasury, ID: order.NewDraftID(body.Kind()), Body: body}
	draft.Generation = s.Charter.Region(region).Generation
	now := s.outbox.DraftingTime(region)
	draft.NotAfter = now.Time + charter.Time(draftLife.Milliseconds())
	draft.Era = now.Era
	unsigned, err := draft.With()
	if err != nil {
		return nil, failure.Usagef("%v", err)
	}
	return unsigned, nil
}

func (f draftFlags) writeDocument(s *session, document []byte, meaning string) error {
	if err := createDraft(f.Out, document); err != nil {
		return err
	}
	return f.reportDraft(s, meaning)
}

func (f draftFlags) reportDraft(s *session, meaning string) error {
	return s.report(fields{"file": f.Out, "meaning": meaning},
		"%s\nIt has no force yet. Each signer runs \"islandline sign %s\".", meaning, f.Out)
}

func createDraft(path string, document []byte) error {
	err := durable.CreateFile(path, document, 0o644)
	if errors.Is(err, fs.ErrExist) {
		return failure.Usagef("%s exists, and may hold signatures", path).Hinting("name another file")
	}
	return err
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
