package cli

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

type charterCommand struct {
	Update bool `help:"First fetch the amendments that a region holds: --region, or that of your keys."`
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

func (s *session) fetchAmendments() error {
	from, err := s.nearestRegion()
	if err != nil {
		return err
	}
	region, err := s.connect(from.ID)
	if err != nil {
		return err
	}
	notices, err := region.Notices(s.patience())
	if err != nil {
		return anotherWillDo(from, err)
	}
	return s.keepAmendments(notices...)
}

// nearestRegion is for errands that any region can do. Others may be out of
// reach for weeks, so unless --region says otherwise it is one where a held key
// has an account or an office.
func (s *session) nearestRegion() (*charter.Region, error) {
	if s.Region != "" {
		return s.parseRegion(s.Region)
	}
	keys, err := s.candidates()
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		if address, err := s.charter.ParseAddress(key.Account); err == nil {
			return s.charter.Region(address.Region), nil
		}
		if offices := slices.Concat(s.regionsOf(key, operator), s.regionsOf(key, treasurer), s.regionsOf(key, registrar)); len(offices) > 0 {
			return offices[0], nil
		}
	}
	return &s.charter.Regions[0], nil
}

// anotherWillDo explains the failure of such an errand.
func anotherWillDo(asked *charter.Region, err error) error {
	if failed := failureOf(err); failed.Answer == client.Busy {
		return failed.hinting("%s is not answering; name another region with --region", asked.Name)
	}
	return err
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
