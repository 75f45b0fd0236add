package cli

import (
	"errors"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/home"
)

type charterCommand struct {
	Update bool   `xor:"source" help:"First fetch the amendments that a region holds: --region, or that of your keys."`
	From   string `xor:"source" placeholder:"FILE" help:"First take the amendments in someone else's charter file. If you have no charter, take that one, or that of a founding file."`

	Fingerprint charter.Hash `placeholder:"HASH" help:"Refuse any other founding charter. Get it from a trustee."`
	// Switch lets a signer follow the other branch of a fork; there is no gain to measure. It is off since a rival
	// chain must never replace one's own unasked. Use it only while mending a fork. See journal/root-of-trust.md.
	Switch bool `help:"If the charter has forked, leave your branch for theirs."`
}

func (c charterCommand) Run(s *session) error {
	theirs, err := c.readTheirs(s)
	if err != nil {
		return err
	}
	if err := s.readCharter(); err != nil {
		return err
	}
	if err := checkFingerprint(s.path("charter"), s.papers, c.Fingerprint); err != nil {
		return err
	}
	amendments, err := c.offered(s, theirs)
	if err != nil {
		return err
	}
	err = s.keepAmendments(amendments...)
	if errors.Is(err, charter.ErrForked) && c.Switch {
		err = s.switchBranch(amendments)
	} else if mended := fromMendOf(s.charter, amendments); errors.Is(err, charter.ErrForked) && mended != nil {
		err = s.keepAmendments(mended...)
	}
	if errors.Is(err, charter.ErrForked) {
		return failf("%v", err).hinting(`tell the trustees, and see "A forked charter" in docs/recover.md`)
	}
	if err != nil {
		return err
	}
	held := s.charter
	return s.report(fields{"charter": held, "amendments": held.Number, "fingerprint": held.Fingerprint(), "hash": held.Hash()},
		"%s\n%s\nAs it stands, its hash is %s.", describeCharter(held), describeFingerprint(held), held.Hash())
}

func (c charterCommand) readTheirs(s *session) (*home.Papers, error) {
	if c.From == "" {
		return nil, nil
	}
	theirs, _, err := readPapers(c.From)
	if err != nil {
		return nil, err
	}
	return theirs, s.takeFirstCharter(c.From, theirs, c.Fingerprint)
}

// offered returns another's amendments. Their founding charter never replaces ours.
func (c charterCommand) offered(s *session, theirs *home.Papers) ([][]byte, error) {
	if c.Update {
		return s.regionsAmendments()
	} else if c.From == "" {
		return nil, nil
	}
	if !theirs.SameFounding(s.papers) {
		return nil, failf("%s begins with another charter than yours, so it is a counterfeit or another network's. Nothing was taken from it", c.From)
	}
	return theirs.Amendments, nil
}

// fromMendOf returns the amendments from a mend on, if that mend comes next for held. Another branch's file still
// begins with its rival amendments, but from the mend on it is everybody's. Nothing is verified here.
func fromMendOf(held *charter.Charter, amendments [][]byte) [][]byte {
	for i, signed := range amendments {
		if amendment, err := charter.ReadAmendment(signed); err == nil && amendment.Mends && amendment.Amends == held.Hash() {
			return amendments[i:]
		}
	}
	return nil
}

func (s *session) switchBranch(amendments [][]byte) error {
	if err := s.papers.Replace(amendments); err != nil {
		return err
	}
	s.charter = s.papers.Current
	return s.papers.Write(s.path("charter"))
}

func (s *session) regionsAmendments() ([][]byte, error) {
	from, err := s.nearestRegion()
	if err != nil {
		return nil, err
	}
	region, err := s.connect(from.ID)
	if err != nil {
		return nil, err
	}
	notices, err := region.Notices(s.patience())
	if err != nil {
		return nil, anotherWillDo(from, err)
	}
	return slices.DeleteFunc(notices, func(notice []byte) bool { return !charter.IsAmendment(notice) }), nil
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
	if failed := failureOf(err); failed.Answer == client.Busy && !unknownAuthority(failed.Message) {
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
