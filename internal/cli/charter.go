package cli

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
)

type charterCommand struct {
	Update bool `help:"First fetch the amendments that a region holds: --region, or the charter's first."`
}

func (c charterCommand) Run(s *session) error {
	if err := s.readCharter(); err != nil {
		return err
	}
	if c.Update {
		if err := s.fetchAmendments(); err != nil {
			return err
		}
	}
	return s.report(fields{"charter": s.charter, "amendments": s.charter.Number}, "%s", describeCharter(s.charter))
}

func (s *session) fetchAmendments() (err error) {
	from := &s.charter.Regions[0]
	if s.Region != "" {
		if from, err = s.parseRegion(s.Region); err != nil {
			return err
		}
	}
	region, err := s.connect(from.ID)
	if err != nil {
		return err
	}
	notices, err := region.Notices(s.patience())
	if err != nil {
		return err
	}
	return s.keepAmendments(notices...)
}

// keepAmendments verifies those of the notices that are amendments, and adds
// them to the session's charter and its file.
func (s *session) keepAmendments(notices ...[]byte) error {
	amendments := slices.DeleteFunc(slices.Clone(notices), func(notice []byte) bool { return !charter.IsAmendment(notice) })
	if err := s.papers.Amend(amendments...); err != nil || s.papers.Current == s.charter {
		return err
	}
	s.charter = s.papers.Current
	return s.papers.Write(s.path("charter"))
}
